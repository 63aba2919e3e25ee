# K734: a stale copy mailed the only valid code to a replaced address

- **Found by** a model tester. One copy corrected an address with a reissue. An older copy reissued again, and mailed the code to the old address.
- **Cause.** The ledger stores no address, and `amend reissue` did not check whether its row was as recent as the ledger's last grant.
- **Fix.** If the member's last grant is a reissue whose code this copy lacks, `amend reissue` needs `--email`. A mailing names that member instead of writing, also for a cancellation. No other amendment is restricted.
- **Test.** `test_copy_that_lacks_a_reissue_needs_the_address` and the next in `tests/admin/test_mail.py`, and the postal model of `test_one_code_per_member.py`.
- **Cost.** After a lost computer, such members are reissued one at a time.
