# K128: a title became the header, and some shifted rows passed

- **Found by** a model tester of the fix of K83.
- **Titles.** That fix took `Sorted by,Email` for the header, and lost the header after a stray quotation mark or beside an address. A record that names the ID and another
  field now comes first, and a record may start at any line.
- **Failed attempt.** That alone made the member `Eva,eva@example.org,ID,Email` the header, as a second model tester showed. Only line 1 may now have an address.
- **Shifted rows.** A value under an unnamed last column is an error if most rows have none. A sparse unnamed column of notes now needs a name.
- **No fix.** If rows omit a *named* last column, `2,Berg, Eva,active` is also a valid row with the status `Eva` and a note. The import's summary lists that status.
- **Tests.** `test_header_is_the_first_record_that_is_no_data` and `test_row_that_shifts_into_a_last_column_that_others_omit_is_refused` in
  `tests/admin/test_roll_commands.py`. The latter's second case is expected to fail.
