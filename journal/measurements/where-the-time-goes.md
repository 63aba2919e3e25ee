# Where the time goes

**The question for many machines.** On one machine, 200 servers share 32 cores and have no network between them, and the driver ends near 60,000 ballots a minute.
Where does a ballot's time go on 200 one-core machines in four regions, at 40,000 a minute and at the limit, and what fails first beyond it?

## Method

200 one-core AMD EPYC virtual machines in four regions, 30 to 90 ms apart; four trustees; 36 device hosts of 8 cores; a roll of 10,000,000; a grace of 15 s. Each run was made once.
The machines' traffic runs through tunnels on their own cores, which is the column "Network". A fixed loop took 49 to 150 ms on them, and some lost 20% of their time to their hosts.
`benchmarks/host_sampler.py` reads each machine's CPU counters every 2 s, each device notes when its frames arrive, and `python -m benchmarks.fleet_breakdown` makes the tables.

| Run | Commit | Trace, with `--return-delay-s 3` | Faults |
| --- | --- | --- | --- |
| A | f2c4655 | `40000:60 150000:30 270000:30 400000:30 500000:30 40000:30`, seed 61001 | None |
| B | The same | `4000:12 40000:10 80000:12 120000:13 150000:83`, seed 61002 | The largest region killed at 72 s for 25 s; the leader at 112 s |

## The limits

- **A cast: 0.42 s.** Four round trips of the median device (4 × 70 ms), the evidence to another region and back (45 ms), and one commit (93 ms: 33 to the leader and back, 60 to a quorum).
  The reservation's commit overlaps the deal. Waiting for a cluster's slowest member raises that to **0.89 s** (`benchmarks.roster_model` gives 0.75 s for the devices and lobbies).
- **Throughput: about 1,200,000 a minute.** Verification (2.7 ms), the connection (1.8) and the ledger (0.2) take at least 4.7 ms on a development core, or about 6.6 ms on these.
  A packet costs each end about 0.14 ms here, and we estimate that a ballot needs 25. That makes 10 ms, on 200 cores.

## The first table

| Run A, casts a minute | 39,000 | 144,000 | 255,000 | 412,000 | 503,000 |
| --- | --- | --- | --- | --- | --- |
| Receipts a minute | 38,700 | 143,200 | 250,900 | 268,000 | 87,600 |
| **Typical cast, s** (limit 0.42) | **1.17** | 1.70 | 2.97 | 10.4 | 44.6 |
| 90%, s | 1.52 | 2.32 | 4.31 | 27.3 | 121 |
| **Slowest 1%, s** | **2.02** | 2.92 | 6.03 | 99.8 | No receipt |
| Last, s | 27 | 29 | 133 | No receipt | No receipt |
| A typical cast waits for a roster, ms | 170 | 333 | 540 | 2,225 | 35,277 |
| for all deals and the reservation's commit | 398 | 530 | 991 | 3,131 | 3,144 |
| for all confirmations | 154 | 183 | 263 | 704 | 1,314 |
| for all releases, the evidence and the commit | 446 | 652 | 1,179 | 4,358 | 4,911 |
| The least busy 90% of servers: computing | 10% | 25% | 38% | 46% | 45% |
| network | 11% | 16% | 20% | 25% | 30% |
| disk | 0% | 0% | 0% | 0% | 0% |
| waiting for their hosts | 1% | 1% | 3% | 8% | 12% |
| waiting for devices and other servers | 78% | 59% | 39% | 21% | 13% |
| Idle: the busiest 10%; the leader | 58%; 32% | 32%; 39% | 10%; 22% | 2%; 2% | 2%; 10% |
| CPU for a ballot in the servers + the network, ms | 35 + 36 | 21 + 14 | 19 + 10 | 21 + 11 | 61 + 41 |
| Why the slowest 1% were last | Own round trip 52%; a set 33% | Repeated cluster 63% | Repeated cluster 59% | All changed their gateway | The same |

