# K110 and K120: earlier absences keep a voter out of the last cluster

Two model testers found them. Six of eight connected voters who had missed two rosters were left over by line 4 (K110). Members with four
absences were left over 280 s after the last one (K120).

**Cause.** Such voters got only a roster's spare seats, and each new cast restarted their penalty.

**Fix.** A lobby ignores absences 120 s after the last one. For a [probably last roster](k3-slow-device.md) it ignores recent ones too, unless three aborts of the last
five minutes name the voter, or one if no time is left to retry. We rejected a hold until the penalties end, which would exceed a quarter of the grace.

The expiry also covers the suspicion in [report-expiry.md](report-expiry.md) about six false absences (K41), which one attempt did not reproduce.

**Tests.** `test_last_roster_counts_the_voters_who_missed_two_earlier_ones`, `test_absences_delay_no_cast_after_two_minutes`.

**Cost.** Devices that never deal can dissolve the last roster once more, and an ordinary one every two minutes.
