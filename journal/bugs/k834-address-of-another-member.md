# K834: a postal list's row could have another member's address

- **Found by** a model tester. A form's export numbered its responses in the column `ID`. `postal mark` disabled the codes of members 1 and 2, and `postal check` accepted the row of an online voter.
- **Cause.** A row's name was compared with the roll, but its address was not.
- **Fix.** A row stops the postal commands if its address is another member's, and was never that of its own member. An address that is not on the roll may be a new one, and passes.
- **Test.** `test_row_with_another_members_address_marks_nobody` and the next in `tests/admin/test_postal_commands.py`.
- **Cost.** A request that was sent from another member's address needs its cell corrected or emptied.
