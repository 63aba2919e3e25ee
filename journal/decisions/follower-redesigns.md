# Five redesigns of the work that every server does

## Problem

Three targets were missed: 50 µs for a follower's cluster, 39 ms of server CPU for a ballot on 200 processes, and 500,000 ballots a minute on 200 machines.
The profiles of [a follower's second](../measurements/follower-second.md) and of [a round's entries](batch-application.md) had left these redesigns unbuilt.
**Two are kept, and the three targets are still missed.**

| Redesign | Commit | Gain by itself | Decision |
| --- | --- | --- | --- |
| Witnesses run the read barriers for all readers | 0454eaea | 5 ms a second on each server after the closing time; 23 messages a second instead of 800 | Kept |
| A load report shares another message's packet | 3314701c | Half of the reports' own packets | Kept |
| A round's entries in columns | f4aee901 | 1.4% of a cluster's cost | Reverted |
| Five ticks a second instead of ten | 50316dab | 1.5 to 2.0 ms a second | Reverted |
| One timer for all callbacks of an interval | 86ecf3af | Within the noise | Reverted |

Unless stated, times are from three cores of a 32-core EPYC with a load of up to 70. One build's cost for a cluster varied from 56 to 92 µs there, so the builds always ran at the same time.
Real servers had the round interval of 200 servers.

### Both kept changes on 200 processes

7bda971f ran with and without them at the same time, on 16 idle cores each: `10000:30`, a close at 40 s, a grace of 10 s, and seeds 85001 to 85003. All counts were exact.

| Three runs | Without | With |
| --- | --- | --- |
| Server CPU for a ballot, ms | 89.2, 88.2, 83.6 | 82.2, 82.2, 79.2 |
| p50, s | 1.41, 1.30, 1.30 | 1.49, 1.28, 1.33 |
| p99, s | 2.86, 2.47, 2.36 | 2.77, 2.57, 2.50 |
| The result after the grace, s | 6.82, 6.20, 6.63 | 6.32, 5.35, 6.08 |

That is about 29 s of CPU time a run, or by arithmetic 2 ms of the 46 to 50 in the documented run, which has more ballots. The receipt times differ in both directions.
A first attempt, in which the cores waited 753 s for their host, timed out with both builds.

## Read barriers

An HTTP answer that a later commit could reverse, such as "no result yet", needs every commit that is older than 1 s. Each server that was asked ran its own barrier of 2n messages.
It now asks the `f + 1` witnesses. Each reports the size and root that it had committed when its last barrier passed, and that barrier's age at the request's arrival.
One witness is honest, so a server that has committed all those prefixes has every commit from before the oldest barrier. A root, unlike a rank, also fails on a dropped branch.

200 replicas in virtual time, with reads spread evenly. The messages are those sent and received in a second.

| Reads a second | Median server, before | After | Busiest server, before | After | Longest wait, before; after, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 2 | 6 | 69 | 275 | 0.07; 0.14 |
| 25 | 117 | 12 | 117 | 459 | 0.07; 0.14 |
| 200 | 800 | 23 | 800 | 937 | 0.07; 0.14 |
| 2,000 | 800 | 23 | 800 | 1,001 | 0.07; 0.15 |

28 real servers in a grace of 24 s, with the monitor's 25 requests a second, as on 200:

| Three runs | Before | After |
| --- | --- | --- |
| Median server in the last 8 s before the result, ms a second | 22.0, 22.3, 21.3 | 16.2, 17.6, 16.7 |
| The result after the grace, s | 1.70, 2.10, 1.53 | 1.64, 2.16, 1.34 |

- **The price.** A single read takes one more round trip, and up to `f + 1` barriers instead of one. A silent witness adds 0.6 s, or 1.2 s for a read that joins a running request, before the server's own barrier.
- **A switch by the rate of barriers** would spare the single read. It would also oscillate, since the witnesses lower that rate. Not built.
- **Gateways keep their own barriers,** which must start after the device's frame. So no cast's path has changed.
- **Wrong guess.** We had expected 2,000 messages a second on each witness. A server shares one request among all its readers, and a witness answers from its last barrier.

