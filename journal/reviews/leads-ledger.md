# Leads of the ledger

Model testers listed these. "Simulated" and "real" say where we tried each, once unless stated.

| Lead | Verdict |
| --- | --- |
| A receipted entry only above a lock | [K144](../bugs/k144-commit-above-every-lock.md) |
| An empty server's key directory proves a dropped branch, and blocks cold starts | Simulated, and intended. It takes two recoveries from the same snapshots of both directories, so either branch may be the later one. Status names the server, and one recovery ends it for good: `test_recorded_commit_of_another_recovery_prevents_cold_starts_only_until_a_recovery`. |
| A dropped branch's holder stops during its replay | Simulated, and intended: its commit may be current. Status names it, and the cold start follows its next start. |
| Lock offers among 200 servers | Simulated with 40 empty disks: live after 12 s, for 6 MB of offers a server (13 MB at most) and 0.8 s of CPU. Slow uplinks showed [K187](../bugs/k187-first-round-on-slow-links.md). |
| Every empty server fetches from the leader | Not reproduced: of 169 requests among those 200, no server got more than 12. |
| A leader with 30% packet loss | Not reproduced on 8 real servers: it was replaced after 35 s, with 5 of 90 samples lacking a quorum. At 15% it stayed, without an outage. |
| A server behind a slow link wins the election | It is [deposed](../bugs/k114-empty-disks-on-slow-link.md). |
| Status names no holder, or two required counts | [K145](../bugs/k145-recovery-status.md) |
| All disks are empty, and all operators consent | [K147](../bugs/k147-recovery-without-data.md) |
| Errors at start-up are not JSON | [K146](../bugs/k146-start-up-errors.md) |
| A restarted server alone suspects the leader | [K168](../bugs/k168-pause-before-restart.md) |
| A second outage while clocks disagree | [K149](../bugs/k149-withheld-reports.md) |
| Three servers, one down, and a wrong clock after a restart | Not reproduced in the simulation. That server is not ready until the third runs, and then has read its clock. |
| A stopped server's wrong clock adds up with later ones | [K213](../bugs/k213-stopped-servers-clock.md) |
| A false outage after a full start with 7 of 16 empty and 6 long absent | Not reproduced in the simulation after [K98's fix](../bugs/k98-false-outages.md). |
| An outage after a recovery to the key generation | Not reproduced in the simulation: it is recorded, and pauses the grace. |
| `recover` with a mistyped `--data` | Real: it warns before it asks, and shows how many entries are missing. An empty directory is valid after a lost disk. Such directories alone start no recovery of an open election. |
| A return to 0.3.0 says "corrupt" | Not reproduced with real servers. 0.3.0 and 0.4.0 both refuse the key directory's version. |
| Snapshots with an upgrade and `recover` | Not reproduced with 70,000 entries of 0.3.0 on real servers: the count was exact. `verify` exited with 3 (evidence is lacking), as on 0.4.0; the script wipes four of five disks. |
| Restarts with skewed clocks lengthen the grace | [K199](../bugs/k199-live-time-as-outage.md) |
| Voters who began just after the close were counted | [K200](../bugs/k200-delayed-welcome.md) |
| A version 4 payload in a log of 0.4.0 | [K201](../bugs/k201-old-verdicts.md) |
| A quorum lacks evidence after a region's return | [K202](../bugs/k202-archives-of-a-lost-region.md) |
| With a 2.5 s fsync, leaders step down and status shows none | [K255](../bugs/k255-wal-checkpoints.md) |
| With a 2.5 s fsync, 197 of 597 casts were pending | Real, and no bug: a cast takes about 48 s, so at 240 a minute about 190 are under way. All got receipts. |
| A healthy leader was deposed 5 s after two of five servers resumed | Not reproduced in 8 real pauses of 4 to 70 s under load, nor in 19 simulated ones. A leader steps down 2.5 s into the pause, and the next stays. |
| Status blames the clocks just after an upgrade across the closing time | Simulated after any restart across it, for under 0.4 s: the grace's start is then overdue, and the message names the clocks only "if this lasts". Two real upgrades from 0.4.0 did not show it. Unchanged. |
