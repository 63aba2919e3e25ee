# K193: the later abort strands survivors

A model tester found it on real processes, in the fix for [K1](k1-exposed-voters.md). No release had it. Nine of 20 members left for good, and 6 or 11 of the others stayed uncounted although 50 or 60 voters followed.

**Causes.** The abort waited for 80 companions, but long before the close the lobby seated them as they came. It also ignored the age of the survivors' own casts.

**Fix.** The later abort applies only from a minute before the close, when the reserve keeps companions. It ends once a waiting or seated cast is 150 s old, which gateways report to the root.
We undid the wait after a burst.

The test showed a third cause, from the fix for [K85](k85-returning-members.md). A cluster without companions stays open beyond 60 s, and those who arrived then were seated before its abort. The reserve now keeps them.

**A failed attempt.** A successor restarts its 60 s, so we let the leader abort at 90 s. A new leader then aborted the clusters that its malicious predecessor had seized, instead of dissolving them, and two tests failed.

**Tests.** `test_survivors_join_companions_who_arrive_long_before_the_close`, `test_stalled_cluster_is_aborted_before_the_casts_of_its_survivors_expire`.

**Cost.** K1 is open again before the last minute, and [for old casts](k196-old-cast-abort.md). Up to 80 voters for each stalled cluster wait for its abort. Survivors without companions at 60 s can still wait 150 s, and may have to vote again.
