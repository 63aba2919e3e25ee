# K790: a refused amendment can take effect later

**Open.**

- **Found by** a model tester, by reading. It is reproduced on the ledger's rules with scripted servers, not on processes.
- **How it shows.** An amendment is refused because its member has a deposit, and the officer reads that the member is unchanged. The trustees delete that deposit, or a recovery drops it or a counted ballot.
  Until the next amendment commits, whoever has the signed one can submit it, and the ledger accepts it.
- **Who has it.** The servers that refused it. It is public only if it passed a server's check, and lost the race with the deposit.
- **Cause.** The signature covers the sequence number, and a refusal does not consume that number.
- **Effect.** Only a change that the officer signed, for a member without a ballot, and `amend list` shows it. No ballot is counted twice or removed. After a reissue, the member has no known code:
  the helpdesk shows that, every mailing names the member (K736), and another reissue repairs it. A refusal for a reservation is not final, and the command says so.
- **Not fixed.** The officer would have to consume the number, but no amendment is without effect. That needs a new kind in the ledger, the pages and the certificate.
  Asking for the member's flag before signing would only narrow the case to the race.
- **Tests.** `test_refused_amendment_never_takes_effect` in `tests/admin/test_incomplete_ledger.py` is expected to fail. The next test shows the repair.
