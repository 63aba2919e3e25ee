# K129: a batch of amendments stopped at a short outage

- **Found by** a model tester of the fix of K78: 5 s without servers ended `amend reissue` after 1 of 20 members.
- **Cause.** Each member's step now reads the ledger first, outside the submission's retries.
- **Fix.** After the command's first read, that read is retried for the command's timeout.
- **Test.** `test_batch_continues_after_an_outage_between_two_members` in `tests/admin/test_amending.py`.
- **Cost.** If the servers stay down, the command waits for its whole timeout, and holds the lock of the officer's files meanwhile.
