# K812: the complete record of a healthy election got exit status 3

A model tester stopped a mirror after the result, restarted a server, which added two entries, and ran `ruvera result`, which saved that checkpoint.
`export --data` of the mirror, `verify` and the certificate then said that receipted ballots may be missing. The printed remedy, to start a quorum, could not help.

**Cause.** The saved checkpoint is longer than the record, and nothing showed that it extends the record.

**Fix.** When `f + 1` servers confirm a checkpoint that has the close, they also state the root up to that entry, and the file keeps it as `closed_root`. No later entry holds a ballot, so a shorter ledger with that root lacks none.

**K923, a regression of that fix.** A model tester had a rollback reported after the close, and exported a mirror that had stopped before the report. `export` and `verify` exited with 0, and the certificate listed no rollback.
The root now also covers the last report and recovery (`test_record_that_lacks_a_later_rollback_report_exits_with_3`).

**Rejected.** Accepting any longer checkpoint once the record has a result: after a rollback the shorter branch has a result too ([K720](k720-silent-rollback.md)).
A consistency proof in the file: it needs a new route, and the file is its user's own, so `f + 1` statements suffice.

**Tests.** `test_entries_after_the_result_are_no_sign_of_a_rollback`, also with another close, and `test_mirror_that_stopped_after_the_result_yields_a_record_without_a_defect` on processes.

**Cost.** One optional field in a response and in the file. A file that an earlier release saved gets it with its next checkpoint; until then, export from a quorum or add a server's latest directory.
