# K243: after a recovery, the time between two outages was an outage

- **Found by** a model tester. With three of five key directories from a backup, 40 s of live time were reported as downtime.
- **Cause.** A restarted server reported one period, from the first unrecorded outage in its absence to its return.
- **Fix.** It reports each outage separately, and omits the time between them in which `f + 1` peers saw a live ledger.
- **Remainder.** A server that still waits for the clocks reports one period, as in [K199](k199-live-time-as-outage.md). Peers tell it only their last four reports, so with a majority of old key directories, earlier outages stay unrecorded. `test_recovery_with_restored_key_directories_keeps_six_outages` shows that.
- **Test.** `test_restored_key_directories_do_not_report_the_time_between_two_outages` in `tests/node/test_downtime.py`.
- **Cost.** One more entry from such a server for each earlier outage.
