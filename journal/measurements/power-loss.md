# Power loss on separate machines

A killed process keeps its page cache, so only a power loss tests fsync. Twelve one-core servers in four
regions, 30 to 90 ms apart, took 6,000 ballots a minute for 260 s at `2d2c598`. Each fault cut the power of
the machines and dropped their unsynced writes. At this rate every server coordinates clusters, so
coordinators failed at whatever step they had reached; no step was targeted.

| Power loss of | Whole seconds without a receipt |
| --- | --- |
| The leader, for 5 s | 1 |
| The busiest region, silently (partitioned first), for 12 s | 1 |
| Every server, for 5 s | 8 |
| A region, restarted with empty disks | 0 |
| A region, restarted with disks from 108 s earlier | 1 |
| Two regions (no majority), for 15 s | 19 |
| Three single servers in turn | at most 1 |
| The busiest region, at the closing time, for 20 s | 12, while the last lobby waited |

All 25,535 connected honest devices got a receipt, the slowest after 29 s. The count was exact, all servers
agreed, and `ruvera verify` accepted the exported record. A shorter run at `0f74111` had the same outcome.
