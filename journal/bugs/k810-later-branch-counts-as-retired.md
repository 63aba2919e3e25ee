# K810: a branch that began after a recovery counted as retired by it

A model tester of [the new rule](../decisions/one-rule-for-choosing-a-ledger.md) recovered, restored snapshots from before that, and obtained 20 receipts. Putting back the recovered directories then dropped them without a named root, although a mirror and four trustees held them.
`export --data` omitted them too.

**Cause.** A branch was retired if it lacked a recovery, or had a recovery digest that one had retired. Neither tells whether it ended before that recovery or began after it.

**First fix, since deleted.** A server distrusted a retirement if its key directory's last commit seemed retired too. That failed if the key directories were put back as well, and in an export.

**Fix.** A recovery retires only the roots that its ledger names, in the `rollback_reported` entries before it. A root cannot be named before it exists, so that commit preceded the recovery.
`branches.is_retired` is the one test, for a recovery and for an export. A missing recovery now only orders the transfers. The [options](../decisions/what-a-recovery-retires.md) are compared separately.

Three other places had the same blind spot:

- A consenting server exited once `f + 1` peers proved a further recovery, which removed the only holder of the later branch. They must now have rejoined a running ledger.
- `verify` ignored the contradicting checkpoint that an export had added, if its digest was retired.
- The simulation's fork monitor took any missing recovery for a retirement, and checked no close of a retired copy.

A start without a consent still has it: [K920](k920-cold-start-hides-a-later-branch.md).

**A closed branch.** A ledger without a close retires no copy with one. So whoever uploads a close that an earlier recovery dropped blocks a recovery of the open branch.
`test_close_of_a_dropped_branch_admits_no_recovery_but_its_own` reproduces that, and then recovers the closed branch. It is kept: that total may have been decrypted, and the difference of two totals reveals ballots.
It needs a close that a quorum committed and all servers lost. If no copy of that branch is left, there is no recovery while the upload arrives.

**Tests.** In `tests/simulation/test_forked_recoveries.py`, those marked K810 and the seeded `test_recovery_drops_a_later_branch_only_if_the_operators_chose`; a planted old rule fails the monitor.
For the export, `test_branch_that_began_after_a_recovery_needs_a_root` and `test_recovery_does_not_account_for_a_checkpoint_that_the_export_added`.

**Cost.** No stored format changes; `CommitProof` has one more field. A dropped copy that no report names, from a returning holder or from anyone, makes each later recovery wait for a named root.
An export that is given such a directory needs `--keep` unless one branch is closed, and exits with 3, as does `verify`.
