# Direct fan-out or relays

## Problem

With 200 servers, a round of direct fan-out is 597 TLS messages at the leader (append,
acknowledgement and checkpoint for each follower) and 101 signature checks. The leader may use half
of one core, and the time until a follower sees the commit is on the voter's critical path.

## Options

Both are in commit `ade1968` and still in the tree: `relay_group_size=1` is direct fan-out, which
small regions need anyway. The default, 17, gives 12 relays at 200 servers.

`python -m benchmarks.ledger_fan_out` at commit `9ac6530`: 200 processes on one 32-core machine,
production TLS and SQLite, 30 to 90 ms of injected round trip, 750-byte entries, no election rules,
3 to 4 s a run, alternating. Latency is from submission to the commit on each server. Other work
shared the machine (load average 23 to 90). A run marked * was visibly starved, so its low CPU
share means nothing. At 1,100 entries/s the data was on tmpfs: with 200 logs on the one disk, p50 was
624 ms with relays and 1,278 ms without.

| Entries/s | Fan-out | Busiest server's CPU, % | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 55 | direct | 61, 62, 21* | 163, 148, 450* | 231, 210, 830* |
| 55 | relays | 29, 14*, 26 | 151, 828*, 175 | 215, 2,156*, 302 |
| 1,100 | direct | 50*, 82, 70 | 1,058*, 155, 195 | 1,727*, 311, 443 |
| 1,100 | relays | 33, 37, 37 | 166, 153, 158 | 314, 285, 261 |

The median server used 3 to 5% either way. An earlier series at 55 entries/s was starved throughout
(p50 303 to 747 ms direct, 216 to 332 ms with relays). No run had a spurious election.

## Choice

Relays: half the leader's CPU, and by arithmetic 10 MB/s from the leader at 1,100 entries/s instead
of 164. We expected them to cost latency; the difference is within the noise. Other group sizes
were not measured.

The leader verifies the signatures, not the relays. That is 6 to 7 ms a round, about half of its
cost, and means that a faulty relay cannot spoil a checkpoint. Moving it is the next saving.

The leader keeps no position for each follower, unlike Raft. A round is then the same bytes for
everyone, which is what lets a relay forward it, and repairs go to a nearby peer.

## Round interval

Wrong guess: rounds are cheap on a small cluster, so the first version ran one every 10 ms on 8
servers. A round cost each follower over 2 ms of CPU, the benchmark's delay timers included.
8 servers, 55 entries/s, alternating:

| Interval | Leader's CPU, % | Median CPU, % | p50, ms |
| --- | --- | --- | --- |
| 10 ms | 24, 21, 28 | 11.2, 9.6, 12.9 | 116, 115, 120 |
| 50 ms | 13, 14, 12 | 5.7, 5.9, 5.0 | 139, 141, 141 |

We chose 50 ms. It adds 23 ms and saves half a core, or 0.8 ms a ballot at the evening peak.

The election rules add about 18% of a core at 1,100 entries/s, which would put the leader at 55%.
So the interval also grows by 0.5 ms for each entry of the last batch, up to 100 ms. 200 servers,
1,100 entries/s, alternating, all runs on a saturated machine:

| Interval | Busiest server's CPU, % | p50, ms |
| --- | --- | --- |
| fixed | 35, 27, 34 | 184, 284, 191 |
| growing | 19, 22, 16 | 278, 294, 792 |

Starvation exaggerates both differences. By arithmetic the change saves about 13 points of CPU and
adds 25 ms. It should be measured again on separate machines.
