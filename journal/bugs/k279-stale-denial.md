# K279: a denial from before a server's restart marks its evidence as lost

- **Found by** a model tester, in 2 of 2 runs. Six servers, and every copy of one subtotal's evidence corrupt. 22 s into an export, one holder restarts with an intact backup and is
  then paused for about 25 s. The export warns of lost evidence, and `verify` exits with 3. No ballot is lost.
- **Cause.** K277's fix. `EvidenceFetcher._denial_times_s` keeps the denial of the holder's previous process for 30 s, so `/v1/evidence` answers `evidence_unreachable`, not `busy`.
- **Open.** No fix was attempted, for lack of time. A new connection from a server could clear its denials. K277's fix is kept: that bug blocked the export without a bound,
  whereas a second export repairs this one.
- **Test.** `test_denial_does_not_count_after_its_sender_restarts_with_a_copy` in `tests/node/test_evidence_repair.py` is a strict expected failure. It injects the denial.
