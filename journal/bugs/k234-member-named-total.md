# K234: the word "total" in a member's row let the count row get a code

- **Found by** a model tester, in K206's fix (0518764): 21 codes for 20 members.
- **Cause.** A labelled row was certainly a total, so every later count was one too low.
- **Fix.** Unless its ID is a count, a later total may include that row or not. The row itself stays doubtful, so `--skip non-member` skips it after it was listed.
- **Test.** `tests/admin/test_irregular_rows.py::test_member_with_the_word_total_hides_no_total_row`.
- **Cost.** A few more numbers are doubted as totals.
