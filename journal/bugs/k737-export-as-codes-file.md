# K737: a reminder list passed as the codes file

- **Found by** a model tester. `amend reissue --codes reminder.csv` wrote the new code to a stray file, and `roll lookup` on the real file printed the invalid one.
- **Cause.** Only the first row was checked against the roll, and only some commands counted the rows.
- **Fix.** The option `--codes` checks, for every command, that the parts have exactly the roll's number of rows and end with no added member. A file without its own `-import.json` is also refused if a codes file beside it,
  or beside its `mail-*` directory, has its first code.
- **Test.** `test_reminder_list_is_refused_as_the_codes_file` and the next in `tests/admin/test_postal_commands.py`, and `test_letters_file_of_all_members_is_refused_as_the_codes_file` in `tests/admin/test_mail.py`.
- **Cost.** A missing part now also blocks the members of the other parts. An export of all members in another directory is another copy of the files, and K734 and K736 cover it. `roll lookup` has no roll, and so accepts any export in another directory.
