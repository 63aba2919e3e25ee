# K45: honest seeds excused classes of voters

A model found it in our records. All exposed voters and nine others could stay uncounted, and 22 new voters arrived every 40 s until the rest were served.

**Fix.** `tests/simulation/excuses.py` judges each lost voter from the frames, casts and commits of the run.

| Finding | Cause | Passes |
| --- | --- | --- |
| Marked as exposed, without a deal in an undissolved cluster | `falsely_exposed` | No |
| Enough unexposed voters are uncounted to form a set with this one | `unseated` | No |
| No counted set had room while the voter had waited for 10 s, except as part of the reserve | `too_few_voters`, `exposure` | Yes |
| Each such set formed during the injected faults, or within 10 s of them | `fault` | Yes |
| Another device of the voter was reported for shares that were really invalid | `invalid_shares` | Yes |
| A recovery [dropped its receipt](k47-recovery-excuses.md) | `dropped_receipt` | Yes |
| Otherwise | `passed_over` | No |

The new scenario `sparse` has honest servers, 12 to 50 devices, faults and no further voters. Five of its seeds run with the tests.

**Result.** In 110 sparse seeds, all 2,640 timely voters were counted. In 70 honest seeds, 56 of 8,116 were not, all as `too_few_voters`.
Our first version counted a voter as its own companion, and so failed a seed with nine.

**Tests.** `test_excuses.py`. The old rule accepted both its voter who is passed over and its voter who is falsely exposed.
The losses that remain excused are [K1](k1-exposed-voters.md) and [K2](k2-last-voters.md).

**Cost.** None, since only the checks changed.
