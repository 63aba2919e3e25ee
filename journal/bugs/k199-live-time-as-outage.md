# K199: a restart recorded live time as an outage

- **Found by** a model tester: with a region down, another 5 s off, and repeated restarts, a grace of 50 s lasted 61 to 69 s. Of 70 simulated histories, those with correct clocks were right within 4 s, and the others up to 72 s too long.
- **Cause.** A restarted server stores no live time while it [waits for the clocks](k112-boot-clock.md). Its next process reported that wait as downtime.
- **Fix.** The key directory now records the periods that were live whichever minority is wrong. A restart adds about the clocks' error, instead of up to 120 s.
- **Failed attempt.** Dating the live time by the slower clocks alone left 4 of 140 histories over 15 s too long, instead of 49. But 17 were over 5 s too short, instead of 3, and that loses timely voters.
- **Open.** With an error above the time between the restarts, no period is certain, and the grace is as long as before: 34 of those 140 histories. The tester's own case, with only seconds between restarts, is still 13 s too long (one run). The test has an expected failure for it.
- **Test.** `test_restart_during_the_wait_for_clocks_does_not_return_the_used_grace` in `tests/node/test_downtime.py`.
- **Cost.** The key directory is also written during that wait.
