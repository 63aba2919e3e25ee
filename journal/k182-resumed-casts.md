# K182: a resumed cast expires beside twenty waiting voters

A model tester found it on real processes. Three members dropped out, resumed their casts four minutes later, and were told to vote again shortly before the last cluster formed.

**Cause.** Line 5 [distrusts](k30-overstated-wait.md) an age that no server has measured, while the gateway and the device expire the cast by it.

**Fix.** With at least 22 waiting and none exposed, line 5 accepts the stated age. It then seats only the older half, so a false age leaves a reserve.

**Test.** `test_old_casts_that_resume_before_the_close_are_seated_in_time`.

**Cost.** A voter who overstates its wait can get a cluster of 11 instead of 20, and leave a reserve of 11.

**Open.** With fewer voters, seating the old cast uses up the reserve. The servers see the same frames as in `test_restart_or_earlier_outage_does_not_explain_an_overstated_wait`, where that
strands three later voters. The test is expected to fail with 14 others. A device could restart the age when its voter resumes a cast, which we have not tried.