| Phase of run B | Half of the servers, s | 90% | Last | Why the last was last |
| --- | --- | --- | --- | --- |
| Start-up | 3.4 | 5.1 | 8.0 | A slower machine: 127 ms for the loop, against a median of 83 |
| The same with the first check of the roll (run A) | 26 | 33 | 40 | A slower machine |
| Key generation, from the first start | 23.8 | 23.9 | 24.5 | All wait for the same entries |
| Close and decryption, from the grace's end | 3.6 | 4.1 | 4.5 | A slower machine |
| The same after the overload (run A) | 101 | 101 | 102 | All wait for the sets of 42,000 deposits |

| Run B, casts | Before the faults | In the 3 s before the region's kill | In the 8 s after | While it catches up | Around the leader's kill |
| --- | --- | --- | --- | --- | --- |
| p50; p99, s (target 5) | 1.73; 2.98 | 2.31; 10.5 | 3.56; 6.07 | 3.54; 5.60 | 3.57; 8.64 |

Both counts were exact. In run B every connected voter had a receipt.

## What it says

- **At the brief's peak the machines wait.** The typical cast takes 2.8 times the limit, and two steps with a commit are 72% of it. So the rounds must get shorter.
- **The capacity is about 255,000 a minute,** a fifth of the limit, and below 0.4.0's 270,000 at a p99 of 3.7 s. The leader and the slowest tenth of the machines run out of CPU while the others have a third left.
  A third of the CPU goes to packets, and on one sampled server 43% of those to peers were bare acknowledgements.
- **Beyond it the system collapses,** which no run on one machine had shown at this scale. Queued devices change gateways and make fallback deposits, the cost of a ballot triples, and the leader is deposed.
  17,558 connected voters who had cast in time were told "closed", since they were still queued at the end of the grace.
- Huge pages (`PYTHONMALLOC=malloc`, `glibc.malloc.hugetlb=1`) on every second server of run B gained nothing: 11.1 s of CPU against 10.8.
- The sampler read the wrong network interface in these runs, so they have no packet counts. One server, read by hand at 150,000 a minute, had 1,180 packets a second.

**The second question.** Do the assignment by load, the cheaper verification and the fewer packets remove the collapse, and what limits the system then?

## After the assignment by load

Runs C, D and E were at 4150abe, on other machines. Those were slower (a median loop of 92 to 100 ms, against 78 to 83), and the worst tenth lost 30 to 39% of their time to their hosts.
So they cannot show a gain in CPU time. That commit also replaced the reserve every 30 s, which was reverted.

| Run | Trace | Result |
| --- | --- | --- |
| C | As A with 50 s at the first rate, seed 61003 | **No collapse:** the ledger stored 344,000 ballots a minute while 400,000 to 500,000 were offered, and the median server was 92 to 99% busy. The leader stayed. p99 was 5.7 s at 270,000. |
| D | As B, seed 61004 | p99 3.6 s before the faults, 10.9 s in the 3 s before the region's kill, 7.4 s after it, 7.9 s while it caught up and 7.6 s around the leader's kill. The count was exact. |
| E | 20,000 reference ballots a minute for 85 s, seed 61005; the largest region killed at 45 s for 25 s | p50 1.94 s and p99 **4.9 s** (target 3); during the fault 2.23 and **5.3 s** (5). 96 ms of server CPU for a ballot, and 63 in the network. The count was exact, and everyone connected had a receipt. |

- **Run C's count was not compared.** Six device hosts were saturated, and we stopped them before their reports. Thousands of their devices were told "closed"; we did not trace how many had started late.
- In run D one device host ran up to 25 s late, and 28 of its devices were told "closed". Without the five hosts that were over 0.1 s late, the five p99 figures are 3.1, 7.1, 5.1, 5.0 and 5.4 s.
- Run C's cold start elected server 195, in the worst region. The typical cast at 40,000 a minute then took 1.48 s instead of 1.17.
- In run E, 99% of the slowest 1% had deposited, mostly without ever getting a roster. They waited about 12 s for a set.
- At 146,000 a minute a ballot took 67 packets and 138 KB on the servers, sent and received.

