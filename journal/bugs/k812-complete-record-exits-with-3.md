# K812: the complete record of a healthy election gets exit status 3

A model tester stopped a mirror after the result, restarted a server, which added two entries, and ran `ruvera result`, which saved that checkpoint.
`export --data` of the mirror, `verify` and the certificate then said that receipted ballots may be missing. The printed remedy, to start a quorum, could not help.

**Cause.** The saved checkpoint is longer than the record, and nothing proves that it extends the record.

**Open.** Only the remedy is fixed: export from a running quorum, or add a server's latest data directory. Both give status 0.

**Rejected.** Accepting any longer checkpoint once the record has a result. After a rollback the shorter branch has a result too, so that would bring back [K720](k720-silent-rollback.md).
A fix must save a consistency proof from the result's entry with the checkpoint, which changes that file's format. It was not attempted.

**Tests.** `test_remedy_for_a_record_that_ends_before_the_saved_checkpoint_works`, and the expected failure `test_entries_after_the_result_are_no_sign_of_a_rollback`.
