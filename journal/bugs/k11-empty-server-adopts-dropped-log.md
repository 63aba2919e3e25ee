# K11: an empty server adopted the dropped log in a second recovery

- **Found by** a [model review](../reviews/eleventh-review.md), by reading. A model tester then showed it on real processes with restored key directories, and newer receipted ballots were lost.
- **Cause.** Only terms ordered two branches, and restored key directories reused them.
- **Fix.** That of [K56](k56-recovery-outranks-dropped-log.md): recoveries order the branches before terms do.
- **Limit.** An empty server that starts long before any holder of the real log can still fetch the dropped one. Once a holder runs, that server refuses to vote. Every message now says to keep such a directory.
- **Test.** `test_second_recovery_prefers_the_recovered_log_to_a_dropped_one_of_a_later_term` in `tests/consensus/test_rollback.py`.
- **Cost.** That of K56: larger offers and commit proofs after a recovery.
