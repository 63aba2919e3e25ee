# K248: a failed `--output` made a saved ballot exit with 1

- **Found by** a model tester. On a full disk, `ruvera vote --output` printed the receipt and exited with the status of a refusal.
- **Cause.** The write's error replaced the outcome's status. Likewise, an error on standard output skipped the receipt file, and named no outcome.
- **Fix.** A failed write of the file is reported with its remedy, and the status is the outcome's. [K261](k261-unwritable-streams.md) covers the streams.
- **Test.** `tests/client/test_commands.py::test_failed_output_does_not_hide_a_saved_ballot` failed before.
- **Cost.** Exit status 0 no longer implies that the file exists.
