# Eight servers: 0.3.0 against 0.2.0 and the baseline

All machines are 32-core AMD EPYC virtual machines; the dedicated ones have 126 GiB and Python 3.11.7.
"Old" is 0.2.0 (6983c2d), whose connections are always cold. "Cold" and "open" are 0.3.0. The old
commits have neither `--cold` nor `--grace-s`, and open runs omit `--cold`. Times are in seconds. CPU,
frames and KB are for one ballot over the whole run, and memory is the largest server's peak.

## 40,000 a minute against 0.2.0

A dedicated machine, 0.3.0 at 75540be, no warm-up, in the order of the table:

```sh
ruvera trace --step 40000:60 --seed "$SEED" --cold --output trace.csv
ruvera simulate --servers 8 --trace trace.csv --close-s 120 --grace-s 15 --output run
python -m benchmarks.history_windows run 0:inf 35:58
```

The window from 35 to 58 s omits the first 30 s, which the lobby treats as a burst, and the last 60 s
before close, in which it keeps a reserve. All nine runs exited with 0, P1 to P8 held, and every
connected honest device had a receipt.

| Seed | Run | Whole run: p50; p99; p99.9; max | Window: p50; p99; p99.9; max | Server CPU, ms | Device CPU, ms | Frames | KB | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9101 | old | 9.76; 86.5; 95.3; 112 | 9.60; 58.0; 66.3; 72.2 | 9.5 | 16.1 | 9.1 | 21.7 | 128 |
| 9101 | cold | 21.3; 45.7; 48.6; 65.1 | 33.8; 45.5; 47.0; 54.3 | 9.8 | 15.8 | 11.3 | 20.6 | 262 |
| 9101 | open | 8.11; 18.8; 21.2; 70.9 | 9.72; 19.5; 20.7; 70.9 | 9.5 | 16.6 | 13.5 | 22.7 | 257 |
| 9102 | old | 1.97; 4.81; 6.37; 15.5 | 2.03; 5.00; 6.37; 7.7 | 8.3 | 13.1 | 8.1 | 21.5 | 131 |
| 9102 | cold | 1.23; 2.92; 21.4; 63.3 | 1.14; 2.64; 4.20; 5.9 | 8.0 | 12.5 | 8.2 | 20.4 | 121 |
| 9102 | open | 0.92; 1.88; 17.3; 63.3 | 0.87; 1.78; 2.29; 3.0 | 6.7 | 11.2 | 11.6 | 22.4 | 213 |
| 9103 | old | 1.17; 2.91; 5.48; 15.1 | 1.16; 2.97; 4.25; 9.8 | 7.5 | 11.0 | 8.1 | 21.5 | 114 |
| 9103 | cold | 1.11; 2.78; 29.6; 63.3 | 1.03; 2.55; 4.29; 39.0 | 7.5 | 11.3 | 8.2 | 20.4 | 109 |
| 9103 | open | 0.95; 1.98; 22.8; 68.4 | 0.88; 1.83; 3.16; 9.9 | 8.0 | 13.4 | 11.6 | 22.4 | 204 |

**The host was contended at first.** The virtual CPUs waited for it this long:

| Seed | Old, s | Cold and open together, s |
| --- | --- | --- |
| 9101 | 1,385 | 2,184 |
| 9102 | 537 | 113 |
| 9103 | 32 | 1.5 |

Seed 9101 is therefore an overload on both sides, and seed 9102 is biased against 0.2.0, as is any ratio
of medians. Seed 9103 is the fairest pair: the window's p99 is 0.86 of the old one on cold connections and
0.61 on open ones. 0.2.0 has measured 2.69 to 2.74 s on another seed, so these runs establish a gain
for open connections only.

Two results are worse than in 0.2.0. The whole run's p99.9 is 17 to 30 s against 5.5 to 6.4 s (seeds
9102 and 9103). Most of the tail comes from casts outside the first 30 s and outside the window. The probable cause
is the reserve, since traffic stops just as it begins; we did not isolate that. And open connections
cost 3.5 more frames and 1.6 to 1.8 times the memory. Their device CPU missed the 12 ms target in the
uncontended run.

