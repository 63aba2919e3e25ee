# K95: the last roster's coordinator is barred for a member

A model tester found it: one of 29 voters dealt in time, was refused a reservation, and stayed alone.

**Cause.** The lobby ignores the bars unless over `2f` coordinators remain, so that accomplices cannot choose one.

**Fix.** The coordinator of a last roster dissolves it if a barred member has dealt. That failure displaces the other members' bars, so the next
roster has more candidates, even if every server was barred. Without 60 s for that, or for casts over 230 s old, the lobby takes any unbarred coordinator.
We rejected doing so always, since accomplices could then choose the coordinator of every last roster.

The same mistake left out a voter who had moved to a second device after the roster was sent. That also dissolves a [probably last](k3-slow-device.md) one, at most twice for a voter.

**Tests.** `test_last_roster_counts_the_members_who_bar_coordinators`, `test_voters_whose_devices_fail_are_counted_on_their_second_devices`.

**Cost.** About 20 s for each dissolve. Accomplices can choose the coordinator of a last roster that has no time for one.

**If every coordinator is barred,** the roster now also dissolves with under 60 s left, since that takes under a second once all have dealt. It needs 10 s of grace,
and no cast older than 250 s. `test_members_who_bar_every_coordinator_are_counted_in_a_short_grace` passes with a grace of 20 s.

**Open.** With less time a member is still lost, since a dissolve would risk all the others. That test is expected to fail with a grace of 10 s.
