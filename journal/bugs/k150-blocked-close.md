# K150: delayed downtime reports blocked the close

- **Found by** the model tester of [K149](k149-withheld-reports.md), with the same faults. The election never closed.
- **Cause.** The end seemed overdue, so each leader was deposed, and each change restarted the 120 s wait for the clocks.
- **Fix.** The wait counts from the first return. The rerun showed that a second outage in it was merged with the first, so each is now reported separately.
- **Tests.** `test_grace_stays_paused_while_restarted_servers_wait_for_their_clocks`, `test_second_outage_during_the_wait_for_clocks_is_recorded_separately`.
- **Cost.** If at most `f` servers kept running, the close can still wait 120 s, and a leader may be deposed meanwhile.
