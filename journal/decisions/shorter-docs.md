# A shorter manual

## Problem

README.md and docs/ had 17,300 words at 0.3.0, by `wc -w`, and users found passages too compressed to follow. This
release's mechanisms raised that to 23,562, because each change added its own special cases and constants.

## Options

| Option | Verdict |
| --- | --- |
| Pack the sentences | Rejected. That caused the complaint. |
| Drop the outer `\|` of the tables | Rejected. Table syntax was 2,671 of the words, but no reader would gain. |
| Remove what only a maintainer needs, and what is said twice | Chosen. |

A design page now gives a mechanism's purpose and its safety argument. Its timeouts and special cases are beside their
constants, where nearly all of them already had a comment. Three limits had no other home, and moved to the docstrings of
`ledger/suspensions.py`, `ledger/rules/recovery.py` and `tests/simulation/run.py`. Commit 9068fe1 has the long text.

The threat model and the formats hardly shrank, since nearly each sentence there is a claim or a definition. The scores of
suspensions and the coordinators' budgets look like tuning, but verdicts depend on them, so a checker needs them and they stay.

The officer's, operator's and auditor's commands were run in order on five local servers, without systemd, a recovery or an
extension. The fields of each frame and entry in formats.md were compared with their classes. Neither found an error.

## Figures that left the manual

They were measured before this change, on a shared AMD EPYC unless they are in virtual time.

| Page, from `npm run benchmark` | Median, s | Slowest, s | Note |
| --- | --- | --- | --- |
| Link to ballot at 480 ms, empty cache, seven runs | 3.18 | 3.24 | 6 round trips |
| Click to "saved" at 480 ms | 1.33 | 1.46 | 2 round trips |
| 2 options, cluster of 25, 4x throttling, five runs | 0.97 | 1.07 | 0.31 s after the click |
| 8 options, cluster of 50 | 1.16 | 1.32 | 0.41 s after the click |

Five local servers meanwhile took 3,000 ballots a minute. The delay proxy models no DNS, bandwidth or slow start. A browser
without Ed25519 and X25519 computes twice as long.

- For 200,000 ballots, the site's final files took 35 MB besides the record, and a command with `--record` spent 7.5 s on the replay.
- In `benchmarks.lobby_sweep`, 60 casts a minute stranded nobody in 30 steady and 60 grouped runs, with a median wait of 30 s.
  Nor did one burst of each size from 10 to 130, with a median of 2 s and at most 10 s.
