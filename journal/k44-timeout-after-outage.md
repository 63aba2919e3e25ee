# K44: any later outage excused `no_receipt`

It was in our records: the excuse was added after seed 5892 failed.

**Cause.** The check compared only the outage's end with the cast, and believed any mark of exposure.

**Fix.** The outage must overlap the cast, and the voter must have dealt in a cluster that did not dissolve. The other conditions
stay: too few companions arrived, no cluster of the voter was open, and the voter's next cast gets a receipt.

**Open.** The original check required `too_few_voters`. After an outage a gateway withholds that reason, since a lack of voters
may not be the cause. The voter is told in time to vote again, but not that the ballot is certainly unsaved.
A definite answer needs a new reason in both clients, which we did not attempt.
`test_voters_who_never_dealt_are_told_not_saved_after_an_outage` is expected to fail.