**The third question.** With the shorter rounds and the fewer deposits, which rate holds a p99 of 5 s, and are the targets for a region's loss and for the reference ballot met?

## After the shorter rounds

Runs F, G and H were at 99b79f23, on a third set of machines (a median loop of 97 to 113 ms), with 35 device hosts. All three counts were exact.

| Run F, casts a minute | 38,000 | 146,000 | 271,000 | 322,000 | 392,000 | 460,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Receipts a minute | 37,900 | 146,000 | 259,000 | 319,200 | 294,700 | 348,200 |
| **Typical cast, s** (limit 0.42) | **1.14** | 1.61 | 2.05 | 2.68 | 7.29 | 15.0 |
| 90%, s | 1.51 | 2.31 | 2.71 | 3.80 | 14.1 | 19.1 |
| **Slowest 1%, s** | **1.96** | 3.05 | 4.08 | 9.69 | 58.4 | 75.6 |
| The same without three saturated device hosts | | | 3.34 | 4.62 | 58.0 | 20.7 |
| A typical cast waits for a roster, ms | 173 | 309 | 456 | 612 | 2,423 | 11,340 |
| for all deals and the reservation's commit | 388 | 526 | 620 | 792 | 1,653 | 1,330 |
| for all confirmations | 161 | 190 | 211 | 274 | 651 | 464 |
| for all releases, the evidence and the commit | 417 | 581 | 754 | 994 | 2,493 | 1,737 |
| The least busy 90% of servers: computing | 10% | 25% | 39% | 46% | 49% | 48% |
| network | 10% | 16% | 20% | 22% | 26% | 25% |
| disk | 0% | 0% | 0% | 0% | 0% | 0% |
| waiting for their hosts | 1% | 1% | 3% | 6% | 11% | 9% |
| waiting for devices and other servers | 79% | 57% | 39% | 26% | 13% | 17% |
| Idle: the busiest 10%; the leader | 59%; 46% | 33%; 39% | 20%; 42% | 10%; 37% | 4%; 35% | 8%; 33% |
| CPU for a ballot in the servers + outside them, ms | 35 + 34 | 22 + 14 | 18 + 9 | 17 + 9 | 20 + 11 | 16 + 9 |

The trace was `40000:50 150000:30 270000:30 330000:30 400000:30 500000:20 40000:70`, seed 61006. 632 connected voters stayed uncounted, all on one device host that ran 83 s late.

| p50; p99, s | Before the faults | In the 3 s before the region's kill | After it | While it catches up | Around the leader's kill |
| --- | --- | --- | --- | --- | --- |
| G: as B, seed 61007 | 1.58; 2.82 | 1.93; **8.38** | 2.29; 3.82 | 2.76; 4.97 | 2.01; **5.34** |
| H: as E, seed 61008 | 1.82; **3.43** | 2.34; **5.63** | 2.24; 3.52 | 2.17; 3.42 | |

- **The leader is no longer the limit.** It stays a third idle at any load of run F, and 17% while a region catches up. The capacity is about 320,000 a minute, where the busiest tenth of the machines run out of CPU.
- In run G the slowest 1% of the casts before the kill took 43 s: every gateway had filled the reserve's shortfall by itself, and those members waited for a set.
- Run H's machines needed 69 s to start, so its devices began 12 s late and in one burst. We report its casts from second 25 on.
- These machines use about 50 ms a second without any traffic, so 15 of the 34 ms outside the servers at 38,000 a minute are no packets.

**The fourth question.** On the released code, are the targets for a region's loss and for the reference ballot met, and does the highest good rate hold until 3,000,000 ballots are stored?
Only 200 separate machines have the cores for either.

## The release

