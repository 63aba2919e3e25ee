# K139: a title became the header

- **Found by** a model tester. Under the title `Sorted by,ID,`, the names became IDs and the real header a member, with exit status 0. So did 0.4.0.
- **Cause.** The first record that names the ID is the header, whatever follows.
- **Fix.** A row in the first 50 lines that names the ID or the address, and has neither an address nor a digit in its ID, is doubtful.
- **Rejected.** Choosing the later record: `7,Eva,ID` may be a member from Idaho.
- **Test.** `test_title_that_names_the_id_does_not_silently_become_the_header` in `tests/admin/test_roll_commands.py`.
- **Cost.** The officer deletes the title, or passes `--keep header`.
- **No fix.** If the real header names no known column, the title is the only candidate. The summary of the columns then shows the misreading.
