# What every server spends on a cluster

## Problem

All 200 servers decode, hash, judge, apply and store two entries for each cluster, so a microsecond there adds
10 us to a ballot. The profile was flat: storage had 30%, the two applications 17%, and no other part over 5%.

## Changes

CPU microseconds for a cluster of 21, from `python -m benchmarks.entry_cost`. A surge has 30,000 clusters in rounds
of 90 entries. The peak has 900 clusters in rounds of 6, 30 ms apart. All builds ran side by side on an otherwise
idle 32-core AMD EPYC. The table has medians and ranges of 8 runs, or 4 for the peak. Each row adds one change.

| Build | Surge | Peak | Replay |
| --- | --- | --- | --- |
| Before | 198 (180 to 211) | 575 (568 to 638) | 75 (59 to 96) |
| A voter points to its cluster, and is written once | 186 (168 to 203) | 567 (556 to 608) | 66 (63 to 80) |
| Fewer type tests and sets in the decoding and the rules | 165 (145 to 187) | 577 (557 to 583) | 59 (53 to 84) |
| `executemany` with `bytearray` parameters | 159 (144 to 182) | 561 (547 to 577) | 61 (54 to 79) |
| A plain thread instead of an executor | 162 (145 to 179) | 541 (522 to 558) | 62 (54 to 69) |
| Leaves hashed by round, and cached roots | 146 (139 to 165) | 532 (504 to 557) | 64 (57 to 79) |
| Points summed without objects | 148 (136 to 167) | 537 (519 to 554) | 66 (55 to 77) |
| Replayed entries decoded at the commit | 158 (135 to 171) | 540 (521 to 562) | 54 (48 to 71) |
| Two calls fewer for each entry | 149 (133 to 169) | 541 (508 to 556) | 49 (47 to 52) |

Most single steps are within the noise; the sum is not. It is 0.5 ms a ballot in a surge and 0.3 ms at peak, on
this machine. The points' step shows no gain here, although its share of a replay's profile fell from 9% to 3%.
The benchmark understates the cached roots, since a real round asks for more of them.

**At peak the entries hardly matter.** A round of 6 entries costs 1.6 ms, and one of 90 costs 6.7 ms. So about
1.25 ms of a round is fixed: the commit, two wake-ups and cold caches. Only fewer rounds or fewer receivers remove it.

## Rejected

| Option | Result |
| --- | --- |
| SQLite pages of 8 or 16 KiB | 146 and 144 in a surge, 545 and 550 at peak: noise. |
| One `REPLACE` with many rows | 1.3 instead of 2.4 us a row in memory, but a statement for each row count. |
| One row for each round | Not built. It would save about a tenth in a surge, but 0.3.0 could not open the file, and reading one entry would check many. |
| An append-only file in front of SQLite | Not built. We estimate 1.3 ms a ballot at peak, for a second file that every backup must copy consistently. |
| Trimming the services' listeners | Not built. They have 8% of a surge's profile, and on the fleet at most 0.2% each, except for the gateway's receipts. |
| Shorter entries | Not built. Of a cluster's 1,311 bytes, about 400 are signatures, 330 the ballots' digests, 200 voter indexes and 130 ciphertexts. Short tags, packed indexes and an implied `prefix_digest` would save about 11%, and no measurable CPU time. |

## Mistake

The dictionary of reservations answered for any voter index, and the array that replaced it raised `IndexError`. A
gateway asks with the index of an unauthenticated frame, so one frame stopped a server. An existing scenario test
failed for it, but we had run only the ledger's tests. It was fixed within minutes, and never released.
