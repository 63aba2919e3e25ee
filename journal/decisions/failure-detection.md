# Fast failure detection against false suspicions

## Problem

The leader dropped a server after 1.5 s without an acknowledgement, and nothing of a lost region's
clusters moved before that. It was the longest single wait of a cast that met the loss. A false
suspicion has a price too: takeovers, a second cluster for some members, and a lobby's lost tickets.

## Options

| | Commit | Rule |
| --- | --- | --- |
| Slow | `25203ff` | 1.5 s for each server. |
| Fast for each server | `5db7d9f` | 0.6 s for each server, with direct heartbeats after 0.3 s. This is the design's proposal. |
| Regions | `d01b918` | 1.5 s for each server. The leader also pings two servers of each other region every 0.1 s, and eight once a reply is overdue. It evicts a region that is silent for three ticks while a quorum elsewhere answers. The timeout grows to three times the longest recent wait. |

The method is that of [region loss](region-loss.md): 40 servers in virtual time. The first two options
were selected by patching the constants.

| The busiest region is killed, seeds 1 / 2 / 3 | Eviction after | p99 of the 3 s before, s |
| --- | --- | --- |
| Slow | 1.5 s | 3.94 / 3.91 / 3.85 |
| Fast for each server | 0.6 s | 3.01 / 3.20 / 2.90 |
| Regions | 0.3 s | 2.67 / 2.96 / 2.57 |

False suspicions were counted over 34 s at 10,000 ballots a minute, with no failure. A lost message
arrives after TCP's timeout and holds back its link. Overload is modelled as a stall of every server
about once a second, of exponential length. Cells are seeds 1 / 2.

| Disturbance | Fast: evictions | Takeovers | p99, s | Regions: evictions | Takeovers | p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1% loss | 0 / 1 | 0 / 0 | 2.38 / 4.36 | 0 / 0 | 0 / 0 | 2.38 / 2.73 |
| Up to 100 ms of jitter | 0 / 0 | 0 / 0 | 3.16 / 3.22 | 0 / 0 | 0 / 0 | 3.22 / 3.48 |
| Stalls of 100 ms | 5 / 5 | 0 / 1 | 2.64 / 3.77 | 0 / 0 | 0 / 0 | 2.67 / 2.68 |
| Loss, jitter, stalls of 150 ms | 61 / 84 | 18 / 19 | 7.19 / 6.56 | 1 / 1 | 0 / 8 | 5.67 / 5.90 |

No region was evicted in any of these runs, and nobody was exposed. The last cell's takeovers are
from a run in which the leader was replaced.
With 8 servers, 1% loss and stalls of 100 ms, one seed gave 2 evictions with the fast option and none
with regions.

## Choice

Regions: they are noticed sooner, and no working server was suspected that the slow rule would have kept.

- A single dead server still costs 1.5 s. Of 200 it coordinates 0.5% of the clusters, but it may be a
  region's lobby.
- The leader sends and receives 60 more small messages a second while clusters are open.
- The fast option's p50 was 0.03 to 0.09 s lower under loss or stalls alone. Its earlier direct heartbeats
  are the likely cause. We did not try them alone, since passive servers are silent for 0.25 s by design.

## Faults that end at once

A region that is silent for 0.45 s is now replaced, and then returns. Pauses of 0.45 and 0.8 s and cuts
of 0.45, 0.6 and 1 s, three seeds each, exposed nobody. They did show these waits, most of them
3 s for a ticket's refresh:

| Cause | Fix | p99 of the casts after the fault, s |
| --- | --- | --- |
| The returning lobby discards its stale tickets, and no gateway knew. | It tells them, `b81138d`. | Pause of 0.45 s: 4.39 / 4.40 / 5.13 became 2.50 / 2.47 / 1.99. |
| The lobby kept a seat in a dissolved roster that had never opened. | `fc374ba`, with the next row. | Cut of 0.45 s, seed 1: 5.12 became 2.53. |
| Four dissolves suspended the returning lobby's server, so the ledger rejected its next roster. Seed 1 met this after the fix above, with 9.87 s. | Gateways adopt such a roster early. | |
| A ticket is lost in the cut itself. TCP would deliver it; the simulated cut does not. | None. | |

After a pause, a server reads old commits before the round that says it was replaced. Those commits
would have let it send a stale roster, so they no longer count as contact (`4436445`). We found this by
reading, not in a run.
