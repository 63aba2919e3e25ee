# K214: a recovery kept only the last four outages

- **Found by** a model tester: after a recovery from backups, the certificate lacked two of six outages.
- **Cause.** A key directory held only the four reports that the ledger retains for each server.
- **Fix.** It also holds the recorded outages before those. A server that repeats them waits up to 20 s before it evicts a report that others have yet to repeat.
- **Test.** `test_recovery_from_backups_keeps_every_outage` in `tests/node/test_downtime.py`.
- **Cost.** One entry from each server for each dropped outage. The record is bounded to the 256 longest, so a recovery omits shorter ones beyond those.