Thirteen mutants of `consensus/recent_commits.py` each fail a test. Three survived the first tests, which had no delayed message and no read after a failed barrier.

## Load reports

A busy server sends each peer a report in every interval, up to 30 a second. With those that it receives and TCP's acknowledgements, that is up to 120 packets a second.
A report that is half due now leaves with any direct message of the cluster protocol to its receiver. No report is later than before, and no server reports for another.

`benchmarks.virtual_overload`, 36 servers at 72,000 a minute and a slowdown of 2.2, three seeds, all with exact counts:

| For a second of reporting | Before | After |
| --- | --- | --- |
| Reports in their own packets | 23.3, 23.3, 23.3 | 11.7, 10.7, 11.1 |
| Reports beside another message | 0 | 18.3, 19.9, 19.2 |
| p50 of the casts of the second 4 s, s | 1.4, 1.6, 1.4 | 1.3, 1.4, 1.4 |
| Their p99, s | 2.7, 2.8, 2.4 | 2.4, 2.4, 2.5 |

That model charges a shared packet in full. The interval grows with the number of servers, so 200 should share as many packets at the same load for each server.
At 0.13 ms a packet, that is 8 ms a second, or **under 1% of a core, by arithmetic.** It was not run on many machines.

**Relayed reports were not built.** With a MAC for each receiver, a relay could forge none, and would save the other half. But it could withhold them, and a majority's reports of a backlog pause the grace.
A few malicious relays could then end the grace of timely voters, for another 1% of a core.

## Entries in columns

The prototype transposes a round's openings and subtotals, and proves with a few operations on whole columns that the rules accept them all. It then applies them to the speculative state in one loop.
Any other round goes to the rules. It gave the same 77 roots and the same state for 5,000 clusters, and passed the differential test, in which only 6 entries took the new path.

| `entry_cost --clusters 20000 --round-size 140`, both builds on one core: mean of three runs, µs | Core 1 | Core 2 | Core 3 |
| --- | --- | --- | --- |
| One entry at a time | 100.6 | 104.3 | 105.1 |
| In columns | 99.2 | 102.9 | 103.8 |

That is its best case: a real round also has deposits, aborts and conflicts. So it does not justify a second form of the rules.

**Wrong guess.** We expected a quarter, from removing most of a cluster's Python calls. But the columns still take 13 µs to judge and 9 to apply.
The cost is for each voter: 41 integer objects a cluster are allocated, hashed, compared and freed, and the older ones have left the cache.

| Of 76 µs, without the prototype | µs |
| --- | --- |
| Decoding, judging and the first application | 31 |
| The second application | 14 |
| The log file and its compaction | 12 |
| The leaf hashes and the Merkle tree | 6 |
| Listeners | 5 |
| The sum of the ciphertexts | 5 |
| The rest | 3 |

The last five rows are 31 µs without any rule, and decoding adds about 8. So 50 µs needs voter indexes that never become objects: a packed field, which is a new entry format, and native code to judge it.
Debian's CPython 3.11, which the deployment uses, took 7% less than the unoptimized build of all our figures: 92, 99 and 94 µs against 99, 107 and 103.

## Timers

36 idle servers, a third of them with each build. The thirds rotated between three runs.

| Median server, ms a second | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Unchanged | 10.9 | 10.4 | 10.6 |
| One timer for each interval | 10.5 | 10.5 | 10.7 |
| Five ticks a second | 8.9 | 8.9 | 9.0 |

Half of the ticks are worth about 2 ms a ballot in the documented run, against a gap of 7 or more. But every failure detection and every lobby would wait longer, and the receipt time must not rise.
Slower ticks on idle servers alone would gain under half of that, for a second mode in five services.
