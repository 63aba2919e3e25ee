# K140: a second copy of the files called a member removed

- **Found by** a model tester. One computer removed a member and added her again. The other's helpdesk said "voted: no (code: member removed)", even after she had voted.
- **Cause.** It read the removed voter index, and without the officer's key it cannot tell whose a later addition is.
- **Fix.** If the ledger has a later addition without a row, the answer is "unknown".
- **Failed attempt.** Listing those additions for every look-up let one damaged code stop all look-ups, as a model tester showed.
- **Test.** `test_copy_that_lacks_a_second_addition_does_not_call_the_member_removed` in `tests/admin/test_amending.py`.
- **Cost.** That answer also covers members who stay removed, until the addition is repeated on this copy.
- **Rerun at 3c110ef**, on real processes. The second copy says "unknown" before and after her vote, and the first says "yes". The script with a damaged code passes too.
