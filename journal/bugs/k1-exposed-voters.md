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

## The loss of 16 of 45 voters

A model tester found it with random faults across the close, on real processes, and on 0.4.0 too. We traced every frame. Times are from the close.

| Voters | History | Result |
| --- | --- | --- |
| 16 | Lost their network at -11 s, with the roster. Came back at 69 s with the same joins, and never dealt. | Marked by the ledger; they needed 64 companions |
| 4 | Dealt in that cluster, which was aborted at 23 s. | Counted with the next 25 |
| 25 | Waited in the reserve, and so caused the abort. | Counted at 60 s, with 90 s of grace unused |

**Cause.** Ten companions ended the wait for absent members, although 20 exposed members need 80.

**Fix.** The abort comes early only for enough companions, or when someone [cannot wait longer](../../docs/lobby-and-close.md).
The tester's run now counts 45 of 45. A cluster whose opening was lost in a crash also waits, while enough of its members are free to dissolve it.

Our first versions caused [K193](k193-late-abort.md) and [K196](k196-old-cast-abort.md), whose file has the final rule.

**Open.** Members who return after the abort need later voters, since the companions are seated with the survivors. `test_members_who_return_after_an_abort_with_enough_companions_are_counted` is expected to fail.
We tried keeping companions for half of an aborted cluster near the close. K196's 100 elections then lost 150 voters instead of 178. We left that out, since the hold would delay the survivors too, and earlier holds had caused new losses.

**A failed attempt.** Our first version also waited for invented clusters, and three tests with a malicious server lost voters. A cluster without a roster keeps the old timeouts.

**Numbers,** from before the fix of K193. We simulated the tester's faults, in which up to 70% of a cluster is offline for up to 80 s. With its grace of 150 s, the first 24 seeds lost 130 of 879 voters before,
113 of them exposed, and 15 afterwards, none exposed. Of 120 seeds, four still lost 52 exposed voters, who returned after half of the grace, and two lost 3 in adopted clusters, before that fix.
Ten more lost 44 as in [K3](k3-slow-device.md).

**Tests.** In `test_returning_members.py`: `test_stalled_cluster_waits_for_its_members_while_the_companions_are_too_few`, `..._after_a_burst`, and
`test_adopted_cluster_waits_for_the_members_who_missed_its_roster`.

**Cost.** If the members never return, the reserve and the survivors wait up to 120 s longer. A malicious coordinator of a real roster can cause that too.

**The old limits demand the loss.** Two tests required the abort after 30 s of the grace, with 12 or 20 companions. `test_members_who_return_after_a_minute_of_the_grace_are_counted` has
the same stalls and companions, but its members return after 60 s. Until then, no server can tell the cases apart, and after an abort 20 members need 80 companions.
We restored the early abort in a copy: both old limits passed, and both new cases lost voters. The old limits therefore remain expected failures.

**Not built.** A device deals once for each join, so a later deal with the aborted roster's join shows that the first sum lacks its ballot. Ignoring the mark for such a join would count
members who return after the abort. A copied or restored device state breaks that argument, and the mark exists for exactly such devices.
