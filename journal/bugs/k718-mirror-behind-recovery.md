# K718: a mirror that missed a harmless recovery was ignored

A model tester stopped the mirror during a recovery that dropped nothing, and later deleted all data directories. Status advised discarding "the ballots that no mirror has", which dropped the mirror's 60.

**Cause.** A copy that lacked a recovery of a key directory counted as retired, although nobody held that recovery's ledger.

**Fix.** Only a server's own commits retire a copy. Status [names such a copy](../decisions/one-rule-for-choosing-a-ledger.md), and the recovery waits for its root or another one. That also covers servers on backups.

**Tests.** `test_mirror_that_missed_a_harmless_recovery_is_named_and_kept`, and `test_retired_branch_neither_wins_nor_blocks` for the opposite case.

**Cost.** Once every ledger with the recovery is lost, anyone who uploads a retired branch makes the operators name a root.
