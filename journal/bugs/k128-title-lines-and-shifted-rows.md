# K128: a title became the header, and some shifted rows passed

- **Found by** a model tester of the fix of K83.
- **Titles.** That fix took `Sorted by,Email` for the header, and lost the header after a stray quotation mark or beside an address. A record that names the ID and another
  field now comes first, and a record may start at any line.
- **Failed attempt.** That alone made the member `Eva,eva@example.org,ID,Email` the header, as a second model tester showed. Only line 1 may now have an address.
- **Shifted rows.** A value under an unnamed last column is an error if most rows have none. A sparse unnamed column of notes now needs a name.
- **Named last column.** If rows omit it, `2,Berg, Eva,active` has no surplus cell. A row is refused if it is longer than others, and has a value of a condition's column
  in the next one, where no short row has it. `--keep shifted` overrides that. Refusing every list with rows of unequal length would refuse ordinary files of spreadsheets.
- **Failed attempt.** We first spared a row if a short row had the same value in that column. A model tester showed that this missed shifted empty cells, and left one valid list without a remedy.
- **No fix.** If the only condition is an empty cell, `2,Berg, Eva` under `member_id,name,removed by` equals a valid row byte for byte. The summary lists `Eva` as not eligible.
- **Tests.** `test_header_is_the_first_record_that_is_no_data` and the three on shifted rows in `tests/admin/test_roll_commands.py`, of which one is expected to fail.
- **Cost.** A valid list whose rows only look shifted needs `--keep shifted`, and a sparse last column needs a name.

## In 0.7.0

- **Fix.** The cells lose one difference that the line has: a comma inside a value is followed by a space. Under `--pad-short-rows`, or with a surplus empty cell, a row in which only some separators have a space is doubtful as `separator`.
  That covers `2,Berg, Eva` in both remaining cases.
- **No fix is possible** for `2,Berg,Eva` under `member_id,name,note`: it is, byte for byte, the valid row of a member Berg with the note Eva.
- **Test.** `test_unquoted_comma_that_the_cell_count_hides_is_doubtful` in `tests/admin/test_roll_commands.py`.
- **Cost.** In those two kinds of file, a stray space after a separator needs `--keep separator`.