Runs I to L were at d6cbeba7, which lacks the fixes of K434 and K520. A fourth set of machines had a median loop of 78 to 82 ms, against 97 to 113 in runs F to H, and 40 device hosts.
**So most of the gain in CPU time since run F may be the machines'.** The code's own gain was [6%](../decisions/ballot-hot-paths.md) for a ballot, and [2 ms a second](follower-second.md) for a server.

| Run | Trace | Faults | Count |
| --- | --- | --- | --- |
| I | As B, seed 71007 | As B | Exact, 255,274 |
| J | `20000:90` of the reference ballot, seed 71008 | The largest region killed at 45 s for 25 s | Exact, 29,778 |
| K | `40000:90 150000:15 300000:300 330000:280 40000:45`, seed 71009 | The largest region paused at 60 s for 10 s | Exact, 3,150,546 |
| L | `60000:6 250000:9 420000:30 500000:45`, seed 71010 | None | **Not compared,** 623,171 |

Everyone connected had a receipt in runs I to K. In run L two device hosts lost 27% and 41% of their time to their own hosts. The first ran about a minute late, 1,620 of its devices were told "closed",
and we fetched the reports before it had finished. Run L's rates omit that host's 2.5%.

| Casts a minute | 39,000 (K) | 145,000 (I) | 295,000 (K) | 324,000 (K) | 402,000 (L) | 480,000 (L) |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds measured | 47 | 19 | 295 | 275 | 30 | 45 |
| Receipts a minute | 38,300 | 145,300 | 294,800 | 323,900 | 387,300 | 479,000 |
| **Typical cast, s** (limit 0.42) | **1.10** | 1.42 | 1.69 | 1.70 | 2.35 | 3.89 |
| 90%, s | 1.44 | 2.09 | 2.23 | 2.25 | 3.31 | 6.35 |
| **Slowest 1%, s** | **1.87** | 2.64 | 2.82 | 2.87 | 4.69 | 13.2; 8.41 without the other late host |
| Last, s | 159 | 147 | 167 | 163 | 55 | 37 |
| A typical cast waits for a roster, ms | 165 | 288 | 414 | 414 | 490 | 1,056 |
| for all deals and the reservation's commit | 376 | 458 | 486 | 490 | 752 | 1,082 |
| for all confirmations | 151 | 166 | 175 | 175 | 242 | 374 |
| for all releases, the evidence and the commit | 403 | 505 | 606 | 618 | 862 | 1,366 |
| The least busy 90% of servers: computing | 9% | 21% | 34% | 37% | 47% | 49% |
| network | 9% | 14% | 18% | 18% | 22% | 23% |
| disk | 0% | 0% | 0% | 0% | 0% | 0% |
| waiting for their hosts | 1% | 1% | 3% | 3% | 5% | 7% |
| waiting for devices and other servers | 82% | 64% | 45% | 42% | 26% | 21% |
| Idle: the busiest 10%; the leader | 65%; 60% | 36%; 59% | 29%; 50% | 27%; 51% | 8%; 49% | 10%; 43% |
| CPU for a ballot in the servers + outside them, ms | 29 + 30 | 18 + 12 | 14.4 + 7.4 | 13.8 + 6.9 | 14.5 + 6.8 | 12.2 + 5.8 |
| Why the slowest 1% were last | Own round trip 66% | Own round trip 30%; a roster 27% | Own round trip 27% | Own round trip 24% | A fallback or a second cluster 52% | A late device host 55%; without it, a further connection 88% |

In runs I and K, the last casts are the reserve's members, who may leave after their deposit's proof, and whose receipts wait for a set.

| Phase of run K | Half of the servers, s | 90% | Last | Why the last was last |
| --- | --- | --- | --- | --- |
| Start-up | 3.5 | 5.4 | 7.4 | Not traced; its loop was fast |
| The same with the first check of the roll (run I) | 26 | 34 | 47 | A slower machine: 109 ms |
| Key generation, from the first start | 22.4 | 22.5 | 23.1 | All wait for the same entries |
| Close and decryption, from the grace's end | 3.4 | 3.4 | 3.5 | The same |

