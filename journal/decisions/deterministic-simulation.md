# Deterministic simulation, and the bugs it found

## Problem

Takeover, rejoin and close have more interleavings than real processes can visit: a real fault
scenario takes a minute or more and does not repeat.

## Choices

| Question | Options | Choice and reason |
| --- | --- | --- |
| What drives a device? | A callback driver around `Device`; the real `VoterClient` | The real client, on a 75-line asyncio loop over virtual time. Bugs 2, 3, 8 and 9 depend on its connection time, backoff and timeouts. |
| Real cryptography? | Stubs; real | Real. A seed costs 2.2 to 2.6 CPU seconds for about 60 virtual seconds and 100 devices, so 10,000 seeds are 7 core-hours. |
| How does the election close? | A short fixed period; step all wall clocks | The step. The liveness phase has no known length, and idle virtual time costs CPU. |
| When do faults hit? | On any message of a random type; also on each step of a coordinator | Both. The second raised takeovers from 0.17 to 0.35 a seed; longer runs raised them to 0.47. |
| How is P1 checked? | Look for lost receipts at the end; read the disks at each commit | The disks. An early acknowledgement then shows without a well-timed power loss. |
| How many disks may be stale? | Any minority; fewer | `n//2 - n//4`, and at most 4. Arbitrary partitions are injected too, and a cold start may omit a quarter of the servers. Evidence has five copies, so five wipes at once can lose it: the count survives, but not the record of that cluster. |

## Planted bugs

One fixed scenario catches all seven (`test_planted_bugs.py`). Of the random seeds 0 to 49:

| Bug | Failing seeds |
| --- | --- |
| Commit by a minority | 50 (in 30, the product's own signature check raised first) |
| Acknowledgement before fsync | 27 |
| Voting before rejoin | 24 |
| No overlap check | 9 |
| A device confirms two sets | 9 |
| Receipt for a rejected entry | 4 |
| No freshness rule | 1 |

Honest servers rarely or never reach the last four rules, so `misbehaviors.py` provokes them.

## Bugs

Wrong guess: that random seeds would find the most. No seed broke a safety invariant. Most bugs came
from the named scenarios under other timings (`SCENARIO_SEED`), and from tracing the *passing* seeds
in which a cluster was aborted without a dissolve proof. Late bursts of fresh voters hide those.

| # | Found by | Cause | Fix |
| --- | --- | --- | --- |
| 1 | Seeds 38, 93, 193 | One gateway answered a final `closed` or `not_open` from its own clock and ledger. Asking a second server is not enough with two wrong clocks of five. | `majority_clock.py`: a refusal needs a majority of clocks. |
| 2 | 30 voters, lobby killed at the seal | Tickets return over 3 s, the lobby sealed after 1 s of silence: 27 seated, 3 stranded. | Hold the remainder after a fault. |
| 3 | 4 of 84 bursts, no fault | A device with a 500 ms round trip needs 2 s to connect. | 5 s of silence before a remainder seals. Only the last cluster of a burst pays. |
| 4 | Seeds 62, 80, 221, 457 and 8 more of 480 | The roster reached fewer members than the dissolve quorum: a 60 s stall, then exposure. | `roster_cache.py`: the successor fetches and resends the roster. A stalled cluster aborts after 8 to 15 s while others are committing. |
| 5 | Region partition, timings 8 and 9 | Both copies of the draft were in the lost region, and the members had released. | The certificate and the commit need a copy in another region. |
| 6 | Roster on one gateway | The lobby sealed in the same second in which an aborted cluster returned its members. | A 3 s hold after an abort. |
| 7 | Another model's code review | One voter could add ledger entries with invented cluster IDs on every gateway. | The leader adopts one cluster for a voter in 10 s. |
| 8 | Real processes | A voter admitted before close got `closed` after a failover. | Gateways admit for up to 8 s after close if a server has just failed. A late voter is then admitted too. |
| 9 | Real processes | In an outage, every waiting device reconnected every 3 to 6 s. | A busy gateway sends a nonzero retry delay, which clients double. |

Seed numbers refer to the code before each fix; a scenario test now pins each bug.

Failed or rejected fixes:

- Bug 4: sending the roster only after `ClusterOpened` commits adds a ledger round trip, and leaves
  every member reserved and without a roster if the coordinator fails in between. Not built. The
  first fix covered only reserved members, and left up to three voters exposed by one killed
  coordinator.
- Bug 2: the first hold was 7 s plus the time waited. It raised the time to the next receipt on real
  processes from 9.4 s to 10.1-35 s. Heartbeats at a third of the time waited, and overlapping the
  holds, gave 9.3 to 9.7 s.
- Bug 9: when all devices doubled their delay together, too few arrived to fill a cluster within
  10 s of the repair. One voter in ten is now exempt.

## What remains

- Aborts with exposure fell from 13 in 480 seeds to 12 in 800 longer ones. In all but one, fewer than
  `t` members had dealt. The roster copies are in memory only, and members may be seated elsewhere first.
- A voter who arrives after the last cluster of a burst has sealed waits for nine more.
