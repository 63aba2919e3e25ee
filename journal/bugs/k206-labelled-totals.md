# K206: rows labelled "Total" still got codes

- **Found by** a model tester of the fix of [K148](k148-total-row.md). With the count as its ID, a total got a code after a group of four, after a repeated header, or above a footer.
- **Cause.** Only the first cell was searched for the label. The count included headers and missed subtotals, and only the very last row was compared with it.
- **Fix.** The label is also sought in the name, or in every cell if there is no name. A count may include or omit the rows without a valid ID. Among IDs of at least 100, a count under five is a total too.
  A footer no longer hides the last row.
- **Failed attempt.** We first accepted those small counts before any positive ID was seen, which doubted the `1` in `0, 1, 2`.
- **Tests.** The first two in `tests/admin/test_irregular_rows.py` failed before. The tester's script now gives 12 members or names the rows.
- **Measured.** Of 966 generated lists with random totals, headers and footers, 40 get a code too many with `--skip non-member`, not 208. In those, a count with a foreign label continues the IDs' sequence, which is K148's remainder.
- **Cost.** A member without an address needs a decision if the name has the word "total". Of 1,047 clean generated lists, 2 need a decision, as before.
