# K110: earlier absences keep a voter out of the last cluster

A model tester found it. Six of eight connected voters who had missed two rosters were left over by line 4.

**Cause.** Such voters got only a roster's spare seats.

**Fix.** For a roster that seats everyone, a lobby ignores absences that have not yet [expired](k120-absences-never-expire.md), unless three aborts of the last
five minutes name the voter, or one if no time is left to retry. We rejected a hold until the penalties end, which would exceed a quarter of the grace.
Our first fix applied only in the last hour or to the last 500 members, but any such roster can be the last.

**Tests.** `test_last_roster_counts_the_voters_who_missed_two_earlier_ones` and `test_false_absences.py`.

**Cost.** Devices that never deal can dissolve such a roster once more in five minutes.
