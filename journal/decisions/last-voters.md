# The last voters: a longer hold, and the reserve's leaks

## Bursty traffic

The [five lines](five-line-lobby.md) stranded someone in 2 of 60 runs of bursty traffic at 20 a minute. That is no floor: an
offline optimum with waits of 270 s lost nobody in any of 5,000 modelled runs. In 81 of 82 losses, line 4 seated
everyone during a pause, and fewer than ten voters followed.

The model has lines 1, 2, 4 and 5, and the sweep's streams of 40 to 80 casts. `w` is the longest wait. Each row has 5,000 runs.

| Hold, at least 5 s | Bursty at 20 | At 60 | At 200 | p99 of Poisson at 200, s |
| --- | --- | --- | --- | --- |
| `2w` (before) | 1.64% | 0.62% | 0.06% | 31 |
| `3w` | 0.60% | 0.16% | 0% | 43 |
| `4w` | 0.32% | 0.06% | 0% | 55 |
| `4(w - 1.5)` | 0.58% | 0.26% | 0.06% | 49 |
| `2w`, or `w * w / 3` | 0.68% | 0.38% | 0.06% | 59 |
| `2w`, or six times the longest gap | 0.70% | 0.38% | 0.06% | 31 |
| `2w`, or `3w` if `w` is over 5 s | 0.76% | 0.34% | 0.06% | 43 |
| **`2w`, or `4w` if `w` is over 5 s** | 0.50% | 0.26% | 0.06% | 55 |

A plain `3w` or `4w` would hold a burst of 3 s for 9 or 12 s, and so miss its target of 11 s. The rule by gaps costs the least, but has
less margin and needs a second measurement. The factor does not change Poisson traffic at 6 a minute (4.2%), where line 5 decides.

**The last voters pay.** When traffic stops they wait twice as long, which is why p99 rises in these short streams.

The production servers stranded the same numbers of voters in the same seeds as the model, which gives 0.42% for 10,000 other seeds.

| Traffic, casts a minute | Runs that strand a voter | p50 / p99, s |
| --- | --- | --- |
| Bursty, 20; the earlier seeds | 1 of 60 | 77 / 261 |
| Bursty, 20; seeds from 1,000 | 2 of 200 | 93 to 95 / 261 |
| Bursty, 60 | 0 of 60 | 33 / 255 |
| Bursty, 200 | 0 of 60 | 10 / 87 |
| 20, with 3% vanishing | 0 of 40 | 83 / 261 |
| 200, with 3% vanishing | 0 of 40 | 9.5 / 56 |
| Each burst of 10 to 130 | 0 of 121 | 1.8 / 7.9, longest 10.1 |

## Leaks of the reserve

| Seen in | Cause | Change |
| --- | --- | --- |
| `leader-faults`, 1 of 96 seeds | As the root moved, its successor seated 60 of the companions that 11 exposed voters needed. | The reserve no longer depends on being the root, or on knowing the hold. |
| Seed 8184 | Rosters of 20 took 17 companions for 3 exposed voters. | While exposed voters are left over, a roster takes no surplus. |
| A review | One stated wait of 262 s triggered line 5 before the close. | There it needs a measured wait, or ten statements. |
| 200 machines, after the [claims](ticket-claims.md): 27 uncounted | Inferred, since the reports show no exposure. Either the root seated its companions once the stalled clusters had ended, and a later one failed; or the 27 had missed two rosters. | The count of stalled voters does not fall for 60 s after a server fault, and unreliable voters get companions too. |

After these changes, none of 500 seeds of `leader-faults` lost a voter.

## The attack seeds

Of 239 [attack seeds](stronger-adversary.md), 13 left 288 voters uncounted although ten or more seemed unexposed. We read the root's state and the
ledger around each close, and named the main cause.

| Seeds | Cause |
| --- | --- |
| 51, 56, 105, 137, 198, 247 | A malicious server was the root for most of the grace. Its turn is 30 s, like these seeds' grace. |
| 28, 208, 221, 223 | A cluster kept the last voters for 20 s or more, under a malicious coordinator or leader, or across a recovery. |
| 45, 179 | Faults extended the hold and failed a cluster. The rest seem to have been exposed by the ledger's count, which the check did not read. |
| 182 | The check. A recovery dropped 59 receipts. |

We ran the 13 again with the default grace of 300 s, on later code, so their events differ. Eleven no longer had such a loss. Seed 182 was unchanged,
and seed 221 was left with nine unexposed voters and two whom the ledger had exposed. We changed nothing: a short grace cannot outlast a
malicious server, which the threat model now says.