| p50; p99, s | Before the faults | In the 3 s before the region's fault | During it | While it catches up | Around the leader's kill |
| --- | --- | --- | --- | --- | --- |
| I | 1.42; 2.64 | 1.65; **5.46** | 2.12; 4.21 for 8 s, then 1.76; 3.06 | 1.75; 2.91 | 1.57; 3.03 |
| J | 1.87; 2.79 | 1.84; 3.89 | 1.68; 2.54 | 1.71; 2.66 | |
| K | 1.10; 1.87 | 1.23; 3.66 | 1.33; 2.45 | 1.16; 2.08 | |

In run I, over 1% of the casts of second 73 waited 59 s for a set.

### What stands in the way

- **A cast takes 2.6 times the limit, and the servers are 82% idle.** Waiting for the slowest member of a cluster already makes it 0.89 s. The other 0.2 s are the rounds' pacing, and shorter rounds cost every server CPU time.
  Within twice the limit needs a cast that waits for nobody, as a deposit does. But a deposit is no receipt.
- **The capacity is about 400,000 a minute at a p99 of 5 s, a third of the limit.** The ledger keeps up at 480,000, but bursts then saturate the slowest tenth of the machines.
  A ballot takes 18 ms there against the limit's 10, and [no function has over 3%](../decisions/ballot-hot-paths.md#what-stands-in-the-way) of it. Neither rate was held for minutes.
