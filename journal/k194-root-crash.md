# K194: casts expire after the crash of their root

A model tester found it on real processes, on 0.4.0 too. The root was killed 50 s before the close, in slow traffic, and up to 14 of 14 voters were refused as too few.

**Cause.** The next root had no measured waits, [distrusted](k30-overstated-wait.md) the stated ones, and held the casts for the close.

**Fix.** For tickets that arrive within 20 s of a root's failure, a second voter's statement replaces the measurement, as after a restart.

**Test.** `test_casts_are_seated_in_time_after_the_crash_of_their_root`.

**Cost.** Two voters who overstate their waits can then seat the reserve early.

**Open.** A single cast that is over 30 s older than all others still expires, as in [K182](k182-resumed-casts.md). That case is an expected failure.
If exactly ten wait and that voter does not vote again, all ten stay uncounted, as a model tester showed.
