# K5: a region's loss left a roster that could neither finish nor dissolve

- **Found by** the [simulator](../decisions/region-loss.md). A model tester then showed it on real processes, where 17 of 32 voters were exposed and lost.
- **Cause.** The lost region's members reconnected without the roster, and only a member with the roster can sign `Dissolve`.
- **Fix.** That of [K85](k85-returning-members.md): a dissolving cluster sends them the roster. The other cause, a second roster for one join, is part of [K4](k4-lost-rosters.md).
- **Test.** `test_members_who_missed_the_roster_get_it_when_they_return` in `tests/simulation/test_returning_members.py`.
- **Cost.** That of K85: a cluster whose members never return is aborted later.
