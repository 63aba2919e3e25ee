# Eight servers: 0.4.0 against 0.3.0 and the baseline

"0.4.0" is commit c796e46, "0.3.0" is d4c5509 and "baseline" is 9ac84a4. The [last section](#repeated-at-4917995)
repeats both comparisons on a later commit.

## Method

Each comparison had its own dedicated 32-core AMD EPYC virtual machine, with 125 GiB and Python 3.11.7.
The two commits alternated, three runs each, with no warm-up, in the order of the tables.

```sh
make install
export PATH="$PWD/.venv/bin:$PATH"
ruvera trace --step 40000:40 --seed 9501 --output trace.csv
ruvera simulate --servers 8 --trace trace.csv --close-s 60 --grace-s 15 --output run
python -m benchmarks.history_windows run 0:inf 10:36
```

All runs replay the same 26,927 devices, so the ranges show the noise between runs, not between seeds.
Times are in seconds. CPU, frames and KB are for one ballot over the whole run, and MB is the largest
server's peak memory. "Window" is the casts from 10 to 36 s. "No receipt" counts connected honest devices.
"Host wait" is how long the virtual CPUs waited for their host.

All twelve runs exited with 0 and P1 to P8 held, so **every count was exact**.

## Against 0.3.0

| Run | Window: p50; p99 | Whole run: p50; p99; p99.9; max | Server CPU, ms | Device CPU, ms | Frames | KB | MB | No receipt | Host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 1.100; 2.073 | 1.107; 2.190; 23.3; 23.5 | 7.93 | 14.33 | 11.8 | 22.1 | 200 | 0 | 1.1 |
| 0.4.0 | 0.936; 1.947 | 0.941; 1.981; 2.93; 24.2 | 7.37 | 12.88 | 12.1 | 17.1 | 326 | 0 | 1.0 |
| 0.3.0 | 1.047; 2.098 | 1.047; 2.217; 19.2; 23.3 | 7.16 | 12.84 | 11.7 | 22.1 | 199 | 0 | 0.7 |
| 0.4.0 | 1.002; 1.962 | 0.989; 2.029; 2.91; 24.2 | 8.05 | 13.88 | 12.2 | 17.1 | 326 | 0 | 3.4 |
| 0.3.0 | 1.086; 2.100 | 1.098; 2.219; 23.4; 23.9 | 7.54 | 13.21 | 11.8 | 22.2 | 200 | 0 | 0.7 |
| 0.4.0 | 0.945; 1.941 | 0.947; 1.979; 2.93; 24.2 | 7.58 | 13.13 | 12.1 | 17.1 | 329 | 0 | 1.3 |

The ratios of medians are 0.87 for the window's p50, 0.93 for its p99, 0.13 for the whole run's p99.9 and
0.77 for bytes. In each case the two commits' ranges do not overlap. Server CPU (1.01) and device CPU
(0.99) did not change measurably.

Three results are worse. **Server memory is 1.63 times that of 0.3.0**; we did not isolate the cause.
A ballot takes 12.1 to 12.2 frames, against 11.7 to 11.8. The slowest voter waits 24.2 s, against
23.3 to 23.9 s.

## Against the baseline

The baseline has no `--grace-s` and no `reading_s` column. It ran without that option, on the 0.4.0 trace
reduced by `cut -d, -f1-8`, and 0.4.0's `history_windows` read its output. Its devices therefore connect
when they cast, while those of 0.4.0 connect earlier: the gain includes that of open connections.

| Run | Window: p50; p99 | Whole run: p50; p99; max | Server CPU, ms | Device CPU, ms | Frames | KB | MB | No receipt | Host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 18.4; 300 | 16.1; 48.8; 68.8 | 27.82 | 39.65 | 10.5 | 28.7 | 210 | 3,224 | 3.5 |
| 0.4.0 | 0.947; 1.927 | 0.951; 1.965; 24.2 | 7.73 | 13.63 | 12.1 | 17.1 | 324 | 0 | 1.0 |
| baseline | 27.0; 300 | 22.1; 86.0; 103 | 39.49 | 69.39 | 12.4 | 29.3 | 207 | 8,605 | 110 |
| 0.4.0 | 0.956; 1.927 | 0.958; 1.960; 24.2 | 7.94 | 13.73 | 12.1 | 17.1 | 324 | 0 | 0.6 |
| baseline | 19.2; 300 | 16.9; 55.0; 70.5 | 27.66 | 41.65 | 10.7 | 28.8 | 228 | 4,088 | 11 |
| 0.4.0 | 0.957; 1.926 | 0.954; 1.991; 24.1 | 7.78 | 13.70 | 12.1 | 17.1 | 323 | 0 | 0.8 |

The baseline is overloaded: its busiest server used 94 to 98% of a core. Its whole-run percentiles are its
own, which count a refusal as an answer. The window counts a missing receipt as 300 s, and by that
definition its whole-run p99 is also 300 s in every run. Its second run met a contended host.

The ratios of medians are 0.056 for the whole run's p50, 0.036 for its p99, 0.28 for server CPU and 0.33
for device CPU.

The higher memory was a [reference cycle](../decisions/surge-at-the-leader.md#a-leak-that-only-the-whole-roll-showed), since removed.

## Repeated at 4917995

The method is the same, with seed 9502 and its 26,907 devices. All twelve runs exited with 0 and P1 to P8 held, so **every
count was exact**. The first six rows are one comparison, and the last six the other.

| Run | Window: p50; p99; p99.9 | Whole run: p50; p99; max | Server CPU, ms | Device CPU, ms | Frames | KB | MB | No receipt | Host wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 1.046; 2.256; 2.92 | 1.053; 2.325; 29.3 | 8.10 | 14.42 | 11.8 | 22.1 | 198 | 0 | 7.2 |
| 4917995 | 0.875; 1.686; 6.15 | 0.882; 1.794; 28.5 | 7.53 | 12.73 | 12.0 | 17.2 | 203 | 0 | 1.0 |
| 0.3.0 | 1.044; 2.107; 2.76 | 1.033; 2.157; 23.3 | 7.44 | 12.88 | 11.7 | 22.1 | 195 | 0 | 0.5 |
| 4917995 | 0.932; 1.843; 5.69 | 0.927; 1.866; 28.6 | 8.10 | 13.35 | 12.1 | 17.2 | 204 | 0 | 0.7 |
| 0.3.0 | 1.043; 2.267; 2.91 | 1.031; 2.251; 23.6 | 7.11 | 12.52 | 11.8 | 22.1 | 199 | 0 | 0.5 |
| 4917995 | 0.886; 1.700; 5.50 | 0.890; 1.805; 28.5 | 7.62 | 12.62 | 12.0 | 17.2 | 202 | 0 | 11 |
| baseline | 17.6; 300; 300 | 13.9; 44.6; 59.2 | 24.20 | 35.13 | 10.1 | 28.6 | 214 | 1,929 | 3.1 |
| 4917995 | 0.919; 1.719; 6.36 | 0.929; 1.866; 28.4 | 8.31 | 13.80 | 12.0 | 17.2 | 204 | 0 | 1.1 |
| baseline | 5.66; 21.2; 27.3 | 4.99; 20.6; 28.2 | 14.57 | 22.95 | 8.6 | 28.4 | 177 | 0 | 0.3 |
| 4917995 | 0.897; 1.717; 5.62 | 0.899; 1.825; 24.5 | 7.69 | 12.73 | 12.0 | 17.2 | 203 | 0 | 0.4 |
| baseline | 18.6; 300; 300 | 13.7; 50.1; 74.2 | 27.41 | 38.30 | 10.6 | 28.7 | 247 | 3,538 | 4.8 |
| 4917995 | 0.945; 1.755; 5.93 | 0.945; 1.884; 28.5 | 8.62 | 14.43 | 12.0 | 17.2 | 205 | 0 | 2.4 |

Against 0.3.0, the ratios of medians are 0.85 for the window's p50, 0.75 for its p99 and 0.78 for bytes, with ranges that do not
overlap. Server CPU (1.02) and device CPU (0.99) are within the noise. Memory is now 1.03 times that of 0.3.0.

**The window's p99.9 is 1.95 times that of 0.3.0.** The likely cause is that [slow devices](../decisions/slow-devices.md) now wait up to 5 s for a
shared roster from a response time of 1 s: 27 devices of the trace, or 0.1%, have such a round trip. We did not isolate it. Over the
whole run, p99.9 is 7.1 to 7.5 s against 17.6 to 23.5 s. The slowest voter waits 28.5 s in five of six runs, against 23.3 to 29.3 s.

Against the baseline, the ratios of medians are 0.068 for the whole run's p50, 0.042 for its p99, 0.34 for server CPU and 0.39 for
device CPU. The baseline's second run served every voter. Against that run, the ratio for p99 is 0.091.

### Slow traffic and the page

These runs are also at 4917995. In virtual time, with the traces of the [four rules](../decisions/four-lobby-rules.md), p99 for seeds 1 / 2 / 3 is
3.13 / **3.22** / **3.31** s at 1,400 a minute (target 3.2), and 14.6 / 13.4 / 13.4 s at 200. Every count was exact.

| `lobby_sweep` pattern | Runs that strand a voter | p50; p99; max, s |
| --- | --- | --- |
| `poisson-1400` | 0 of 121 | 2.4; 7.7; 8.3 |
| `poisson-200` | 0 of 121 | 9.3; 56; 68 |
| `poisson-20` | 0 of 121 | 85; 261; 262 |
| `poisson-12` | 0 of 121 | 134; 261; 262 |
| `poisson-6` | 7 of 121 | 197; 262; 262 |
| `bursty-200` | 0 of 121 | 10; 94; 145 |
| `bursty-60` | 0 of 121 | 31; 261; 262 |
| `bursty-20` | 1 of 121, and 1 of 600 with further seeds | 92; 261; 262 |
| `poisson-200-vanishing` | 0 of 121 | 9.3; 55; 61 |
| `poisson-20-vanishing` | **2 of 121**, and **6 of 600** with further seeds | 84; 261; 272 |
| `burst` | 0 of 121 | 1.8; 7.9; 10.1 |

Vanishing voters at 20 a minute miss the target of under 1%. Seeds 57, 112, 177 and 337 strand nine voters, seed 174 three
and seed 186 four.

In Chromium at a round trip of 480 ms, on a shared machine, seven ballots appeared after 3.13 to 3.20 s (target 3.5). They were
saved 1.13 to 1.43 s after the click (target 1.8).
