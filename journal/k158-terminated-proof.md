# K158: a terminated `keys prove-result` left an empty file

- **Found by** a model tester. The repetition then failed with "File exists".
- **Cause.** Unlike the other long commands, it did not handle SIGTERM and SIGHUP.
- **Fix.** It does, and so deletes the file.
- **Test.** `test_terminated_proof_leaves_no_file` in `tests/audit/test_key_erasure.py`.
