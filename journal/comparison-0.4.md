# Eight servers: 0.4.0 against 0.3.0 and the baseline

"0.4.0" is commit c796e46, "0.3.0" is d4c5509 and "baseline" is 9ac84a4. Later commits were not measured
here; they include f1b4d87, which changes the ledger's rounds under load.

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

The higher memory was a [reference cycle](surge-at-the-leader.md#a-leak-that-only-the-whole-roll-showed), since removed.
