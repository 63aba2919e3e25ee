# K80: an amendment committed without history

- **Found by** a model tester of 0.4.0. A code that was revoked on a full disk counted after a recovery.
- **Cause.** The history was written only after the command's own commit, and `os.access` does not see a full disk.
- **Fix.** Each command first stores the ledger's amendments. It writes the whole next history to a `.pending` file before it submits, and only renames it afterwards. After a recovery, a pending revocation, removal or extension is restored too. An extension stages a file of its own, so it needs no lock.
- **Rejected.** Writing the amendment into the history itself beforehand: the next command would commit what the officer had cancelled.
- **Test.** `test_full_disk_stops_a_command_before_its_commit` in `tests/admin/test_amending.py`; `test_amendment_of_a_killed_command_is_restored` in `test_restoration.py`.
- **Cost.** If the last command before a recovery was cancelled after signing, it takes effect.
