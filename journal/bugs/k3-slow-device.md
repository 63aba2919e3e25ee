# K3: one slow device is left out of the only cluster

It was in our records, and a model tester showed it with a stall of 3 s.

**Cause.** Before the grace, a last roster waited 2.5 s for a deal, and the reserve did not wait for a member whom an earlier cluster had omitted.

**Fix.** Both wait 10 s in the last hour, or once at most 500 members are uncounted, and up to 20 s in the grace. The oldest cast keeps
10 s for the rest of the round. Our first version always took 20 s in the grace, which left a grace of 24 s no second roster.
The election day test no longer patches the deal timeout.

**Tests.** `test_last_roster_waits_for_a_member_who_is_briefly_offline`, `test_reserve_waits_for_a_member_whom_the_previous_cluster_left_out`.

**Cost.** A dropout delays such a cluster by 7.5 to 10 s more.

**Remainder.** No server can tell a slow device from one that has left, so any timeout omits someone. That test is expected to fail.
With over an hour and 500 members left, the wait is still 2.5 s, and the omitted voter needs nine later ones. We tried 10 s there too. Nine of 325 tests failed, seven of them
a burst's limit of 11 s with dropouts, so we did not keep it. `test_member_who_is_offline_for_five_seconds_early_in_the_election_is_counted` is expected to fail.
