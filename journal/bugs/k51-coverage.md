# K51: what had not been run since the last fixes

It was in our records. This is a gap in the evidence, so no test can show it.

**Run during the fixes of 0.5.0**, with the [stricter checks](k45-proved-excuses.md): 120 honest seeds, 210 sparse ones, 80 attack seeds
with `--strict`, and 89 attack seeds without a malicious server. None broke a safety check. Six of the 80
[lost voters](k43-attack-seeds.md). Repeating part of the [independent check](k49-independent-check.md) found one new bug.

At eaeb3d5, seeds 500000 to 500999, the exhaustive model search and its mutants passed, as did 22 of the independent check's 23 scenarios. The other still expected 0.4.0's
refusal to recover, and passed once it was [replaced](../reviews/changed-tests-0.5.md). At 686585d, seeds 600000 to 600699 passed. None of these used `--strict`.

**Open.** Safari, phones and systemd have never been run. Power loss was last tested before 0.3.0, and no fix of 0.5.0 ran on several machines.
We did not measure the write of a vote to the key directory. Every review so far has found faults, so more are likely.

**Cost.** None for the product: this concerns only its tests.
