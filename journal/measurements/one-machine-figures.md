# Figures on one machine

All machines are 32-core AMD EPYC. Promises P1 to P8 held in every simulation, so every count was exact.

## Peak traffic against the baseline

A dedicated machine, with the two commits alternating, on a new seed:

```sh
ruvera trace --voters 20000 --seed 4701 --output trace.csv
ruvera simulate --servers 8 --trace trace.csv --output run
```

| | `baseline` (9ac84a4) | c9a84ed | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| p50, s | 8.74, 9.74, 5.86 | 1.31, 1.31, 1.30 | 0.15 | |
| p99, s | 30.1, 34.2, 18.5 | 3.00, 2.99, 2.99 | 0.10 | 4 |
| Maximum, s | 47.8, 56.3, 25.7 | 19.0, 19.1, 19.1 | 0.40 | |
| Server CPU for a ballot, ms | 23.1, 25.1, 15.5 | 7.4, 7.3, 7.1 | 0.32 | 10 |
| Device CPU for a ballot, ms | 33.6, 37.1, 25.0 | 14.9, 14.8, 14.3 | 0.44 | 12, [missed](../decisions/device-cpu.md) |
| Frames for a ballot | 9.9, 10.3, 8.9 | 8.1, 8.1, 8.1 | 0.82 | 12 |
| KB for a ballot | 28.4, 28.5, 28.2 | 28.2, 28.2, 28.2 | 0.99 | 60 |
| Busiest server, % of a core | 98, 96, 99 | 60, 59, 58 | 0.60 | |
| Connected honest devices without a receipt | 1,514, 2,268, 0 | 0, 0, 0 | | |
| Driver lateness p99, s | 0.125, 0.088, 0.046 | 0.037, 0.036, 0.035 | | |
| Busiest worker, % of a core | 68, 68, 65 | 64, 63, 60 | | |

In the first two baseline runs the virtual CPUs waited 12 and 53 s for the host, against under 1 s in
the other four. The third baseline run is the fairer comparison: the ratios are then 0.16 for p99,
0.47 for server CPU and 0.59 for device CPU.

## Six voters a minute

At f47e414, `ruvera trace --voters 30 --rate 6 --seed S` for S = 41, 42, 43, on 8 servers. The longest
time to a receipt was 138, 146 and 140 s, and p50 was 78, 54 and 61 s. No receipt was missing. At this
rate a ballot takes 22 to 24 frames, heartbeats included, and 24 ms of device CPU.

## Devices with a 3 s round trip at peak

```sh
ruvera trace --voters 200000 --seed 44 | awk -F, -v OFS=, 'NR % 5000 == 0 {$5 = 3000} 1' > trace.csv
```

At c9a84ed, on 8 local servers started as in the fleet recipe, all 40 slow devices got an answer:
39 receipts (median 12.8 s, longest 78.6 s) and one `already_voted`. No receipt was missing.

The whole run had p50 1.68 s, **p99 25.4 s** and a maximum of 84.7 s. Other jobs shared the machine, and
the load average was 30 during the worst minute. That is the probable cause; we did not isolate it.

A second run, at 0bd3b16 with `--voters 100000 --seed 46`, met a load average of up to 78 and was
overloaded: p50 11.1 s, p99 132 s, and 10,334 connected honest devices without a receipt by close.
Of 18 connected slow devices, 15 got a receipt (longest 88.2 s), two `closed` and one `already_voted`.
So the p99 target on 8 servers is shown only for 30 s of peak traffic.

## Eight options

`ruvera trace --voters 20000 --options 8 --seed 45` at c9a84ed **overloaded 8 servers**, with a test suite
running on the same machine. They sustained 15,460 ballots a minute, with p50 23.7 s and p99 74.4 s.
7,456 connected honest devices had no receipt by close. A repeat at 0bd3b16, at a load average of
24 to 35, gave 16,093 a minute, p99 71.4 s and 7,269 without a receipt.

## Commands

Memory is the peak of the RSS summed over all processes, sampled every 0.2 s, and then that of the
largest process.

| Command | Commit | Input | Wall time, s | Memory, MB | Load average at the start |
| --- | --- | --- | --- | --- | --- |
| `ruvera verify record` | f47e414 | 2,000,000 ballots | 63.8 | 3,517; 201 | 3.5 |
| `ruvera export --election election --output record` | c9a84ed | 198,416 ballots, 291 MB | 5.8, 5.6, 5.6 | 93; 93 | 21 |
| `ruvera roll import members.csv --election election --codes codes.csv --page-url https://vote.example.org` | f47e414 | 2,000,000 rows | 36.3, 31.6, 32.4 | 804; 643 | 5 to 8 |

The inputs are `python -m benchmarks.generate_record --ballots 2000000 --servers 200 record` and
`python benchmarks/generate_members.py 2000000 > members.csv`. The record was generated earlier, and we
rebuilt its `roll.bin` in the current layout from the same keys. Verification gave the generator's
counts in 1,685 CPU s. Its parent process, at 65 CPU s, is the limit. Export was not timed at 2,000,000.

`npm run benchmark` in `web/`, at c9a84ed and a load average of 2 to 4; median (maximum) of five, in s:

| Options | Cluster size | No throttling | 4x CPU throttling |
| --- | --- | --- | --- |
| 2 | 25 | 0.16 (0.18) | 0.81 (1.01) |
| 2 | 50 | 0.19 (0.22) | 1.00 (1.67) |
| 8 | 25 | 0.30 (0.31) | 1.42 (1.54) |
| 8 | 50 | 0.32 (0.33) | 1.52 (2.34) |
