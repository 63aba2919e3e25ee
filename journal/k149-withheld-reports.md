# K149, K150, K191 and K192: delayed downtime reports lost the grace, and blocked the close

A model tester found these regressions of [K112's fix](k112-boot-clock.md). After an outage across the close, a region returned with clocks 5 s off, and withheld its reports for 120 s.

- **K149: 0 of 25 timely voters were counted.** The other servers forgot their downtime 2 s after their own report. Now a server whose downtime is no recorded outage asks its peers, and keeps the part that enough of them share.
  That part pauses its grace for as long as the grace lasts, plus 120 s. A tester saw by reading that a second outage used up that time, so only live time counts now (`test_unrecorded_outage_does_not_expire_during_the_next_one`). Keeping every downtime would instead have let a briefly isolated root hold its last cluster beyond the end.
- **K150: the election never closed.** The end seemed overdue, so each leader was deposed, and each change restarted the 120 s. They now count from the first return.
- **A second outage in that wait was merged with the first**, and the time between them was certified. We saw that in the rerun. Each is now reported separately.
- **K191: a restart forgot the shared downtime.** Another model tester found it in this fix. A new process now asks its peers about its earlier reports too.
- **K192: five short outages in that wait evicted the long one** from the four reports that the ledger keeps. That tester's next find made us remove the common cause. A server now reports at once,
  up to the time that a majority's clocks have reached, or at which `f + 1` peers' downtimes ended. If those peers date the return as it does, it does not wait at all. Otherwise only the rest waits: the error of slow clocks, and later outages, of which the last four count.

**Open.** If at most `f` servers kept running and some clocks are far too slow, nothing has certainly passed, so K192 remains. Its test has that case as an expected failure.

**Tests.** `test_outage_is_recorded_before_the_clocks_agree`, `test_grace_stays_paused_while_restarted_servers_wait_for_their_clocks`, `test_second_outage_during_the_wait_for_clocks_is_recorded_separately`
and `test_restart_keeps_the_pause_of_an_outage_that_lacks_reports`. All three scripts now count 25 of 25 (one run each).

**Cost.** Two messages for each peer after an unrecorded downtime. If at most `f` servers kept running, the close can still wait 120 s, and a leader may be deposed meanwhile.
