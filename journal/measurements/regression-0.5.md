# The regression of 0.5.0, by ablation

## Problem

On 200 processes, release 0.5.0 (f6776e8) needed 22% more server CPU than 0.4.0 (2123dab), and its p99 rose from 2.0 s to between 2.8 and 5.6 s.
An earlier ablation gave the further copies of evidence 4 to 5 of those 13 ms, and none of the p99. The other suspects came from reading the code.

## Method

Each variant is f6776e8 with one condition changed, and is unsafe, since each mechanism is a fix. All ran on one idle 32-core machine, three times in different orders.

```sh
ruvera trace --step 20000:20 --seed 81001 --return-delay-s 3 --output trace.csv
ruvera simulate --servers 200 --trace trace.csv --close-s 25 --grace-s 10 --output run
```

| Mechanism | How it was disabled |
| --- | --- |
| Every server verifies the rosters of the first 1,000 ballots | `is_early` is false in `needs_roster_proof` |
| A read barrier precedes a late receipt | `needs_branch_confirmation` returns false |
| The key directory records a commit every second | `CommitRecorder` writes only after the close |
| 98 servers copy all evidence | `is_archive` returns false |
| Two servers store each roster | `reserve_write` returns false |

Every count was exact, and each run had 6,521 receipts. The cores waited 44 to 351 s for their host in each group of three runs.

## Result

| Variant | Server CPU for a ballot, ms | Median, against 0.5.0 | p99, s | p50 of the fourth second's casts, s |
| --- | --- | --- | --- | --- |
| 0.5.0 | 78.9, 78.7, 79.5 | | 2.51, 3.26, 2.33 | 1.78, 2.01, 1.60 |
| No early roster proofs | 77.9, 75.0, 76.6 | 2.2 less | 2.98, 2.25, 2.43 | 1.46, 1.19, 1.26 |
| No barrier | 76.8, 79.4, 82.3 | Within the noise | 2.28, 2.19, 2.52 | 1.59, 1.50, 1.80 |
| No record in the key directory | 75.9, 77.3, 78.0 | 1.5 less | 2.31, 2.54, 2.33 | 1.69, 1.82, 1.67 |
| None of the five | 69.6, 67.9, 67.4 | 11.0 less | 2.18, 2.12, 2.17 | 1.13, 1.11, 1.14 |
| 0.4.0 | 60.3, 64.4, 64.1 | 14.7 less | 2.28, 2.09, 2.05 | 1.38, 1.12, 1.11 |

- **The five mechanisms explain three quarters of the CPU time, and the p99.** The copies and the stored rosters were not disabled alone here. By subtraction they cost 7 ms.
- **The roster proofs cause the slow opening.** Every variant that has them is slow in its fourth second. Removing them alone does not restore the whole run's p99.
- **Wrong guess.** We suspected the barrier, and had estimated 1 ms. These runs resolve no cost below about 3 ms for it.
- The p99 of 0.5.0 was lower than in the earlier comparison, whose trace was twice as long. We did not reproduce a p99 over 3.3 s.

## The remaining 4 ms

We timed each callback of 200 servers in virtual time, for the first 6 s at 20,000 a minute, without memoized checks. The three builds shared one core at the same time. The figures are means of three seeds.

| A mean server, ms a second | 0.4.0 | 0.5.0 | 0.5.0 without the five |
| --- | --- | --- | --- |
| Receiving and relaying rounds | 12.1 | 30.9 | 14.4 |
| Messages that copy evidence | 0.04 | 2.3 | 0.05 |
| Storing rosters | 0 | 0.3 | 0.01 |
| The timers of the replica, lobby, repair, gateway, clock and downtime | 2.4 | 3.5 | 3.6 |
| All callbacks | 32.1 | 54.7 | 36.1 |

So over half of the rest is in the handling of rounds, and a third in six timers, each with at most 0.3 ms a second. We did not trace these to single commits.

## In release 0.6.0

| Cause | State |
| --- | --- |
| Copies of evidence | Replaced by [erasure coding](../decisions/erasure-coding.md) |
| Early roster proofs; stored rosters | Deleted with the [lobby's reserve](../decisions/standing-lobby.md) |
| The barrier | Replaced by [witnesses](../decisions/loaded-rounds.md#fewer-messages) |
| The key directory's record | **Stays,** since it exposes a rolled-back data directory |
| Rounds and timers | [Cheaper](capacity-gains.md), with the added checks kept |
