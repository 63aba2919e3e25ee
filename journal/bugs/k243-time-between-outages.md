# K243: after a recovery, the time between two outages was an outage

- **Found by** a model tester. With three of five key directories from a backup, 40 s of live time were reported as downtime.
- **Cause.** A restarted server reported one period, from the first unrecorded outage in its absence to its return.
- **Fix.** It reports each outage separately, and omits the time between them in which `f + 1` peers saw a live ledger.
- **Remainder.** A server that still waits for the clocks reports one period, as in [K199](k199-live-time-as-outage.md).
- **Second cause.** Peers told it only their last four reports, so with a majority of old key directories, earlier outages stayed unrecorded. A reply now also lists the outages
  of the sender's key directory that the ledger lacks, up to [the 256 stored ones](k214-outages-after-a-recovery.md). With at most `f` current key directories, [K98](k98-false-outages.md) applies.
- **Test.** `test_restored_key_directories_do_not_report_the_time_between_two_outages` and `test_recovery_with_restored_key_directories_keeps_six_outages` in `tests/node/test_downtime.py`.
- **Cost.** One more entry from such a server for each earlier outage. A reply holds up to 320 periods instead of 64.
