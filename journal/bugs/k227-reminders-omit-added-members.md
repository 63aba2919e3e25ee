# K227: a second copy's reminder list silently omitted added members

- **Found by** a model tester. It had 690 of 691 non-voters, and no note.
- **Cause.** Only members with a row in this copy were counted.
- **Fix.** A note counts the ledger's other added members who have not voted.
- **Test.** `test_reminder_list_notes_the_members_whom_another_copy_added` in `tests/admin/test_command_messages.py` failed before. The tester's script shows the new output.
- **Cost.** The command always reads the amended codes. A member who was removed and added again can be in two notes.
