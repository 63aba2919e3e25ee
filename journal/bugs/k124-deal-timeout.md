# K124: the wait for a late member leaves no time for a second roster

A model tester found it in the first fix for [K3](k3-slow-device.md), and no release had it. Four of 16 members vanished with under 20 s of grace left, and the 12 others were lost.

**Cause.** The last roster waited 20 s, and so dissolved after the grace. Likewise it could dissolve just as its oldest casts expired.

**Fix.** The wait exceeds the former 10 s only within a quarter of the remaining grace, and only until the oldest cast is 260 s old.

**Tests.** `test_wait_for_dropouts_leaves_a_short_grace_the_time_for_a_second_roster`, and its twin for the oldest casts.

**Cost.** A late member has only 10 s in those cases.
