# K781: the reminder list omitted members who were reissued meanwhile

- **Found by** a model tester. While `amend reissue` ran, 3 of 6 exports of 40,000 members lacked one, and blamed a recovery.
- **Cause.** `helpdesk non-voters` read the ledger's amendments, and only later the amended rows, whose newest had no grant in them.
- **Fix.** It reads both under the lock of `amend`, and ignores later rows. The list is that of one moment. Reading the rows first, without the lock, would instead omit a member whose reissue commits between the two reads.
- **Test.** `test_reminder_list_has_a_member_who_is_reissued_while_it_is_written` in `tests/admin/test_incomplete_ledger.py`.
- **Cost.** The export waits for a running amendment. A mailing takes no lock: it names such a member and exits with 1 (K736), and a repetition sends the message.
