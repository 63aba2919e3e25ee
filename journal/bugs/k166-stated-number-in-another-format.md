# K166: `--eligible 'shares!=0'` gave a code for `0.00`

- **Found by** a model tester, in a list that has both formats.
- **Cause.** Stated values are compared as text.
- **Fix.** A cell that equals a stated value only as a number is an error, until it is stated too.
- **Rejected.** Comparing numbers: the classes `1.1` and `1.10` may differ.
- **Test.** `test_stated_number_in_another_format_needs_its_own_statement` in `tests/admin/test_roll_commands.py`.
- **Cost.** A list that has `1.1` and `1.10` as different classes must state both.
