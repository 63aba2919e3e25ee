# K44: any later outage excused `no_receipt`

It was in our records: the excuse was added after seed 5892 failed.

**Cause.** The check compared only the outage's end with the cast, and believed any mark of exposure.

**Fix.** The outage must overlap the cast, and the voter must have dealt in a cluster that did not dissolve. The other conditions
stay: too few companions arrived, no cluster of the voter was open, and the voter's next cast gets a receipt.

**The product.** A gateway withheld `too_few_voters` after any outage during the cast. But a lobby that works from 260 s on seats any ten voters, so an earlier outage
is not the cause. The gateway now withholds it only if the outage ended after the cast's first 240 s. No device changed.

**Tests.** `test_voters_who_never_dealt_are_told_not_saved_after_an_outage`, `test_wait_is_blamed_on_too_few_voters_only_long_after_an_outage`.

**Cost.** After an early outage a cast waits 270 s, like any other, instead of 275 s.
