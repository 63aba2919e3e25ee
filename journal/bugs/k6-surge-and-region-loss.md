# K6: 27 voters uncounted after a region's loss in a surge

It was seen once, on 200 machines, and [two inferred causes](../decisions/last-voters.md#leaks-of-the-reserve) were fixed then. **We did not reproduce it.**

We simulated 1,000 casts in 3 s on 16 servers, 8 s before the close, and killed the leader's region during or just after them. In 12 seeds nobody was
uncounted or exposed. The simulation has no CPU limit, and we had no machines for the original 400,000 a minute.

One inferred cause, voters who had missed two rosters, turned out to be still possible: see [K110](k110-earlier-absences.md).

**Cost.** None, since nothing was changed.
