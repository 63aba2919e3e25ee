# K833: the import skipped members above the header whose IDs have no digit

- **Found by** a model tester of [K731](k731-rows-above-the-header.md)'s fix. `roll check` read 10 of 12 members with IDs such as `anna.berg`, and exited with 0.
- **Cause.** A line was a title unless its ID had a digit and no space, whatever its other cells and the list's other IDs were.
- **Fix.** A line is a title only if it has no field of a member: no address, no name beside another cell in a complete row, no error value, and no ID in the format of those below the header.
  A line whose ID cell is a column's name is a label. A note quotes every title, so no line with text is dropped silently.
- **Limit.** A line with only an ID can equal a title, if its format differs from that of the first batch of rows, or if it lacks the other separators. The note and `--expected-count` show it. A postal list is also compared with the roll.
- **Rejected.** Refusing every line above the header would refuse the ordinary titles that 0.6.0 accepted.
- **Test.** `test_every_member_above_the_header_is_named` and the next two in `tests/admin/test_roll_commands.py`.
- **Cost.** A title that is also a valid row needs `--skip above-header`: `Exported by,Ann` above `member_id,name`, or `Members,` above IDs without a digit.
