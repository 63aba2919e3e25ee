# K196: a cast's age aborts a cluster that would finish

A model tester found it on real processes, in the fix for [K193](k193-late-abort.md). Nine of 20 members lost their network for 80 s in the grace, while 12 other voters waited.
The cluster was aborted 16 s before they returned, and 17 of its members stayed uncounted.

**Cause.** Waiting for absent members used up companions, which the lobby seated meanwhile. Each earlier fix answered with another reason to abort early, such as a cast of 150 s.

**Fix.** One rule holds at any time of the election. The reserve keeps companions from the cluster's 20th second, before which no abort is possible, and the abort waits until they suffice or a deadline is near.
A cast's deadline is now 230 s, and needs companions for half of the members, so that the abort counts as many as it may strand.
Every server tracks that hold, since the root can move at the abort. A successor uses the cluster's age instead of its own.

**Numbers.** We simulated 100 elections in which 9 to 16 of 20 members left for 40 s, 80 s, 120 s or for good, with 12 to 110 further voters. At 3c110ef, 53 of them lost 559 connected voters.
With the fix, 22 lost 178, and three lost more than before (by 1, 3 and 13). The tester's script counts 32 of 32.

**Failed attempts.** Requiring enough companions in busy traffic too, or keeping them for a cluster whose abort was already requested, broke an existing limit of 35 s.
The first landed version also kept them for clusters that a malicious leader had seized, which delayed its deposition. It caused [K238](k238-restarted-root.md) as well.

**Tests.** `test_stalled_cluster_of_held_casts_waits_for_its_members`, `test_successor_aborts_a_cluster_before_the_casts_of_its_survivors_expire`.

**Cost.** Up to 80 voters for each stalled cluster wait up to 130 s. With too few companions, old survivors must vote again. If line 5 seats those companions first, the few survivors whom they could have joined need later voters.