## 1,400 and 200 a minute

A shared machine at a load average of 20 to 86, 0.3.0 at 75540be. The six runs of each seed ran
concurrently, so both sides met the same load.

```sh
ruvera trace --step "$RATE:300" --seed "$SEED" --cold --output trace.csv
ruvera simulate --servers 8 --trace trace.csv --close-s 360 --grace-s 15 --output run
python -m benchmarks.history_windows run 0:inf 35:270
```

Each cell lists seeds 9301, 9302 and 9303.

| Rate | Run | Window p50 | Window p99 | Whole run p99 | Server CPU, ms | Device CPU, ms | Frames |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,400 | old | 2.33, 2.27, 2.47 | 4.23, 4.16, 4.33 | 4.49, 4.25, 4.47 | 19.6, 19.9, 19.3 | 13.5, 13.8, 12.7 | 8.5, 8.5, 8.5 |
| 1,400 | cold | 1.45, 1.45, 1.62 | 3.16, 3.56, 3.45 | 3.38, 3.62, 3.66 | 20.6, 21.1, 20.5 | 13.8, 14.0, 12.9 | 8.4, 8.5, 8.5 |
| 1,400 | open | 1.27, 1.25, 1.40 | 2.57, 2.67, 3.11 | 2.91, 2.90, 3.44 | 21.4, 21.4, 21.2 | 16.3, 16.5, 15.3 | 11.5, 11.7, 11.7 |
| 200 | old | 8.55, 8.54, 8.32 | 13.91, 15.40, 14.49 | 15.69, 15.03, 17.19 | 65.0, 65.6, 64.8 | 15.2, 15.2, 14.9 | 12.2, 12.3, 12.3 |
| 200 | cold | 4.06, 3.74, 4.06 | 11.49, 13.30, 13.02 | 64.84, 13.76, 64.84 | 61.8, 60.1, 62.9 | 15.5, 15.1, 15.8 | 14.6, 12.7, 14.8 |
| 200 | open | 3.89, 3.58, 3.92 | 11.30, 13.05, 12.93 | 64.20, 13.68, 65.58 | 62.3, 60.5, 63.0 | 18.5, 17.7, 18.5 | 17.6, 15.9, 18.2 |

All 18 runs exited with 0, and P1 to P8 held. In the open run of seed 9301 at 1,400 a minute, **two
connected honest voters had no receipt**. They cast in the last 0.3 s of traffic, 60 s before close, and
got `vote_again` with `too_few_voters` when the grace ended. No other run left anybody uncounted. A p99
near 65 s matches the wait from the end of traffic to close.

## 40,000 a minute against the baseline

Another dedicated machine, `baseline` (9ac84a4) against 0.3.0 at 2723fe8, in the order of the table.
Voting closes after about 45 s, so there is no steady window: all traffic falls in the initial burst
and in the reserve's last 60 s.

```sh
ruvera trace --voters 20000 --seed "$SEED" --cold --output trace.csv
ruvera simulate --servers 8 --trace trace.csv --output run
```

| Seed | Run | p50 | p99 | p99.9 | No receipt | Server CPU, ms | Device CPU, ms | Frames | KB | MB | Wait for the host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9201 | baseline | 31.9 | 89.4 | | 8,951 | 49.7 | 130.4 | 15.9 | 30.1 | 152 | 258 |
| 9201 | cold | 2.10 | 5.00 | 21.5 | 0 | 10.6 | 17.4 | 8.6 | 19.7 | 123 | 37 |
| 9202 | baseline | 13.6 | 48.6 | | 3,100 | 32.2 | 51.4 | 10.9 | 28.6 | 194 | 31 |
| 9202 | cold | 1.43 | 3.39 | 23.8 | 0 | 10.5 | 15.4 | 8.3 | 19.7 | 108 | under 5 |
| 9203 | baseline | 13.6 | 41.3 | | 2,470 | 28.6 | 47.2 | 11.2 | 28.9 | 194 | 1.2 |
| 9203 | cold | 1.32 | 2.99 | 23.6 | 0 | 9.6 | 14.3 | 8.2 | 19.7 | 103 | under 1 |

