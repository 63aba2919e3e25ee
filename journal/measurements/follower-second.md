# Where a follower's second goes

## Problem

With 200 processes at 20,000 ballots a minute, a ballot cost 51 ms of server CPU. The target is 39, and 8 servers need 9.
So about 40 ms is what each server pays whether or not it has a voter. **The target is still missed:** the changes below remove about 2 ms.

## Method

`benchmarks.server_profile` ran 32 processes at 2,400 a minute, with the round interval of 200 servers and one window for each phase (80d1343a, one run).
They shared four cores of a busy machine, so their caches were as cold as those of 200 processes on 32 cores. Sixty processes saturated those cores.
A second run sampled the stacks on CPU time, which gave the acknowledgements' row and the shares of the last one.

| ms a second, mean follower | Voting | Idle | Grace |
| --- | --- | --- | --- |
| Rounds: checks, judging, applying and relaying | 6.3 | 2.2 | 3.3 |
| The log's thread: 0.35 ms and 4.5 context switches a sync | 3.0 | 0.3 | 0.7 |
| Signing and sending an acknowledgement after the sync | 2.0 | | |
| Endorsing | 2.4 | 0.1 | 0.6 |
| The key directory's record of the last commit | 1.2 | 0.2 | 0.9 |
| Timers: 80 callbacks in 10 wake-ups, none over 1.5 | 6.4 | 5.7 | 5.9 |
| Probes, clock readings and read barriers | 0.8 | 0.3 | 1.8 |
| Fragments and copies of deposits | 0.3 | | |
| Writes of the other messages | 1.6 | 0.4 | 1.8 |
| Handlers and jobs for voters | 10.6 | | |
| Outside handlers: wake-ups, TLS reads, devices' sockets, and about 3 for the monitor's requests | 17.8 | 8.6 | 12.2 |
| **All** | **52.4** | **17.8** | **27.2** |

- **A relay** of eight takes 0.79 ms for a round instead of 0.46, and 0.04 ms for each acknowledgement.
- **The leader** took 75 ms: 15.6 for acknowledgements, 9.7 for endorsements, 3.8 to start rounds, 3.4 for its log and 2.7 for submissions.
- **On 200 servers** (`benchmarks.event_counts`, 40,000 a minute, handlers only) a follower gets 53 messages a second, of which 19 belong to rounds and 7 to barriers, clocks and probes.
  Its rounds take 7.9 ms a second, against 3.0 at 6,000 a minute. The leader takes 138 ms, 79 of them for acknowledgements.
- `perf` gave the kernel 18% and the interpreter 55% of the 60 processes. No system call of the 32 had over 4%.

**The figure includes more than the ballots.** `server_cpu_ms_per_ballot` runs from the opening to the result. The documented command has 40 s of casts, 22 idle seconds, and 13 s of grace and close.
So 1 ms a second on every server is 1.1 ms a ballot, and by this table's ratios the time without casts is about a quarter of the 51 ms.

### On 200 machines

Medians of the hosts' counters in two runs, the first at 99b79f23:

| State | Packets a second | Process, ms a second | Rest of the machine |
| --- | --- | --- | --- |
| Before the server listens | 2 | | 45 to 50 |
| Idle | 37 | 15 | 60 |
| About 160,000 a minute | 670 to 790 | 215 to 255 | 145 to 150 |
| Idle, but probably with every server's load reports, for 30 s after a stall | 150 | 25 | 80 to 95 |
| The close, while the monitor asks every server for the result | 870; 1,570 | 60; 317 | 140; 233 |

A machine uses about 50 ms a second without any packet. So at 40,000 a minute, **15 of the 36 ms "for packets" are not ours.** The slope is 0.13 ms a packet, as assumed.

## Changes

| Change, alone | Measurement | Without | With |
| --- | --- | --- | --- |
| A round's messages schedule no flush, so they cost no further iteration of the event loop. The storage's error context is a class, and a write that starts at once counts no bytes. | `cluster_feed`, 26 servers, 16 clusters a second, both builds at the same time: median follower, ms a second | 16.7, 20.2, 19.9 | 15.9, 19.6, 18.8 |
| | Commit p99, ms | 363, 365, 365 | 364, 365, 366 |
| Timers skip their work while its inputs are unchanged: the drafts of statements, the live intervals, lagging servers and lock offers. The clock's poll no longer visits every server. | 32 idle processes, half of them with each build: median follower, ms a second | 17.1, 15.7, 23.0 | 16.5, 15.2, 21.6 |

