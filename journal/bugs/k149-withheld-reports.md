# K149: delayed downtime reports lost the grace

A model tester found this regression of [K112's fix](k112-boot-clock.md). After an outage across the close, a region returned with clocks 5 s off, and withheld its reports for 120 s. None of 25 timely voters was counted.

**Cause.** The other servers forgot their downtime 2 s after their own report.

**Fix.** A server whose downtime is no recorded outage asks its peers, and keeps the part that enough of them share. That part pauses its grace for as long as the grace lasts, plus 120 s.
A tester saw by reading that a second outage used up that time, so only live time counts now. Keeping every downtime would instead have let a briefly isolated root hold its last cluster beyond the end.

**Tests.** `test_grace_stays_paused_while_restarted_servers_wait_for_their_clocks`, `test_unrecorded_outage_does_not_expire_during_the_next_one`. The script counted 25 of 25 in one run.

**Cost.** Two messages for each peer after an unrecorded downtime.

The same wait caused [K150](k150-blocked-close.md), [K191](k191-forgotten-pause.md) and [K192](k192-evicted-outage.md).
