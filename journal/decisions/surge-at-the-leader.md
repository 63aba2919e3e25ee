# A surge at the leader

## Problem

With the two-phase commit, 200 machines collapsed in a step from 40,000 to 400,000 a minute. The ledger counted about
700 ballots a second, 90,000 casts were admitted, and eight leaders followed each other in 25 s. Virtual time had
shown none of this, since it has no CPU cost.

We logged each server's state and messages once a second. Followers were at 20 to 45% of a core. The leader, in the
busiest region, had no idle time: its process got 0.35 of the core, and its 4,500 packets a second took the rest.
A round took 1.3 s instead of 0.09 s.

## Causes

Each one adds load to a leader that is already slow. We changed them together, so their gains are not separated.

| Cause | Change |
| --- | --- |
| The leader served 700 open pages, and 30 to 70 handshakes or casts a second. | It refers open pages at once, and accepts five connections a second in a surge. |
| Late commits made every gateway probe the leader: 480 probes a second, and as many replies. | A server asks the leader only after two ticks without a reply from another region. That left 6 a second. |
| Gateways kept admitting casts, since they themselves were not congested. | A batch of 250 entries lowers their concurrency limit. |
| By reading: rounds over 0.5 s apart make every server look silent, and each then gets direct heartbeats. | The silence timeout grows with the round's duration. |
| By reading: each heartbeat ended the deferral of submissions. | It ends when all entries are committed. |

With all but the second change, the same step kept its leader, and counted about 4,500 ballots a second.

## Rounds were slow by design

Two delays of 0.3.0 grew with the batch, to save the leader messages: the batch interval, up to 0.18 s, and the
relay's wait for acknowledgements, up to 0.1 s. A ballot now waits for two commits of two rounds each, and a longer
round has a larger batch. Each variant ran once for 30 s at 250,000 a minute, with the leader in the busiest region.

| Batch interval, s | Wait for a certificate, s | Relay's wait, s | Casts in flight | Round, s | Server cores |
| --- | --- | --- | --- | --- | --- |
| 0.18 | 0.2 | 0.1 | 12,565 | 0.152 | 61.0 |
| 0.05 | 0.6 | 0.1 | 12,170 | 0.189 | 56.5 |
| 0.05 | 0.6 | 0.02 | 8,210 | 0.111 | 56.7 |
| 0.1 | 0.1 | 0.02 | 9,335 | 0.121 | 58.3 |

We took the third row, but kept the certificate wait of 0.2 s, because a longer one delays the recovery from a
failed relay. The growing batch interval is deleted. Run B of `docs/performance.md` then gave these p50 / p99:

| Ballots a minute | 0.3.0 | Before, s | After, s |
| --- | --- | --- | --- |
| 200,000 | 1.73 / 3.23 | 2.44 / 4.16 | 1.88 / 3.49 |
| 300,000 | 2.24 / 4.51 | 4.12 / 7.03 | 2.93 / 6.07 |
| 400,000 | 3.92 / 15.7 | 5.71 / 23.6 | 5.66 / 24.6 |

**A surge is still slower than in 0.3.0.** All counts were exact.

## Wrong guesses

- We first blamed false evictions of a region, and unendorsed rounds. The logs showed neither.
- We then blamed the eight copies of each batch for the endorsers. The leader sent only 2 MB a second; packets
  cost more than bytes.

## Uncounted voters

When the busiest region was killed at 400,000 a minute, 1,081 and 896 timely voters stayed uncounted in the two runs.
Nearly all heard `too_few_voters`. Traffic stopped 15 s after the kill, and the grace was 15 s. We suspected that they
were exposed, since a gateway that coordinates its own cluster dies with it, and that the root lobby got too few
unexposed companions for them. 0.3.0 lost nobody with the same trace. The main cause was another:
[tickets that were seated twice](ticket-claims.md).

## A leak that only the whole roll showed

At 300,000 a minute, gateways of the busiest region grew by 2 MB a second, to 795 MB, until the first full garbage
collection after 300 s. A session and its connection referred to each other, which kept 50 KB of TLS state for each
closed connection. On 8 servers the same cycle had raised 200 MB to 326 MB; without it, one run had 198 MB.
With the cycle broken, the same whole roll peaked at 318 MB, and its p99 fell from 7.66 to 6.08 s and p99.9 from 14.3 to
7.7 s. That run also had the signed `Hello` and another leader. Run B predates this fix.
