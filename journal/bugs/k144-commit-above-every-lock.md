# K144: a recorded commit was replaced although a server held its entries

A model tester suspected it by reading. The simulation reproduces it.

**Cause.** A server stores an entry one round before its certificate, so a backup or a crash can separate them. Such a log passed the check against the key directory, but no vote named the entry.
A cold start replaced it. So did a recovery, since a consenting server ignored every recorded commit.

**Fix.** A server whose log holds a recorded commit adopts its certificate, from its own key directory or from a peer's.

Without any certificate, the entry may never have committed. Putting it before `recovered` would let one server add entries that bypass the wait for the officer.

**Tests.** `test_cold_start_keeps_a_recorded_commit_that_is_above_every_lock` and `test_recovery_keeps_entries_above_a_lock_that_another_key_directory_proves`. **Cost.** None.
