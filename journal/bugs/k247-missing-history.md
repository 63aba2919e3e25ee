# K247: `amend resume` reported a missing history only once

- **Found by** a model tester. After a declined prompt, or any other `amend` command, the officer could resume voting without learning that this computer cannot restore anything.
- **Cause.** The command tested whether the file exists, and every step creates it.
- **Fix.** A history that is created while a recovery awaits the officer has `is_new`, until a command sees that none does.
- **Test.** `tests/admin/test_restoration.py::test_missing_history_is_reported_until_voting_resumes` failed before.
- **Cost.** One optional field in version 2 of the history, which no release has written. The message also appears in the next recovery if no command has run in between.
