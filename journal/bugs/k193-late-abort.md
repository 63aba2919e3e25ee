# K193: the later abort strands survivors

A model tester found it on real processes, in the fix for [K1](k1-exposed-voters.md). No release had it. Nine of 20 members left for good, and 6 or 11 of the others stayed uncounted although 50 or 60 voters followed.

**Causes.** The abort waited for 80 companions, but long before the close the lobby seated them as they came. It also ignored the age of the survivors' own casts.

**Fix.** The reserve keeps the companions until the abort, and gateways report old seated casts to the root. Our first fix aborted early instead, and caused [K196](k196-old-cast-abort.md), whose file has the final rule.
Both modes of the tester's script count 11 of 11 with it.

**A failed attempt.** A successor restarts its 60 s, so we let the leader abort at 90 s. A new leader then aborted the clusters that its malicious predecessor had seized, instead of dissolving them, and two tests failed.

**Tests.** `test_survivors_join_companions_who_arrive_long_before_the_close`, `test_stalled_cluster_is_aborted_before_the_casts_of_its_survivors_expire`.

**Cost.** Up to 80 voters for each stalled cluster wait for its abort.
