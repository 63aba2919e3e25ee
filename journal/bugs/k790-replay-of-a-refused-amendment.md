# K790: a refused amendment could take effect later

**Fixed for a deleted deposit, and open after a recovery.**

- **Found by** a model tester, by reading. It is reproduced with scripted servers and through the HTTP API, not on separate processes.
- **How it showed.** An amendment was refused because its member had a deposit, and the officer read that the member was unchanged. The trustees deleted that deposit.
  Until the next amendment committed, a server that had refused it could submit it, and the ledger accepted it.
- **Cause.** The refusal was final for the officer, but left no trace in the ledger.
- **Fix.** A server submits such an amendment, and answers `voter_deposited` only once the ledger has rejected it. The state keeps it until its sequence number is used, and rejects it again.
  If the deposit is deleted first, the amendment commits, and the officer is told so. Elections of manifest version 4 keep their old rule.
- **Rejected.** An amendment without effect that consumes the number: it needs a new kind in the pages and the certificate, and can lose a race with the replay.
  Asking for the member's flag before signing only narrows the case to a race.
- **Open.** A recovery that drops the deposit, or a counted ballot, drops every later trace too. To prevent that replay, the signature must cover the recovery digest, which changes the amendment's layout in both clients.
  The effect is only a change that the officer signed, for a member without a ballot, and `amend list` shows it. After a reissue the helpdesk and every mailing name the member, and another reissue repairs it.
- **Tests.** `test_refused_amendment_never_takes_effect` and `test_refusal_for_a_deposit_outlasts_that_deposit`. `test_refused_amendment_takes_no_effect_after_a_recovery` is expected to fail.
- **Cost.** One entry and one commit for each such refusal. It is the only rejected entry with an effect. The signed amendment is now public, so after such a recovery anyone can replay it, as with a dropped accepted one.
