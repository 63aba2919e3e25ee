# K925: a recovery halted the only holder of a later branch

A model tester of [K810's fix](k810-later-branch-counts-as-retired.md) left that holder running without a consent. It exited within a second, and in three of four runs the quorum then recovered without its 20 receipted ballots, and asked for no choice.

**Cause.** A server ignored the proofs of peers that had not rejoined a ledger only if it consented itself. So the quorum could halt the holder before their poll had its offer.

**Fix.** Only servers that run a ledger can halt another.

**Test.** `test_only_server_with_a_later_branch_keeps_running_until_the_choice`, without that server's consent.

**Cost.** A server on a dropped branch exits only once the others have started.

## K924: what K810's fix costs

A dropped branch that no report names cannot be told from one that began later. So a further recovery, or an export, needs a named root for it.
The tests that expected the automatic drop remain as expected failures (`expect_needed_root`), beside cases in which the operators name the root. No product can pass both them and K810's tests.
