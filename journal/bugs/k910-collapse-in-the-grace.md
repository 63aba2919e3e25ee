# K910: a long queue collapses at half of the grace

**Open, without a fix or a test.** A model found it on 200 machines at 600a6cfe, in one run of 500,000 casts a minute for five minutes up to the close. [Where the time goes](../measurements/where-the-time-goes.md#with-a-retry-budget-and-held-deposits) has the run.
Five servers on one core drain the same kind of queue faster after the close than before it, so no smaller run showed it.

## How it showed

765,000 devices were queued at the close. The goodput then fell from 358,000 to about 260,000 a minute, although no device arrived any more. With 130 s of the grace left, it fell to 35,000 and then to 5,000, and the leader was replaced twice.

**Who was affected.** We read the histories of 37 of the 51 device hosts. There, 97,696 connected members, or 5%, were told to vote again after the close. They had cast in the last minute, and 46,581 had a deposit's proof.
`/v1/voted` showed each of them as counted or with a waiting deposit, so no loss is shown. But those deposits caused [K911](k911-slow-sets-after-the-grace.md), and the run has no result.

| Seconds; the close was at 368, and half of the grace at 498 | Stored a minute | Queued | Held deposits | Pending in the ledger | The median server is idle |
| --- | --- | --- | --- | --- | --- |
| 330 to 360 | 358,000 | 765,000 | 820,000 | 252 | 17% |
| 390 to 420 | 254,000 | 497,000 | 545,000 | 168 | 33% |
| 488 to 496 | 198,000 | 182,000 | 236,000 | 657 | 30% |
| 496 to 504 | 80,000 | 165,000 | 202,000 | 965 | 24% |
| 504 to 512 | 21,000 | 139,000 | 209,000 | 13,695 | 19% |
| 520 to 528 | 6,000 | 128,000 | 220,000 | 30,476 | 0% |
| 544 to 552 | 59,000 | 127,000 | 265,000 | 33,279 | 0% |
| 570 to 600 | 6,000 | 123,000 | 217,000 | 61,891 | 2% |
| 630 to 660 | 8,000 | 0 | 0 | 161,560 | 31% |

The counts are of each window's end, and omit servers that did not answer.

## Cause

1. **From the close on, the leader is saturated.** Its packets rise from 1,900 to 3,000 a second and its idle time falls from 12% to 2%, while the followers are 30% idle. Their packets rise too, from about 2,100 to 2,600. We did not trace which messages these are.
   At the earlier rate, the queue would have been empty at about half of the grace.
2. **At half of the grace, every gateway releases its departed members' fallbacks** (`DepositBacklog._should_yield`). About 54,000 held deposits had no queued cast then. Lagging servers may have 20 in progress each, which is 4,000 here.
3. **The leader was replaced 7 s later,** without a logged suspicion, so probably for its silence. From second 531 on, 256 warnings say that its two successors had ignored an entry for 15 s, and the first of them was replaced at 553.
4. **Queued devices then move and deposit again.** From second 512 to 552 the held deposits rose by 56,000 although nobody cast, and 435,000 more connections were refused.

The steps from the second on are inferred from the timing and the code. We ran no control, and no metric tells a departed member's deposit from the duplicate of a device that moved.

## Not tried

Finding the further packets after the close. A limit on recordings for all gateways together, as `MAX_RATE` is before the close.
