# K148: a spreadsheet's total row got a code

- **Found by** a model tester. With the ID in the last column, `Total,,19` became a twentieth member, and 10 of 19 votes failed a majority of all members.
- **Cause.** Only the ID's cell was compared with a total's label, and the label passed as a name.
- **Fix.** A row without an address is doubtful if its first cell ends with that label. In any language, so is a last row whose ID is the count or the sum of the IDs above.
- **Rejected.** Applying the count to every row: a shuffled list of the IDs 1 to n has about one such row by chance.
- **Test.** `test_total_row_is_doubtful_if_the_id_is_not_the_first_column` in `tests/admin/test_doubtful_rows.py`.
