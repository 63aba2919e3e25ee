# Four lobby rules

## Problem

`RemainderHold` combined nine holds and four cut-offs to guess who might still arrive. It still lost
voters at the close, and bursts of 40 or 65 left 15 to 19 voters waiting for 61 s. With a grace, the
lobby only has to avoid leaving fewer than ten behind.

Figures are from [virtual time](../measurements/virtual-latency.md), which excludes CPU time: 8 servers, open
connections, 3% dropouts, measured once traffic is steady. Every count was exact.

| Ballots a minute | p50, s | p99, s | Target p99 |
| --- | --- | --- | --- |
| 40,000 | 0.98 / 0.97 / 0.96 | 1.91 / 1.89 / 1.78 | 1.9 |
| 1,400 | 1.47 / 1.49 / 1.41 | 2.65 / 2.79 / 2.78 | 3 |
| 200 | 3.49 / 3.78 / 3.79 | 10.27 / 9.05 / 9.29 | 10 |

    ruvera trace --step 300:42 --step 40000:10 --step 2500:15 --seed 1 --output peak.csv
    python -m benchmarks.virtual_latency peak.csv --servers 8 --window-s 43 51.5

The other traces are `--step 1400:150` (window 40 to 140) and `--step 200:400` (50 to 380). The p50
target of 0.8 s at peak is missed: the slowest of 20 dealers takes 0.35 s, and the commit 0.28 s.

## Departures from the design

- **A reserve in bursts.** Forming a roster as soon as 20 wait strands the last 4 of 44. Only history
  tells a burst from the start of 200 a minute, so a reserve of 20 stays until clusters have opened
  for 30 s.
- **The root rotates.** We first fixed it on the lowest live server. An independent check then showed
  that one follower which only acknowledges the ledger left 633 of 690 voters uncounted. With a turn
  of 30 s, two seeds lost 0 and 33, the latter to exposure in that server's clusters. Skipping a root
  that fails its pings would not help against one that answers them.
- **The closing reserve starts earlier in slow traffic.** At six voters a minute, 21 voters would
  otherwise form a roster of 12 at 115 s and leave 9.
- **It includes companions.** With 11 exposed voters about to return, seating 20 of 44 newcomers alone
  lost 5 of the 11.
- **The quiet period is at most a quarter of the remaining grace.** Our first version used up to all
  of it. In a grace of 26 s, two dissolves then lost 9 voters.

## Options at 1,400 a minute (seed 1)

| | p50, s | p99, s |
| --- | --- | --- |
| A reserve of 10 in steady traffic (chosen) | 1.82 | 3.14 |
| Plus slow devices first | 1.89 | 3.10 |
| Without that reserve | 1.48 | 2.61 |
| Plus tickets sent straight to the root | 1.44 | 2.59 |
| Plus a coordinator in most members' region | 1.40 | 2.55 |

The last two gains are within the noise and were not kept. We first chose no reserve, and the first table
was measured without it. Then up to nine voters found no roster if steady traffic stopped over a minute
before the close. We thought that only a trace stops like that, until a [browser test](../bugs/flaky-tests.md)
did. Counting those voters is worth 0.5 s at low rates.

## Failures

- Rotation exposed three pieces of state that lived only in the root: measured waits, the ages of
  open clusters, and the number of dissolves in the grace. The first is now handed over, and every
  server derives the others from the ledger.
- Waiting 5 s after every dissolve broke the 10 s limit of two failover tests. The dissolve proof
  states the roster's size, so the root stops waiting once that many are there.
- Seating in order of arrival put a voter who had waited through an outage into the reserve, where it
  timed out. The order is now that of the casts. A liar gains only an earlier seat.
- Bursts every few seconds counted as steady traffic and stranded their last voters. A roster that
  fills four times as fast as the gap before it now brings back the burst's reserve for 10 s.
- The lobby did not shrink to the intended 650 lines together with the close.
