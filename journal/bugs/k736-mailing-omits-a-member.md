# K736: `mail send reissue` omitted a member silently

- **Found by** a model tester. After Ctrl-C between a reissue's commit and its file, the old code was invalid, and the mailing sent nothing and exited with 0.
- **Cause.** It took its recipients from this copy's amendments, not from the ledger's. Other mailings only counted such members.
- **Fix.** The ledger selects the recipients. Every mailing lists each member who is due a message, and has neither an email nor a letter, in `NAME-unsent.csv`, names the first 100, and exits with 1.
  A damaged reissued code no longer stops the others' messages.
- **Test.** `test_member_whose_code_this_copy_lacks_is_named` and `test_damaged_reissued_code_does_not_stop_the_other_messages` in `tests/admin/test_mail.py`, and the postal model of `test_one_code_per_member.py`.
- **Cost.** A copy that lacks a code exits with 1 even if the other copy has mailed it. A mailing with such members reads the codes files once more. A member in the letters file still gives 0, since the letter is that member's message.
