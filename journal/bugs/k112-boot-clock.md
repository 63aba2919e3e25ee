# K112: a wrong clock at boot corrupted downtime reports

A model tester rebooted servers with clocks that were wrong for seconds. Fast ones reported downtime an hour into the future, so late ballots counted. Slow ones reported none, so an outage did not pause the grace.

**Cause.** A restarted server dated its report as soon as the ledger was live, although it counts every unread clock as its own.

**Fix.** It keeps the end of its downtime on the monotonic clock, and neither reports nor stores a time until a majority of all clocks has been read and agrees. Until then it vouches to no peer for any time after its last stored one.

A median of the read clocks alone was not built: with one of five servers down, two wrong clocks would then move a correct one.

**Test.** `test_servers_that_boot_with_wrong_clocks_report_the_true_downtime`.

**Cost.** If no majority agrees, the report and the close wait for up to 120 s. The server then uses its median, because waiting longer could block the close for ever.
