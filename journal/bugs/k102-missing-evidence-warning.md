# K102: only a holder warned of missing evidence

- **Found by** a model tester of 0.4.0: 12 of 20 runs of `ruvera status` had no warning.
- **Cause.** Each server reported only its own failed searches.
- **Fix.** Servers announce that count, and each reports the highest of a live server. Several holders miss the same subtotal, so it is a lower bound.
- **Test.** `test_every_server_warns_of_evidence_that_one_holder_lacks` in `tests/server/test_commands.py`. The reproduction now warns in 20 of 20 runs.
- **Cost.** One more number in each server's announcement. One malicious server can make all show the warning.
