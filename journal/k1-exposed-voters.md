# K1: exposed voters stay uncounted

It was in our records. The model tester's script for it shows [K2](k2-last-voters.md) instead: 12 of 20 releases suffice, so its cluster commits, and the
nine who are lost arrive afterwards. With nine dropouts, the 11 others are exposed and lost.

**Avoidable, and fixed.** Members who [missed the roster, return within 150 s, or were split by an outage](k85-returning-members.md), and
rosters [lost in a crash](k4-lost-rosters.md).

**The remainder** is a cluster with too few members for a release or a dissolve after 150 s, such as 11 of 20, and then too few companions.

- **If the survivors have released,** nobody can tell a vanished member from one whose release the coordinator holds. The sum of all 20 may
  exist, and a second sum of the 11 would isolate nine ballots. The brief forbids that, and a further round only moves the last step.
- **If they have not,** their 11 statements leave nine members who may have released, and three lying signers would complete the sum. Accepting
  them lowers the dissolve quorum. A server's word that nobody dealt was tried in 42d1130, and reverted because it could hide a released sum.

Both are expected failures of `test_survivors_of_a_cluster_that_lost_nine_of_twenty_are_counted`. Such a voter is refused as `too_few_voters`: too
few members were voting to keep the ballot secret.
