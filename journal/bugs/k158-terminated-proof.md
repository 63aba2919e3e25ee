# K158: a terminated `keys prove-result` left an empty file

- **Found by** a model tester. The repetition then failed with "File exists".
- **Cause.** Unlike the other long commands, it did not handle SIGTERM and SIGHUP.
- **Fix.** It does, and so deletes the file.
- **Test.** `test_terminated_proof_leaves_no_file` in `tests/audit/test_key_erasure.py`.
- **Cost.** None at run time. SIGKILL still leaves the empty file.
- **Rerun at 3c110ef.** The test and the tester's script pass. Both fail with the fix's one call removed.
