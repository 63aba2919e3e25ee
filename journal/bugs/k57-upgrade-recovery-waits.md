# K57: a recovery from data of 0.3.0 did not wait for the officer

A model tester recovered from a backup of 0.3.0. Voting resumed at once, and a revoked code was counted.

**Cause.** While upgrading, the `recovered` entry had no nonce, so that 0.3.0 could read it. It was then an entry of version 2, which starts no pause.

**Fix.** The entry always has its nonce, which deletes the special case. No rule of the state machine changed, so stored logs keep their verdicts.
A second entry that starts the pause would have been as unreadable for 0.3.0, and would have left the officer's confirmation replayable.

**Test.** `test_recovery_of_an_old_log_waits_for_the_officer`.

**Cost.** The return to 0.3.0 ends with a recovery's first round instead of its first commit, one round later.
