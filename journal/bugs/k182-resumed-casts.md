# K182: a resumed cast expires beside twenty waiting voters

A model tester found it on real processes. Three members dropped out, resumed their casts four minutes later, and were told to vote again shortly before the last cluster formed.

**Cause.** Line 5 [distrusts](k30-overstated-wait.md) an age that no server has measured, while the gateway and the device expire the cast by it.

**Fix.** With at least 22 waiting and none exposed, line 5 accepts the stated age. It then seats only the older half, so a false age leaves a reserve.

With fewer voters, the age now counts if [any root has measured it](k194-root-crash.md), and no ballot was counted during the voter's absence.
A repeated `ruvera vote --choice` also restarts the age, as a new choice on the page does.

**Tests.** `test_old_casts_that_resume_before_the_close_are_seated_in_time`, `test_old_casts_that_return_to_another_root_are_seated_in_time`, `test_repeated_choice_starts_a_new_wait`.

**Cost.** A voter who overstates its wait can get a cluster of 11 instead of 20, and leave a reserve of 11. A repeated command loses its position in an admission queue.

**Open.** With under 22 waiting, a running or resumed cast still expires if no root has measured it, or others were counted meanwhile. The first test is expected to fail with 14 others.
The servers see the same frames as in `test_wait_before_an_earlier_cluster_does_not_explain_an_overstated_wait`, where seating it strands three later voters.
The device cannot restart such a cast's age either, since it owes an outcome within five minutes of the cast, also after a reload.
