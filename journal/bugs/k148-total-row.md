# K148: a spreadsheet's total row got a code

- **Found by** a model tester. With the ID in the last column, `Total,,19` became a twentieth member, and 10 of 19 votes failed a majority of all members.
- **Cause.** Only the ID's cell was compared with a total's label, and the label passed as a name.
- **Fix.** A row without an address is doubtful if its first cell has that label. In any language, so is one whose ID counts the rows above it and is under half of every
  other ID, and a last row whose ID is their count or sum.
- **Failed attempt.** Checking only the last row missed subtotals, as a second model tester showed.
- **No fix.** Within the list, a count that lies among the IDs and has a foreign label looks like a member: a shuffled list of the IDs 1 to n has about one such row by chance.
- **Test.** `test_total_row_is_doubtful_if_the_id_is_not_the_first_column` in `tests/admin/test_doubtful_rows.py`.
- **Cost.** A real member without an address whose row matches one of these patterns needs a decision before the import.
