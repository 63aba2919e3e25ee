# The lobby's remaining targets

## Vanishing voters

With 3% vanishing voters at 20 casts a minute, 6 of 600 runs stranded someone. All six had one cause. After the traffic stopped,
the [longer hold](../decisions/last-voters.md) outlasted the oldest cast, and line 5 split 20 or 21 voters. A half of ten then lost one member.

Each cell is the share of 3,000 modelled runs that strand a voter. The model overstates the loss, since none of its vanishing
voters deals.

| Variant | Vanishing, 20 a minute | Vanishing, 12 | Poisson, 6 | 30 members | Bursty, 20 | Bursty, 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 4.07% | 4.17% | 4.43% | 0% | 0.37% | 21.4% |
| Split from 22 voters | 1.30% | 1.37% | 7.73% | 0.30% | 0.37% | |
| Split from 24 | 0.83% | 0.87% | 11.6% | 3.87% | 0.37% | |
| Line 5 at 250 s | 4.13% | 4.23% | 5.93% | 0% | 0.37% | |
| A hold of at most 180 s | 0.33% | 3.00% | 4.43% | 0% | 0.37% | 23.5% |
| **At most 150 s** | 0% | 1.13% | 4.43% | 0% | 0.37% | 24.9% |
| At most 120 s | 0% | 0.23% | 4.43% | 0% | 0.43% | 27.3% |

Our first guess was to split later, but traffic that continues needs the split. The limit costs a little in bursty traffic at 6 a
minute, where a pause can outlast it. A hold for the close can still end in two halves of ten.

On the production servers, none of 300 new seeds from 5,000 stranded anyone. The longest wait of 121 bursts stayed at 10.1 s.

## 1,400 casts a minute: still missed

The model's p99 of 2.8 s is for Poisson traffic. On the benchmark's traces, whose rate changes every second, the same model gives
3.09 / 3.12 / 3.29 s. So the gap is in the rule: in a lull, 32 voters take up to 2.6 s to arrive.

| Variant | p99 for seeds 1 to 4, s |
| --- | --- |
| **Rosters of 20** | 3.13 / 3.22 / 3.31 / 3.47 |
| The short deal timeout in light traffic too | 3.11 / 3.22 / 3.27 / 3.44 |
| Rosters of 18 after a wait of 2 s | 3.08 / 3.17 / 3.37 / 3.43 |
| Rosters of 16 after 1.5 s | 2.89 / 3.07 / 3.18 / 3.31 |

The last row meets 3.2 s on the three usual seeds, but not on a new one. It also puts every ballot of slower traffic into a sum
of 16, where the design promises about 20. We reverted it: see the commit "Seat 16 voters when a full roster takes over 1.5 s".

## An overstated wait

Line 5 distrusted a single stated wait only near the close, and now does so always. It accepts the measured wait plus 20 s for a
reconnection, or plus a recent outage. A new process cannot know that outage's length, and so accepts any statement for about five
minutes. An honest device that was alone offline for longer may have to vote again, which is better than stranding nine.

## The last minute after a fault

We replayed `--step 40000:30 --slow-share 0.003 --seed 1` on 8 servers, with a region killed at 3 s and `--close-s 30`. The kill
stalled no cluster. One cluster of slow devices counted as stalled 11 s later, and since the count could not fall for a minute
after a fault, the reserve stayed at 80. Now only a cluster that stalls within 10 s of the fault keeps counting.

| Casts from 10 to 27 s | Over 1.9 s | p50 / p99 / p99.9, s |
| --- | --- | --- |
| No fault | 1.6% | 1.00 / 2.16 / 13.2 |
| Before | 1.7% | 1.09 / 2.05 / 13.5 |
| The same voters stay in the reserve, and the others pass them | 5.7% | 1.01 / 3.67 / 38.8 |

The fix has a scenario test, but its replay did not finish.
This does not reproduce the fifth of all casts that were slow on 200 machines, and we did not repeat that run.
