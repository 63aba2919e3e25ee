# K771: `postal count` closed an election that was rolled back

- **Found by** a model tester. Five servers returned from snapshots without 20 receipted ballots. `postal check` and `postal count` closed the election, although the officer's checkpoint proved the rollback.
- **Cause.** Only some commands compared that checkpoint with the ledger.
- **Fix.** `postal mark`, `check`, `count` and `waive`, `abandon officer`, every `cancel` command and `helpdesk non-voters` compare it first, which reports the rollback, and refuse. `postal count` does so again after its prompt.
  `helpdesk non-voters` also refuses until dropped amendments are restored, like a mailing: it had exported the codes of removed and postal members.
  The `amend` commands still compare afterwards: an extension must not wait, and `amend resume` restores or lists what the recovery then drops.
- **Test.** The first three tests of `tests/admin/test_incomplete_ledger.py`.
- **Cost.** One more request for each of these commands. `cancel request` now refuses at once during a rollback, instead of after 60 s.
