# K735: a member whose deposit was deleted could not vote by post

- **Found by** a model tester. After a recovery from a mirror, the trustees deleted a deposit. `postal mark` listed its member as an online voter.
- **Cause.** It took every nonzero flag for a vote, including `UNCOUNTED`.
- **Fix.** The marks, the reminders and the mailings share one set of flags that are a vote.
- **Test.** `test_member_whose_deposit_was_deleted_is_marked` in `tests/admin/test_postal_commands.py`.
- **Cost.** None.
