# K257: a member whose ID equalled the running count let the total row get a code

- **Found by** a model tester of [K234](k234-member-named-total.md), also in 0.4.0: after `--keep` for the member 5 on the sixth row, 20 members got 21 codes.
- **Cause.** K234's fix let a later total include a doubted row only if that row had a label and its ID was no count.
- **Fix.** That special case is gone: a later count or sum may include any of the rows that are doubted as totals.
- **Test.** `tests/admin/test_irregular_rows.py::test_member_whose_id_is_a_count_hides_no_total_row` failed before. The tester's 6,000 random lists now have no undoubted total row, instead of 74.
- **Cost.** None measured: of 6,000 clean lists, mostly with small IDs, and without addresses, 86 need a decision, as before.
