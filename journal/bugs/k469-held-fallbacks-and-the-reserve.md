# K469: held fallbacks can exceed the reserve

**Open.** A model's review found it, with honest servers.

**Cause.** A set takes at most 500 fallbacks, and needs ten exclusive deposits. The reserve grows with the fallbacks that the ledger has, but a congested gateway holds them in memory.
If they are recorded after the last cast, nobody is left to deposit exclusively.

Each row is one simulated run of five servers, with a reserve of 12, a grace of 30 s, and gateways that admit no cast.

| 600 members cast, and | Counted of 600 |
| --- | --- |
| stay. No load is reported, so the queue outlasts the grace. | 500. All had the proof of a deposit, and 100 were told "closed". |
| stay. The queue pauses the grace, and is then served. | 600 |
| leave after about 3 s without a proof. The queue is then served, with five later members. | 495, and the five |

So a member who stays is lost only if a queue of over 500 casts outlasts the grace and its pause. Members who leave are lost after any such overload that few voters follow.
The threat model does not promise them a count, although their gateway had their deposits.

## Options

None was built, since each changes the behavior under overload just before the release.

| Option | Assessment |
| --- | --- |
| Queued devices upgrade their fallbacks just before the last are recorded | It misses the members who have left. A cast that has moved has a fallback on its earlier gateway too, which races the upgrade. |
| One queued cast in 25 deposits exclusively | Sets spend those deposits before the fallbacks arrive. |
| The same, and the gateway holds them among the fallbacks | They then reach the ledger together. But a cast that moves has its exclusive deposit recorded at once. |
| **Load reports state the number of held deposits** | The root and the gateways add them to the reserve's size, and servers open no set below that. It removes the cause. But a set takes every deposit beyond the ledger's reserve, so none could open during an overload, and false reports need a bound. |

**Test.** `test_members_of_a_queue_that_exceeds_one_set_at_the_end_of_the_grace_are_counted`, in `tests/simulation/test_deposit_backlog.py`, is a strict expected failure.
