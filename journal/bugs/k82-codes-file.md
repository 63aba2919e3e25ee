# K82: the codes file fell out of step with the ledger

- **Found by** a model tester of 0.4.0: half a row on a full disk, a suspended reissue's dead code as the last row, a commit without a code for an undecodable name, and a missing ID in `amend list`.
- **Cause.** The row was appended in place, after the commit and outside any common lock. Readers saw only a member's last row.
- **Fix.** The next file is staged before the commit and renamed after it, under the lock. The next command finishes an interrupted rename, and until then `roll lookup` refuses that member. Invalid bytes are refused first. A row links to the member's earlier rows.
- **Test.** `test_lock_is_held_during_the_commit_and_does_not_delay_an_extension`, `test_undecodable_name_is_refused_before_the_commit`, `test_full_disk_stops_a_command_before_its_commit` and the two after it in `tests/admin/test_amending.py`.
- **Cost.** A suspended command delays the others, which say so; `amend extend` is exempt. Each amendment rewrites both files. 200 reissues on three local servers took 16.9 to 17.4 s, against 14.0 to 14.6 s in 0.4.0 (three alternating runs).