Every run exited with 0, and P1 to P8 held. The baseline's percentiles are its own, which count a refusal
as an answer. With 300 s for a missing receipt, as in 0.3.0, its p99 and p99.9 are 300 s in every run.
The ratios of medians are 0.10 for p50, 0.07 for p99, 0.33 for server CPU and 0.30 for device CPU.

Here 0.3.0 **missed the device CPU target (12 ms) in all three runs, the server CPU target (10 ms) in two
and the p99 target (4 s) in one**. The uncontended run used about 28% more CPU than the uncontended cold
run of the first section, on servers and devices alike. That suggests a slower host, but the commit and
the trace also differ, and 0.2.0 did not run on this machine.

## More options

One cold run each, on the same machine and commit, with no comparison run. Both exited with 0, P1 to P8
held, and no receipt was missing.

| `ruvera trace` | p50 | p99 | p99.9 | Server CPU, ms | Device CPU, ms | Frames | KB | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--step 24000:20 --options 4 --seed 9202 --cold` | 1.65 | 4.22 | 19.9 | 16.4 | 19.1 | 8.3 | 27.0 | 101 |
| `--step 12000:20 --options 8 --seed 9203 --cold` | 2.06 | **26.9** | 29.9 | 27.7 | 26.8 | 9.0 | 42.9 | 107 |

0.2.0's documented p99 is 3.35 and 3.78 s. The second trace has 3,902 casts, so 40 voters who wait for
close suffice to set its p99. The reserve is again the probable cause.

`ruvera verify` on 2,000,000 ballots was not measured.

## Low rates with the reserve in steady traffic

Commit ad748f8 keeps a reserve of 10 in steady traffic, and supersedes the low-rate figures above. We
replayed the rows of the same traces with `arrival_s` below 180, with `--close-s 240 --grace-s 15`. The nine
runs ran concurrently on the shared machine, at a load average of 16 to 26. Cells give p50 and p99 from
35 to 170 s; the other two commits' figures are from the earlier runs, for the same casts.

| Rate | Seed | Run | ad748f8 | 75540be | 0.2.0, cold | No receipt at ad748f8 |
| --- | --- | --- | --- | --- | --- | --- |
| 1,400 | 9301 | cold | 1.88; 3.35 | 1.46; 3.15 | 2.30; 4.19 | 0 |
| 1,400 | 9301 | open | 1.71; 3.04 | 1.28; 2.63 | 2.30; 4.19 | 0 |
| 1,400 | 9302 | open | 1.63; 3.06 | 1.24; 2.45 | 2.19; 4.00 | 0 |
| 200 | 9301 | cold | 4.51; 12.9 | 4.06; 13.1 | 8.34; 13.9 | 0 |
| 200 | 9302 | cold | 4.39; 13.9 | 3.86; 13.9 | 8.83; 16.5 | 0 |
| 200 | 9303 | cold | 4.46; 14.0 | 4.42; 13.9 | 8.56; 14.2 | **9** of 585 |
| 200 | 9301 | open | 4.18; 12.8 | 3.95; 12.9 | 8.34; 13.9 | **2** of 590 |
| 200 | 9302 | open | 4.48; 13.5 | 3.71; 13.6 | 8.83; 16.5 | 0 |
| 200 | 9303 | open | 4.45; 13.8 | 4.15; 13.8 | 8.56; 14.2 | **9** of 585 |

Every run exited with 0, and P1 to P8 held. But **the reserve did not protect the last voters in three of
six runs at 200 a minute**; all got `too_few_voters`. With seed 9303, the 22 voters who cast from 173.9 to
177.0 s had receipts at 178 s, which left no reserve for the nine who cast from 177.4 to 180.0 s. The
other two commits did not run on the shortened traces.
