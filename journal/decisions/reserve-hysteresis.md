# Hysteresis for the reserve, and fallbacks in a surge

**Deleted in 0.7.0**, with its benchmark, since the [reserve is constant](constant-reserve.md).

## Problem

On 200 machines, 0.3% of the casts at 40,000 a minute got no roster and waited 7 to 16 s for a set. With the reference ballot at 20,000 a minute it was 1.1%, which made the p99 4.9 s.
In the first minute of run A, 129 casts deposited without a roster, and only 24 of them had a round trip of 1 s or more. The others came in groups of about ten, 4 to 10 s apart, and so did the receipts.

## Causes

| Suspect | Finding |
| --- | --- |
| The reserve's size oscillates | **The cause.** It follows the reserved voters in steps of ten. Each decrease opened a set, and each increase made the root request ten deposits. |
| The last minute | **A second cause in short runs.** It replaces deposits that are 15 s old. A reserve of 50 then costs 3.3 casts a second, or 1% of 20,000 a minute (computed). Unchanged, since the five-minute answer needs it. |
| Fallbacks of vanished devices | No. A fallback causes no request before it is 150 s old, and any set takes up to 500. |
| Several lobbies | No. Only the root requests. A gateway does so only for a cast that has not dealt after 2 s. |

## Options

The ledger fixes how many deposits wait. By Little's law, their rate times their wait is then constant: **no policy lowers both.**

| Option | Result |
| --- | --- |
| A turnover age of 30 s (runs D and E) | Reverted. It adds requests. |
| A minimum interval between sets | Not built. Each set would still empty the reserve down to a trough, and slow devices would exceed their 50 extra deposits. |
| **No set while the size is below its maximum of the last 30 s** | Chosen. It changes no rule of the ledger, and nothing while the size is constant, as in light traffic. |

`python -m benchmarks.reserve_hysteresis --rate 9000 --step-size 100 --duration-s 60`: eight servers in virtual time, with the step of 500 voters scaled to 100. Every count was exact.

| Window, s | Seed | Sets | Casts without a roster | Their median wait, s | All casts: p90 / p99 / p99.9, s |
| --- | --- | --- | --- | --- | --- |
| 0 | 1 | 20 | 172 of 7,491 | 6.8 | 1.66 / 7.9 / 63 |
| 0 | 2 | 16 | 151 of 7,122 | 8.6 | 1.67 / 9.7 / 63 |
| **30** | 1 | 0 | 28 of 7,489 | 50 | 1.63 / **2.2** / 62 |
| **30** | 2 | 1 | 10 of 7,122 | 109 | 1.60 / **2.1** / 83 |

The last reserve waits for the grace, which sets the p99.9 of all four runs.

**The cost.** Those who still deposit, slow devices and fallbacks included, wait up to about 150 s for a receipt, as in light traffic. Their proof comes as early as before.
Wherever they exceed 0.1% of the casts, the p99.9 gets worse. This reverses the choice in [reserve-turnover.md](reserve-turnover.md), which had weighed only the p99.9.
[A later rule](reserve-turnover.md#three-rules-by-the-traffic) shortens that wait in heavy traffic.

## Fallbacks in a surge

In a surge on 200 machines, half of all devices built a fallback after 2 s although their cluster was about to commit. Once a cluster has sent a frame after its roster, the gateway now
requests the deposit 6 s after the cast, if the ledger opens clusters for 80,000 voters a minute over both 4 s and 30 s. The last 6 s before the close and the grace are exempt.

`Placement.is_surging` was rejected as the condition: one region reaches it at 29,000 a minute, and it persists while the servers are busy. The window of 4 s alone was rejected too,
since the backlog of a short outage at the planned peak exceeds it. The gain is not measured; only tests with a lowered threshold have run this rule.
