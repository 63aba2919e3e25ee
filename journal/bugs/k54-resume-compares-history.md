# K54, the officer's part: `amend resume` ignored its history

- **Found by** a model tester of 0.4.0. After a cold start from backups, the command only said that no recovery awaits, and a revoked code counted.
- **Cause.** It returned before it read the history.
- **Fix.** It always compares, restores under the rules of `k81-replaced-code.md`, and exits with 1 if it lists a difference while no recovery awaits.
- **Test.** `test_resume_compares_its_history_although_no_recovery_awaits` in `tests/admin/test_restoration.py`.
- **Cost.** It always needs the officer's key.
