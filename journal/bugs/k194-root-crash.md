# K194: casts expire after the crash of their root

A model tester found it on real processes, on 0.4.0 too. The root was killed 50 s before the close, in slow traffic, and up to 14 of 14 voters were refused as too few.

**Cause.** The next root had no measured waits, [distrusted](k30-overstated-wait.md) the stated ones, and held the casts for the close.

**Fix.** Every 3 s, the root sends its 50 longest waits over 6 s to all live servers. The next root believes those, as it does a handover.

**A failed attempt.** We first accepted a second voter's statement after a root's failure. One cast that was over 30 s older than all others still expired, and a model tester lost 10 of 10 voters that way.
That script now counts 10 of 10, and the special case is gone.

**Test.** `test_casts_are_seated_in_time_after_the_crash_of_their_root`.

**Cost.** One small message to each server every 3 s while voters wait that long. A restart of all servers still loses the waits, as in [K30](k30-overstated-wait.md).
