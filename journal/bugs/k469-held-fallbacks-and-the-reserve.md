# K469: held fallbacks can exceed the reserve

The draw and the share below were deleted in 0.7.0, for a [constant reserve](../decisions/constant-reserve.md).

**Fixed.** A model's review found it, with honest servers.

**Cause.** A set takes at most 500 fallbacks, and needs ten exclusive deposits. The reserve grows with the fallbacks that the ledger has, but a congested gateway holds them in memory.
If they were recorded after the last cast, nobody was left to deposit exclusively.

Each row is one simulated run of five servers, with a reserve of 12, a grace of 30 s, and gateways that admit no cast.

| The members cast, and | Counted before | After |
| --- | --- | --- |
| stay, while the queue outlasts the grace | 500 of 520. All had the proof of a deposit. | 520 |
| leave after about 3 s without a proof. The queue is then served, with five later members. | 495 of 600, and the five | 600 and the five, with casts over 0.2 s and over 20 s |

## The fix

**The exclusive deposits wait where their fallbacks wait.** In a long queue, one cast in 20 deposits exclusively, which is 2.5 times the need. The gateway holds that deposit by the rules of a fallback,
until its cast is admitted. So the members who leave, move or outlast the grace have the same share of both kinds, and the ledger gets them together. A cast that moves is held again on its next gateway.

A queue is long if its casts and the departed ones, times the live servers, exceed a quarter of one set's fallbacks. The ledger's reserve covers those, so a burst costs nobody a peer cluster.

Members who leave after their deal can make no exclusive deposit. A congested gateway therefore holds the deposits of departed devices only up to its share of half a set, plus 50 for each exclusive one that it holds.
It records the others 10 s after their departure, while later casts can still fill the reserve.

**The cost.** 5% of the casts of a long queue get their receipts from a set. Recording one costs about as much as its seat would have.
A queue counts as long from about 16 casts on each of 8 gateways, so this [sets the p99](../decisions/starved-hosts.md#a-regions-loss-near-the-capacity) after a region's loss near the capacity.
A condition on the queue's drain time was rejected: a burst of 600 members who stall and leave was then uncounted again.

**What stays.** The share is drawn. With 501 held fallbacks, under the eight further exclusive deposits that they need are drawn with a probability of about 0.2%, and with 600 of 0.006% (computed, Poisson).
Over 500 members who dealt, and left within the last 10 s of all traffic, have only the reserve that their clusters' reservations had caused.

## Options

| Option | Assessment |
| --- | --- |
| Queued devices upgrade their fallbacks just before the last are recorded | It misses the members who have left. A cast that has moved has a fallback on its earlier gateway too, which races the upgrade. |
| One queued cast in 25 deposits exclusively | Sets spend those deposits before the fallbacks arrive. |
| **The same, and the gateway holds them among the fallbacks** | Chosen. It was first rejected, since a cast that moves had its exclusive deposit recorded at once. Holding it there too removes that. No message changes, and no server relies on another. |
| Load reports state the number of held deposits | The first proposal, not built. A report is up to 6.7 s old on 200 servers, in which a stall at the peak holds 4,400 fallbacks. A set takes every deposit beyond the ledger's reserve, so none could open during an overload. One false report would then stop all sets, and ignoring the highest `f` would ignore a single congested gateway. |

The draw first used the gateway's random numbers. The test of a queue's order, with 40 sessions, then had a cast 32.8 s after its turn, against a limit of 32 s.
Over ten timings its worst cast was up to 29.6 s late without the fix, and otherwise up to 27.0 s with it, so we saw no effect of the fix. The draw now derives from the join's ID, and that test passes unchanged.

**Tests.** In `tests/simulation/test_deposit_backlog.py`: `test_members_of_a_queue_that_exceeds_one_set_at_the_end_of_the_grace_are_counted`, and the three after it.
