# K196: a cast's age aborts a cluster that would finish

**Open.** A model tester found it on real processes, in the fix for [K193](k193-late-abort.md). Nine of 20 members lost their network for 80 s in the grace, while 12 other voters waited.
The cluster was aborted 16 s before they returned, and 17 of its members stayed uncounted.

**Cause.** Once a seated cast is 150 s old, ten companions select the abort. The hold for the close makes that age usual in slow traffic. This part of [K1](k1-exposed-voters.md) is thus open again.

**Untried.** A limit of about 230 s would count these members, but leave survivors less time for their next cluster. The find came too late to test that.

**Test.** `test_stalled_cluster_of_held_casts_waits_for_its_members` is expected to fail for casts from 100 s before the close.
