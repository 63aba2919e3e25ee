# K266: on equally slow disks, a new leader stepped down at once

- **Found by** a model tester, on 8 and 12 real servers with an fsync of 1 to 2 s. In 7 of 22 failovers the new leader resigned within about 3 s, and each such term added 8 to 18 s of outage. No ballot was lost.
- **Cause.** A leader with a slow disk handed over whenever a quorum was live without it. A write waits for one fsync or two, so equal disks differ in their flag, and followers can acknowledge a first round before the leader does.
- **Fix.** It hands over only if the last round with entries got its certificate within 0.75 s, or if its own disk has stalled. Until then it lists itself as live.
- **Result.** In simulation, 14 of 120 failovers had further resignations before, and none after. The tester's script needed one leader in each of 16 failovers (8 servers at 1.5 s, 12 at 2 s).
- **Tests.** `test_new_leader_keeps_its_role_on_equally_slow_disks` in `tests/consensus/test_slow_disk.py`, and the next one.
- **Cost.** While rounds take over 0.75 s for any reason, a leader with a slower disk keeps its roles, and can delay their clusters by its fsync of up to 3.5 s.