That is 0.8 and 0.9 ms a second, or by arithmetic about 2 ms a ballot. Neither was measured on 200 processes, where the clock's part should gain more.
Neither changes a message or a timer: 15 simulated elections with faults and attacks had the same trace checksum before and after.

### The tail of a surge

`cluster_feed` with 200 servers and 350 clusters a second ran three times on 32 idle cores (80d1343a). The leader used 23 to 25% of a core (target 30), and a commit's p99 was 0.65, 0.82 and 0.84 s (target 0.6).

A timeline of 40 servers at that rate showed no garbage collection, but **all servers compacted in the same round,** every 1.5 s. Each stored a checkpoint after 1,024 entries, and that row moves the log file into SQLite.
Every fifth compaction also ran a WAL checkpoint, which took 80 to 155 ms on all servers at once. Each server now has its own offset, as for snapshots, so the spare signers can replace those that compact.

Four alternating runs of 32 servers, on five cores that also ran tests. The endorsers' signature checks were off in both builds, since they alone would fill those cores.

| Figure | Without | With |
| --- | --- | --- |
| A compaction's p90, ms | 69, 104, 34, 30 | 35, 24, 17, 17 |
| Its p99, ms | 296, 164, 73, 68 | 89, 55, 29, 25 |
| Commit p99, s | 1.26, 0.68, 0.93, 0.56 | 1.12, 0.97, 0.87, 0.49 |

**These runs do not establish a gain in the commit's p99,** which followed the machine's load. Two earlier pairs with 40 servers were worse with the change: 0.70 and 0.71 s against 1.47 and 1.17.
The WAL checkpoints of all servers still fall within about 1.5 s, which matters only if they share a disk.

## Tried or rejected

| Option | Result |
| --- | --- |
| Huge pages for 30 of the heap's 50 MB (`MADV_COLLAPSE`), on half of the servers of one run | 16.0 against 15.6 ms a second when idle, and 24.8 against 24.0 in the grace. It needs a raw system call. |
| Cached counts in the manifest | Built and dropped. Their 400 calls a second are warm, and so cost under 0.1 ms. |
| A keyed BLAKE2 state for each peer | 0.5 instead of 0.8 µs for a MAC: 0.02 ms a second on a follower. |
| Less Python in the key directory's write | It takes 1.1 ms, of which 0.7 is the kernel's. Only a new file format would help. |
| Slower or conditional ticks for repair, lobby and reserve | Not built. Each takes 0.2 to 0.3 ms a second, and the first callback of a wake-up pays the cache misses for the others: repair took 0.28 or 0.69 ms in two halves of one run. |
| No barrier for `/v1/result` until the grace can have ended | Not built: about 0.9 ms a ballot, by arithmetic. The grace is the margin for a follower whose clock estimate lags while a leader withholds commits. |
| Witnesses run the full read barrier for others | [Built later, and kept.](../decisions/follower-redesigns.md#read-barriers) We had estimated at most 2 ms a ballot, and 2,000 messages a second on each witness. |
| Entries in columns | [Built later, and reverted.](../decisions/follower-redesigns.md#entries-in-columns) At 20,000 a minute, 50 instead of 75 µs a cluster is 0.4 ms a second. |

**Wrong guess.** A profile with 21,000 calls a second suggested that the frequent ones matter, such as 680 readings of the clock. They run warm. The cost is in the code that runs once in a wake-up.

## What stands in the way

- **No large item is left.** A follower wakes 85 times a second while voting and 30 times when idle, at about 0.6 ms each, and no row of its fixed costs has over 13%.
  Rounds with their syncs, acknowledgements and endorsements are 13.7 ms a second before their share of the wake-ups. The 11 ms a second that the target still needs would take about half as many rounds, which adds 0.2 s to each of a cast's two commits.
- **A cluster takes 75 to 76 µs** in `benchmarks.entry_cost` (98 to 100 under load), against a target of 50. Applying it twice is 36%, the rules 18%, decoding 9%, hashing 7%, batch listeners 4% and storage 11%. No line has over 8%.
- **Read barriers were quadratic** until [witnesses shared theirs](../decisions/follower-redesigns.md#read-barriers). Each server that was asked for the result ran one a second, which is the last row of the machines' table.
