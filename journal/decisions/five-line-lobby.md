# One lobby rule in five lines

## Problem

The [four rules](four-lobby-rules.md) guessed whether traffic was a burst or steady, and each wrong guess
stranded voters: about 40% of the stops of traffic at 20 to 200 a minute left 1 to 9 voters without a
cluster. We had tested single stop times, and those passed. A 30-member vote lost somebody in every run.

The replacement keeps a reserve of 12 in all traffic, and one variable that says when to seat it. The
modes, the three roster sizes, the closing reserve's growth and the filter for three liars are gone.
The lobby's package did not shrink: the rule has under 100 lines, but clusters, faults and silent devices
still need watching.

## Sweep

`benchmarks/lobby_sweep.py` runs the production servers and client in virtual time, on five servers.
A stream stops after 40 to 80 casts, so the last hold weighs more in its waits than in the model's,
which has 200 to 400 casts and 1,000 runs.

| Traffic, casts a minute | Runs that strand a voter | p50 / p99, s | Model: runs that strand | Model: p50 / p99, s |
| --- | --- | --- | --- | --- |
| Poisson, 6 | 1 of 30 | 200 / 261 | 4.9% | 194 / 261 |
| Poisson, 12 | 0 of 30 | 135 / 261 | 0% | 107 / 199 |
| Poisson, 20 | 0 of 30 | 86 / 258 | 0% | 65 / 120 |
| Poisson, 60 | 0 of 30 | 30 / 104 | | |
| Poisson, 200 | 0 of 30 | 8.7 / 29 | | |
| Poisson, 1,400 | 0 of 15 | 2.3 / 7.6 | | |
| Bursty, 20 | 2 of 60 | 73 / 261 | 0% | 55 / 194 |
| Bursty, 60 | 0 of 60 | 27 / 176 | 0% | 19 / 66 |
| Bursty, 200 | 0 of 60 | 11 / 59 | 0% | 6.2 / 22 |
| 20, with 3% vanishing | 0 of 60 | 84 / 256 | | |
| 200, with 3% vanishing | 0 of 60 | 9.1 / 30 | | |
| Each burst of 10 to 130 | 0 of 121 | 1.8 / 7.9, longest 10.0 | | |
| Four bursts | 0 of 15 | 2.0 / 7.7, longest 8.3 | | |
| Outage of 20 to 255 s | 0 of 30 | 21 / 24, from its end | | |
| 30 members in 300 s | 0 of 15 | 198 / 261 | 0% | 196 / 261 |

Bursty traffic at 20 a minute misses the target of 1%. We gave the model the sweep's short streams, and
it lost the same numbers of voters in the same three seeds. Over 1,000 of them it strands someone in
1.5% of the runs at 20 a minute and in 0.5% at 60 (bursty), and in 4.5% at 6 (Poisson). In both bursty
seeds, groups came close together, and then a pause outlasted the hold. The sweep ran before the changes
for adopted clusters and for the region that supplies the root.

## Latency

Virtual time, 8 servers, the traces of the [four rules](four-lobby-rules.md), p99 in seconds for seeds
1 / 2 / 3. All rows have the two-phase commit.

| | 40,000 a minute | 1,400 a minute |
| --- | --- | --- |
| Four rules | 1.93 / 1.95 / 1.86 | 3.17 / 3.30 / 3.33 |
| Five lines | 1.96 / 1.91 / 1.86 | 3.18 / 3.30 / 3.36 |
| Plus a coordinator in most members' region | 1.95 / 1.90 (with later changes) | 3.12 / 3.22 / 3.31 |

The reserve grew from 10 to 12, which sending tickets straight to the root pays for. Two of three seeds
miss 3.2 s, as they did before. At 200 a minute p99 is 14.6 / 13.4 / 13.4 s, and p50 7.4 s. Release 0.3.0
had 9.4 / 10.4 / 10.3 s and 4.2 s, by giving up its reserve after 5 s, which is what stranded voters.

## Departures from the design