- **At 40,000 a minute, 29 ms a ballot** are mostly [each follower's 85 wake-ups a second](follower-second.md#what-stands-in-the-way).
- **Casts whose gateway is killed** need [a second cluster](../decisions/failover-waits.md#what-stands-in-the-way) if their round trip exceeds 0.35 s.

**The fifth question.** Each roster now waits for the proof of its joins, and a gateway accepts more devices in an overload. Do the targets that were met still hold,
and what happens at 500,000 a minute until 3,000,000 are stored, with the default grace?

## With a proof for each join

Runs N to Q were at a71ab7a2, on a sixth set of machines with a median loop of 92 to 96 ms, and 46 device hosts. [Run M](../decisions/admission-at-the-limit.md) had used a fifth.
[Performance](../../docs/performance.md#200-machines) has their traces and figures: N is the rise, O the reference ballot, P the overload and Q the steps.

| Run Q, casts a minute | 39,000 | 297,000 | 357,000 |
| --- | --- | --- | --- |
| **Typical cast, s** (limit 0.42) | **1.22** | 2.00 | 2.08 |
| **Slowest 1%, s** | **2.07** | 3.39 | 8.70; 3.77 without a late device host |
| Last, s | 28 | 35 | 45 |
| A typical cast waits for a roster, ms | 187 | 477 | 492 |
| for all deals and the reservation's commit | 417 | 569 | 631 |
| for all confirmations | 173 | 213 | 211 |
| for all releases, the evidence and the commit | 440 | 732 | 734 |
| The least busy 90% of servers: computing; network; waiting for their hosts; idle | 11; 11; 6; 73% | 39; 19; 7; 35% | 42; 19; 6; 33% |
| Idle: the busiest 10%; the leader | 46%; 50% | 14%; 51% | 15%; 52% |

- **Two targets that the faster machines had met are missed:** a p99 of 1.9 s at 40,000 a minute (2.07), and of 3 s for the reference ballot (3.12). Runs F and H, on machines as slow as these, had 1.96 and 3.43.
  The typical cast is 0.08 s slower than in run F, in every step. We did not separate the machines from the proof's exchange, which virtual time puts at 0.03 s of the p99.
- **The reserve's members wait 28 to 48 s instead of 160,** but more of them wait, so p99.9 is 19 s instead of 2.5.
- Run O's servers needed 65 s for the first check of the roll and the key, and had 59. Its devices began about 10 s late, and those casts had a p99 of 56 s.

| Run P, seconds of 500,000 a minute | 6 to 30 | 30 to 54 | 78 to 102 | 126 to 150 | 174 to 198 | 198 to 214 |
| --- | --- | --- | --- | --- | --- | --- |
| Stored a minute | 375,000 | 252,000 | 195,000 | 185,000 | 84,000 | Under 20,000 |
| Queued devices at the end | 61,000 | 129,000 | 343,000 | 575,000 | 815,000 | 787,000 |
| Packets a second, for a server | 2,200 | 2,500 | 2,700 | 2,900 | 3,800 | 4,400 |

The leader stayed, and the gateways accepted the backlog, unlike in run M, which had a short grace. But accepting 500,000 devices a minute leaves CPU time for only half as many ballots.
The goodput collapsed when the gateways neared their 5,000 sessions. We did not trace that, and stopped the run without its devices' reports.

**The sixth question.** With a retry budget, busy gateways that keep their sessions, and deposits by the device's timer, do 200 machines keep their goodput for five minutes at 500,000 a minute, also while a region is cut off, and reach an exact count?
The changes are first compared on one machine of 32 cores, where each server has a share of a core. Only 200 separate machines have the packets' cost and the real capacity.

## With a retry budget and held deposits

Runs R and S were at 600a6cfe, once each, on a seventh set of machines. Their median loop of 76 to 82 ms is that of runs I to L, and a sixth faster than runs N to Q. Each region had a trustee with four cores, and the grace was the default.
`amend extend` moved the close by a second every 55 s. [The single-machine runs](overload-on-real-processes.md) came first, and then 12 servers at 60,000 a minute, whose count was exact.

| Run | Trace | Fault | Count |
| --- | --- | --- | --- |
| R, 51 device hosts | `40000:30 150000:15 300000:15 500000:300`, seed 92002 | The largest region is cut off from the others at 264 s for 25 s; devices still reach it | **No result:** stopped with 2,460,554 stored and 155,415 waiting |
| S, 50 | `40000:90 150000:105 270000:25 330000:35 390000:35 450000:35 510000:35`, seed 92003 | The largest region is killed at 130 s for 25 s | Exact, 1,406,800 |

One device host of run R was saturated and fell minutes behind, so run S omits it. In run S no host was over 0.1 s late at p99, and every connected member was counted. One of them was told to vote again.

| Run S, casts a minute | 39,000 | 135,000 | 329,000 | 389,000 | 439,000 | 504,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds measured | 77 | 27 | 32 | 32 | 32 | 32 |
| Receipts a minute (limit 1,200,000) | 39,200 | 133,900 | 317,900 | 371,400 | 401,200 | 441,000 |
| **Typical cast, s** (limit 0.42) | **1.13** | 1.37 | 1.93 | 2.29 | 4.00 | 10.6 |
| 90%, s | 1.48 | 2.10 | 2.58 | 3.31 | 6.62 | 13.9 |
| **Slowest 1%, s** | **1.95** | 2.79 | 3.54 | 4.45 | 8.70 | 16.2 |
| Slowest 0.1%; last, s | 13.5; 26 | 6.1; 35 | 7.0; 31 | 6.8; 25 | 10.6; 32 | 18.1; no receipt |
| A typical cast waits for a roster, ms | 170 | 237 | 465 | 562 | 968 | 7,747 |
| for all deals and the reservation's commit | 387 | 457 | 560 | 654 | 1,175 | 1,054 |
| for all confirmations | 156 | 168 | 193 | 229 | 347 | 344 |
| for all releases, the evidence and the commit | 412 | 502 | 707 | 839 | 1,496 | 1,459 |
| The least busy 90% of servers: computing, with system calls | 9% | 21% | 40% | 45% | 49% | 49% |
| network | 10% | 14% | 19% | 21% | 23% | 23% |
| disk | 0% | 0% | 0% | 0% | 0% | 0% |
| waiting for their hosts | 0% | 1% | 2% | 4% | 7% | 6% |
| waiting for devices and other servers | 82% | 64% | 38% | 29% | 20% | 21% |
| Idle: the busiest 10%; the leader | 59%; 34% | 37%; 36% | 15%; 27% | 11%; 22% | 4%; 11% | 6%; 19% |
| CPU for a ballot in the servers + outside them, ms | 31 + 32 | 20 + 13 | 15.5 + 7.6 | 14.9 + 7.1 | 14.8 + 7.1 | 13.3 + 6.5 |
| Why the slowest 1% were last | Repeated cluster 53% | Repeated cluster 72% | Repeated cluster 60% | Repeated cluster 58% | A further connection 78% | A further connection 82% |

| Phase of run S | Half of the servers, s | 90% | Last | Why the last was last |
| --- | --- | --- | --- | --- |
| Start-up | 3.3 | 5.2 | 23.8 | A slower machine: 126 ms for the loop |
| Key generation, from the first start | 29.6 | 29.6 | 38.9 | The same machine |
| Close and decryption, from the manifest's end of the grace | 12.8 | 12.9 | 13.0 | All wait for the same entries; 6 s are the extensions |

| Run S, about 150,000 casts a minute | Before | In the 3 s before the region's kill | In the 8 s after | Until its restart | While it catches up |
| --- | --- | --- | --- | --- | --- |
| p50; p99, s (target 5) | 1.37; 2.79 | 1.82; 4.52 | 1.97; 3.58 | 1.71; 2.97 | 1.63; 2.91 |

| Run R, seconds; 500,000 a minute from 60 to 360 | 60 to 120 | 120 to 270 | 270 to 300 | 300 to 330 | 330 to 360 | 360 to 480 | 480 to 510 | 510 to 630 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Stored a minute, in each 30 s | 404,000; 422,000 | 344,000 to 370,000 | 131,000 | 267,000 | 358,000 | 246,000 to 288,000 | 140,000 | 35,000 to 5,000 |
| Queued devices at the end | 88,000 | 387,000 | 549,000 | 666,000 | 765,000 | 244,000 | 141,000 | 66,000 |
| The median server is idle | 14% | 13% | 2% | 14% | 17% | 31% | 28% | 0 to 3% |
| Median of those casts, s | 5; 12 | 24 to 99 | 119 | 136 | 239 | | | |

`ruvera status` took at most 8.4 s under that load, 25 s during the cut and 48 s in the collapse. `amend extend` took 15 to 21 s, and 50 s during the cut. A server had at most 1.4 GB of memory, mapped files included.

### What stands in the way

- **The goodput holds while the load lasts:** at least 88% of the capacity, except around the cut, where run P fell to half within two minutes. The leader stayed through the cut, and the rate was back 40 s after it.
- **The drain after the close does not.** The leader saturates, and half of the grace brings a collapse ([K910](../bugs/k910-collapse-in-the-grace.md)). The trustees are then too slow for the deposits that it leaves ([K911](../bugs/k911-slow-sets-after-the-grace.md)).
- **The capacity is about 390,000 a minute at a p99 of 5 s, a third of the limit.** Run L had 400,000 on such machines, so the changes gained nothing there. A ballot takes 22 ms of the 24 that 500,000 a minute would leave, and a third of that is outside the processes.
  The busiest tenth, whose loop takes 92 to 100 ms and who lose 13 to 15% to their hosts, saturates first.
- **The leader is close behind again:** 22% idle at the capacity, against 49% in run L. It is only 34% idle at 39,000 a minute, against 60% in run K. We did not separate its machine from the code.
- **At 39,000 a minute, p99 is 1.95 s and p99.9 is 13.5 s.** Half of the slowest 1% repeated their cluster. A fifth of them had deposited, and a set opened only every 10 s or so.
