# K245: unquoted line breaks added members

- **Found by** a model tester of [K207](k207-short-rows.md). With a line break in each address, 12 members became 24, with exit status 0. So did one break in a name just before the email address.
- **Cause.** A short row was doubtful only if at most a third of the rows were that short, and a row that ended before the email column counted as a member without an address.
- **Fix.** A short row without an address is joined to the row above. It is doubtful as `short` if that moves a valid address into the email column.
  It is also doubtful if the two make exactly one complete row, and 90% of all rows with those two cell counts pair up like this.
- **Tests.** The two `test_unquoted_line_break_*` in `tests/admin/test_irregular_rows.py` failed before.
- **Cost.** None of 3,503 generated valid lists that imported before needs a decision now. Of 941 with a break in every row that imported wrongly, 877 are now refused.
  Of a model tester's 4,346 valid lists, 2 now need `--keep short`: they omit empty last cells, and have another column of addresses before `email`.
- **No fix.** If both halves have equally many cells and neither has an address, they equal two valid rows of a list that omits its empty last cells (expected failure, as K128).
  Breaks in only some rows of such a list can also pass.