- **Waits in the grace count.** The design holds only 5 s after a ticket in the grace. We added casts
  that spread over 70 s of the grace to the model, as when voters obey "vote again". With 30 voters
  54.5% of 1,000 runs stranded someone, and with 70 voters 5.8%. Doubling the waits since `closes_at`
  made both 0%, and did not change traffic that ends at the close.
- **The longest wait is taken at the new voter's cast**, not at its arrival. Members who came back from
  an aborted cluster 30 s into the grace otherwise raised the hold by a minute. We first tried this
  to speed up bursts with slow devices, where it gained nothing.
- **Line 5 pauses after an outage.** All casts are then old, and it would seat the first ten to return.
- **A server that keeps failing is one fault.** One with 1 s fsyncs left the live servers every 8 s and
  held the reserve for 33 s. Our first version exempted the root too, and stranded two voters when
  the root crashed every 6 s.
- **Other lobbies keep a reserve for one tick in light traffic.** A lobby that seats 20 of 25 leaves the
  root five, unless the root has a share of heavy traffic.

## Failures

- We first measured waits from a ticket's latest arrival. A waiting device changes its gateway, which
  cut a hold of 250 s to 70 s.
- A refresh can reach a new root before the previous root's handover, and then looks new: one burst took
  over 12 s. We first dated tickets by their gateway's statement. Then tickets that a malicious root had
  dropped would raise no hold at all, so a new root now waits 0.5 s instead.
- We deleted the 5 s for which an aborted cluster's members still count as stalled. The companions
  were seated in the 0.2 s before those members returned.

## The flaky leader faults

`leader-faults` replayed in virtual time lost 9 or 10 voters in 2 of 18 seeds under the four rules, and
in 1 of 18 under the five lines. In the latter, a partition let a roster reach only ten members. They
could neither finish nor dissolve, and were exposed 20 s later. The lobby took their adopted cluster for
an invented one, and had seated the companions by then.

An adopted cluster now counts as stalled if a server failed around that time, which a voter cannot
invent. That left 1 of 52 seeds, with one voter: the last rosters packed five exposed voters with exactly
20 companions, one of whom vanished. They now share the surplus. After that, none of 42 seeds on six
servers and none of 14 on five lost a voter. The real-process test passed three of three runs, which
is too few to show anything.

## Costs that we accepted

- After a fault, the last voters wait 20 s instead of 5 s or less. Several tests had timeouts that
  assumed the shorter hold. They now run with and without it, or bound the failover directly.
- A few voters who have waited long delay a following group of under 32 by twice that wait.
- A dealer of invalid shares can dissolve the reserve twice, since its first backoff ends within the hold.
- One voter who overstates its wait can have ten voters seated early. It cannot get a smaller roster.

## The limit for slow devices

We repeated the comparison of [rosters by speed](rosters-by-speed.md) under this rule, at 40,000 a minute
on 8 servers. "Slow" devices have a round trip of at least 1 s. Times are in seconds, for seeds 1 / 2.

| Traffic | Limit | p99 | p99.9 | Slow devices' p50 |
| --- | --- | --- | --- | --- |
| Standard | 1.5 (kept) | 1.95 / 1.90 | 2.7 / 2.9 | 2.7 / 3.1 |
| | 1.0 | 1.91 / 1.83 | 7.8 / 7.3 | 8.4 / 7.5 |
| | 0.7 | 1.75 / 1.68 | 8.2 / 9.7 | 8.2 / 9.2 |
| 0.3% slow (seed 1) | 1.5 (kept) | 2.34 | 13.7 | 11.5 |
| | 1.0 | 2.13 | 14.2 | 12.1 |
| | 0.7 | 1.80 | 14.3 | 12.6 |

A limit of 0.7 s takes 0.2 to 0.5 s off p99, but triples p99.9 and the slower devices' wait in standard
traffic. That only moves the wait onto the last percent, so 1.5 s stays. The loser is the commit "Let
devices share rosters from a response time of 0.7 s". Up to 5 s of their wait is the batching delay, and
we did not try a shorter one.
