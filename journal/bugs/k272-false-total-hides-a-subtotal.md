# K272: a member who was doubted as a total hid the next subtotal

- **Found by** a model tester, in [K257](k257-member-with-a-count-as-id.md)'s fix: 41 codes for 40 members. Before that fix, fewer IDs had this effect.
- **Cause.** A row that was doubted as a count ended the group, although it may be a member.
- **Fix.** A subtotal may count the rows since either of the last two such rows.
- **Test.** `tests/admin/test_irregular_rows.py::test_member_who_is_doubted_as_a_total_hides_no_subtotal` failed before.
- **Cost.** Of 5,000 generated lists with totals, compared with the code before K257, none loses a doubt on a total, 18 gain one, and 23 gain one on a member.
