# The final measurements of release 0.6.0

## Method

Each part ran on a dedicated 32-core machine (AMD EPYC, 128 GiB), a fresh one for each part, with three runs and no
warm-up. Old and new commits alternated, old first. No run was discarded or repeated.

The machine is virtual, and its host has other tenants. "CPU wait" is the time, summed over all cores, that the
machine waited for the host's CPUs during a run. It varied from 0.1 to 329 s.

| Commit | Use |
| --- | --- |
| f6776e8 | Release 0.5.0, "old" |
| ec1e60ff | 0.6.0, "new", in all simulated elections |
| 1ce64b0b, 740af813 | The components. Their product code is that of ec1e60ff. |

Two later changes are in the release but not in these runs: b90216fc (old ticks) and 10c50f9b (more fallbacks are
recorded in light traffic). The second can change the peer share, the latency tail and the CPU time.

Every command exited with status 0. In all 18 simulated elections, P1 to P8 held, and every connected honest device got
a receipt. Stored ballots exceed receipts because some devices vanish. Server CPU is the servers' total divided by the
receipts; it excludes the trustees' processes. A stay lasts until a receipt or a deposit's proof, and 0.5.0 has no deposits.

## Targets

Figures are medians of three runs, with the range in parentheses. [The last section](#repeated-at-a71ab7a2) repeats the first three rows on later code.

| Check | Target | Result | Verdict |
| --- | --- | --- | --- |
| 200 servers: server CPU for a ballot | 45% less | 50.4 ms (46.3 to 93.2) against 72.6: 31% less | Missed |
| 200 servers: p99 | 2.0 s | 2.12 s (2.08 to 41.7) against 3.21 | Missed |
| 8 servers, 40,000 a minute: server CPU | 20% less | 8.05 ms (7.83 to 9.01) against 9.44: 15% less | Missed |
| Yes/no: server CPU against f6776e8 | At most 1.0 times | 0.85 times | Met |
| Reference ballot: server CPU against yes/no at f6776e8 | At most 6.5 times, then 5 | 2.5 times at the same rate; 4.0 times the cost at 40,000 a minute | Met |
| Reference ballot: cast to receipt, p99 | 3 s | 14.9 s (14.4 to 15.2); the stay's p99 is 2.2 s | Missed |
| Device frames, yes/no | 16 KB | 17.5 KB at 40,000 a minute on 8 servers, as in 0.5.0 | Missed |
| Device frames, reference ballot | 110 KB | 104.1 KB | Met |
| A follower's cost for a cluster | 50 µs | 82.5 µs (81.2 to 102.9) | Missed |
| Feed of 350 clusters a second: leader | Under 30% of a core | 25.3% (24.8 to 25.3); the busiest follower takes 44% | Met |
| The same: commit p99 | Under 0.6 s | 0.50 s (0.48 to 0.53) | Met |
| Page after the click, yes/no | 120 ms | 95 ms (89 to 101) | Met |
| Page after the click, reference ballot | 200 ms | 150 ms (143 to 156); the slowest sample took 203 | Met |
| `ruvera verify`, reference ballot | 7 ms | 3.77 ms (3.69 to 3.82) | Met |
| Mail | 1,000 messages a second, constant memory | 1,132 to 1,358, in 72 MiB | Met |
| `make test-fast` | Under 2 minutes | 62 s (58 to 65) | Met |

p99.9 has no target, and is worse than in 0.5.0: 41 s against 26 s on 200 servers, and 16 s against 8 s on 8.

## 200 servers, 20,000 ballots a minute

```sh
ruvera trace --step 20000:40 --seed 71001 --return-delay-s 3 --output trace.csv
ruvera simulate --servers 200 --trace trace.csv --close-s 62 --grace-s 10 --output run
```

Both commits generate the same 13,513 devices. Times are in seconds.

| Run | p50 | p99 | p99.9 | Maximum | Stay p99 | Peer share | Server CPU, ms | Frames, bytes | Receipts | Stored | Driver lateness p99 | CPU wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Old 1 | 1.76 | 4.40 | 26.7 | 29.9 | | | 72.3 | 24,995 | 13,055 | 13,228 | 0.18 | 175.6 |
| New 1 | 14.14 | 41.72 | 48.4 | 58.0 | 31.61 | 96.17% | 93.2 | 38,738 | 13,071 | 13,233 | 18.81 | 328.8 |
| Old 2 | 1.42 | 3.21 | 26.4 | 28.7 | | | 73.0 | 24,826 | 13,056 | 13,230 | 0.09 | 162.4 |
| New 2 | 1.11 | 2.12 | 41.2 | 44.7 | 1.94 | 99.58% | 46.3 | 25,495 | 13,055 | 13,229 | 0.03 | 9.6 |
| Old 3 | 1.29 | 2.30 | 26.1 | 27.4 | | | 72.6 | 24,796 | 13,055 | 13,229 | 0.05 | 19.5 |
| New 3 | 1.15 | 2.08 | 38.8 | 43.6 | 1.98 | 99.57% | 50.4 | 25,321 | 13,055 | 13,229 | 0.03 | 43.0 |

The first new run was overloaded from its fifth second until the traffic ended, and its count was still exact. It had the
longest CPU wait, and the driver of the devices was itself 19 s late. Two old runs with half of that wait stayed below
a p99 of 4.5 s. These runs cannot tell whether the host alone caused the overload, or whether 0.6.0 amplifies a shortage
of CPU. The logs were not kept.

The two old runs with the higher p99 also had long CPU waits. Between runs with short waits, p99 is 2.1 s against 2.3 s.

## 8 servers, 40,000 ballots a minute

```sh
ruvera trace --step 40000:60 --seed 71002 --return-delay-s 3 --output peak.csv
ruvera simulate --servers 8 --trace peak.csv --close-s 75 --grace-s 10 --output run
```

The trace has 40,520 devices. Each CPU wait covers this run and the same-named run of the next section.

| Run | p50 | p99 | p99.9 | Maximum | Stay p99 | Peer share | Server CPU, ms | Frames, bytes | Receipts | Stored | CPU wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Old 1 | 1.01 | 2.08 | 8.1 | 19.2 | | | 9.44 | 17,551 | 39,138 | 39,702 | 22.6 |
| New 1 | 0.89 | 1.83 | 16.2 | 44.3 | 1.79 | 99.72% | 8.05 | 17,509 | 39,174 | 39,738 | 6.9 |
| Old 2 | 0.95 | 1.92 | 7.4 | 34.5 | | | 8.82 | 17,550 | 39,137 | 39,701 | 1.7 |
| New 2 | 0.89 | 1.79 | 17.1 | 41.9 | 1.75 | 99.73% | 7.83 | 17,514 | 39,159 | 39,723 | 1.0 |
| Old 3 | 1.06 | 2.11 | 7.8 | 33.6 | | | 9.63 | 17,553 | 39,139 | 39,703 | 65.8 |
| New 3 | 1.00 | 2.01 | 16.2 | 41.9 | 1.96 | 99.70% | 9.01 | 17,496 | 39,218 | 39,782 | 101.4 |

Pair by pair, server CPU fell by 15%, 11% and 6%. The two commits' ranges overlap.

## The reference ballot on 8 servers, 5,000 a minute

```sh
ruvera trace --step 5000:40 --seed 71003 --questions examples/reference-questions.csv --output low.csv
ruvera simulate --servers 8 --trace low.csv --questions examples/reference-questions.csv --close-s 55 --grace-s 10 --output run
```

The old commit ran yes/no, with both commands less `--questions`. Its trace has 3,333 devices, and the new one 3,373.

| Run | p50 | p99 | p99.9 | Maximum | Stay p99 | Peer share | Server CPU, ms | Frames, bytes | Receipts | Stored |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Old 1, yes/no | 1.05 | 2.30 | 18.0 | 18.1 | | | 14.3 | 16,171 | 3,269 | 3,311 |
| New 1, reference | 1.19 | 14.86 | 33.7 | 36.0 | 2.21 | 98.36% | 40.4 | 104,143 | 3,264 | 3,301 |
| Old 2, yes/no | 1.05 | 2.29 | 18.1 | 18.1 | | | 15.1 | 16,171 | 3,269 | 3,311 |
| New 2, reference | 1.16 | 14.43 | 35.6 | 38.8 | 2.09 | 98.39% | 37.9 | 104,119 | 3,264 | 3,301 |
| Old 3, yes/no | 1.07 | 2.36 | 18.1 | 18.2 | | | 17.3 | 16,173 | 3,269 | 3,311 |
| New 3, reference | 1.10 | 15.20 | 33.2 | 38.8 | 2.18 | 98.36% | 35.9 | 104,143 | 3,264 | 3,301 |

Trustees' sets hold 1.6% of the ballots. A deposit's receipt waits for its set, so a share above 1% probably decides the
p99. The runs' histories were not examined to confirm this.

## Components

The first three commands ran at 1ce64b0b, and the others at 740af813, which differs only in tests.

```sh
python -m benchmarks.cluster_feed --servers 200 --rate 350 --duration-s 23
python -m benchmarks.entry_cost --clusters 20000 --round-size 140 --repeats 1
make test-fast
(cd web && npm run -s benchmark -- ballot -t '(yes/no|reference), 8 servers')
python -m benchmarks.mail_throughput --members 20000 --members 60000 --repeats 1
python -m benchmarks.generate_record --ballot reference --servers 8 --ballots 8000 record
ruvera verify record  # Pinned to one core; wall time, with start-up.
```

| Figure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Feed: leader's share of a core | 24.8% | 25.3% | 25.3% |
| Feed: busiest follower | 42.6% | 43.7% | 44.4% |
| Feed: median follower | 6.22% | 6.16% | 5.74% |
| Feed: commit p50, s | 0.374 | 0.376 | 0.363 |
| Feed: commit p99, s | 0.501 | 0.534 | 0.477 |
| A follower's cost for a cluster, µs | 82.5 | 102.9 | 81.2 |
| Replay of 20,000 clusters, s | 0.72 | 1.16 | 0.74 |
| `make test-fast`, dependencies installed, s | 58 | 65 | 62 |
| CPU wait of the rows above, s | 10.7 | 102.6 | 12.5 |
| Page after the click at 4x throttling, yes/no: median (maximum), ms | 95 (102) | 101 (116) | 89 (101) |
| The same, reference ballot | 150 (164) | 143 (203) | 156 (163) |
| Mail to 20,000 members, messages a second | 1,358 | 1,228 | 1,132 |
| Mail to 60,000 members | 1,217 | 1,343 | 1,225 |
| `ruvera verify`, ms for each ballot, in 62 MiB | 3.82 | 3.69 | 3.77 |
| CPU wait of the page, mail and verify rows, s | 0.15 | 0.16 | 0.12 |

Each feed counted 8,003 clusters on all 200 servers, under one root and in one term. Each `make test-fast` passed 2,507
Python tests, with 2 expected failures, and 415 TypeScript tests.

## The reference ballot before the last minute

All casts of the preceding runs fell into the last minute, when the reserve is replaced every 15 s. So we repeated them with `--step 5000:50 --seed 71004 --return-delay-s 3` and `--close-s 115`,
alternating with the commit that has [K520's fix](../decisions/deposit-feedback.md#one-rate-for-all-traffic). P1 to P8 held in all six runs.

| Commit | p50 | p99 | p99.9 | Stay p99 | Peer share | Server CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| ec1e60ff | 1.12; 1.12; 1.17 | 2.26; 2.30; 2.51 | 126 | 2.15; 2.14; 2.42 | 99.3 to 99.4% | 39.0; 40.5; 39.7 |
| 797a327f | 1.11; 1.20; 1.12 | 2.31; 2.56; 2.27 | 126 | 2.15; 2.36; 2.14 | 99.3 to 99.4% | 38.6; 42.4; 38.6 |

The target of 3 s is thus met, except in the last minute. The fix costs nothing measurable here.

## Repeated at a71ab7a2

The method is the same, with new seeds and a shorter trace on 8 servers. Two later changes are not in these runs: d533100c and e68119df.
All twelve runs exited with 0, P1 to P8 held, and every connected honest device got a receipt. Each CPU wait covers the two runs of that name.

```sh
ruvera trace --step 20000:40 --seed 87001 --return-delay-s 3 --output trace.csv
ruvera simulate --servers 200 --trace trace.csv --close-s 62 --grace-s 10 --output run
ruvera trace --step 40000:40 --seed 87002 --return-delay-s 3 --output peak.csv
ruvera simulate --servers 8 --trace peak.csv --close-s 55 --grace-s 10 --output peak-run
```

| Servers | Run | p50 | p99 | p99.9 | Maximum | Stay p99 | Server CPU, ms | Receipts | Stored | Driver lateness p99 | CPU wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 200 | Old 1 | 2.01 | 4.10 | 25.9 | 26.3 | | 73.5 | 13,052 | 13,230 | 0.17 | 231 |
| | New 1 | 10.04 | 26.46 | 47.7 | 52.0 | 16.65 | 81.9 | 13,054 | 13,230 | 8.38 | 185 |
| | Old 2 | 1.19 | 2.31 | 25.6 | 25.9 | | 73.5 | 13,052 | 13,233 | 0.05 | 207 |
| | New 2 | 1.28 | 2.47 | 23.8 | 44.9 | 2.30 | 54.3 | 13,053 | 13,233 | 0.06 | 169 |
| | Old 3 | 1.36 | 2.48 | 25.9 | 26.2 | | 69.7 | 13,052 | 13,233 | 0.06 | 237 |
| | New 3 | 1.14 | 2.20 | 35.7 | 44.6 | 2.12 | 48.3 | 13,052 | 13,233 | 0.03 | 31 |
| 8 | Old 1 | 1.07 | 2.17 | 6.3 | 29.9 | | 9.55 | 26,079 | 26,424 | 0.01 | |
| | New 1 | 0.91 | 1.85 | 17.0 | 38.0 | 1.78 | 7.92 | 26,094 | 26,437 | 0.01 | |
| | Old 2 | 1.31 | 2.91 | 6.8 | 19.4 | | 9.80 | 26,081 | 26,426 | 0.02 | |
| | New 2 | 0.90 | 1.87 | 21.2 | 40.3 | 1.81 | 7.27 | 26,094 | 26,437 | 0.01 | |
| | Old 3 | 0.98 | 1.90 | 6.6 | 20.6 | | 8.98 | 26,079 | 26,424 | 0.01 | |
| | New 3 | 0.90 | 1.84 | 19.4 | 31.2 | 1.76 | 7.51 | 26,086 | 26,431 | 0.01 | |

- **Both targets on 200 servers are missed.** By the medians, CPU time fell by 26%, and p99 is 2.47 s against 2.48.
- **One new run of three was overloaded again,** although all three old runs had longer CPU waits and stayed at a p99 of 4.1 s or less.
  That fits [K573](../decisions/starved-hosts.md), by which 0.6.0 amplifies a shortage of CPU. The logs were not kept.
- **On 8 servers, CPU time fell by 21% by the medians,** and by 17%, 26% and 16% pair by pair. The old runs had the longer waits, so this does not establish the target of 20%.
