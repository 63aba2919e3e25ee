# K56: a second recovery restored the dropped log

Two model testers made a first recovery reuse terms, through an upgrade or restored keys. A second one preferred the dropped log, and lost 20 of 20 newer receipted ballots.

**Cause.** Only terms ordered two branches, and an upgrade stored no term until the next election.

**Fix.** The key directory stores the term of each recorded commit. Offers and commit proofs include the log's `recovered` entries, each with its quorum's signatures and its inclusion proof.
A commit whose recoveries are a strict subset of another's is superseded; otherwise terms decide. That equals "the only branch with a recovery after the common prefix",
but an empty server can evaluate it without holding either log. A dropped branch then delays nobody, and its holder exits.

**Tests.** The last tests with `dropped` in `tests/consensus/test_rollback.py`, `test_first_commit_of_the_upgrade_stores_its_term_with_the_keys`, and `test_recovery_simulation.py`.
The order of branches is not in `safety.py`, so the model checker does not cover it; `test_branch_order_by_terms_alone_loses_commits` is its mutant.

**Limit.** Two recoveries from the same snapshots of both directories yield branches that neither terms nor recoveries order reliably. Both hold receipts, so no choice keeps all.

**Cost.** Each offer and commit proof grows by a quorum's signatures and an inclusion proof for each recovery.
