# K49: the independent check excused too much, and was out of date

It was in our records.

**Fix.** With honest servers, an abort now excuses only a voter who dealt in that cluster. Any other uncounted voter fails the run if nine more are left,
or if a counted cluster formed over 10 s after the voter joined. `--strict` applies this to malicious servers too, in addition to the limit of 10%.
`recover_old_disks_after_result` requires copies in three regions before its rollback. A corrupted history tests the new condition.

**Result.** We ran six scenarios at 8c202e2, and judged their histories by both rules. Five passed.

- With a forging follower, five voters of that gateway were uncounted. The last 177 voters were seated at once, and these five were left out of their sets. Even the strict rule
  excuses them, since no cluster followed.
- `recover_old_disks_after_result` failed, which was a new bug of this release, K138: the three intact servers exited as forked.
  Its [replacement](changed-tests-0.5.md) passed at 8819ccc, after the fix.

**Open.** No scenario has a recovery that drops receipts; only the simulation and the model testers' scripts do. Malicious servers
[still cost votes](k43-attack-seeds.md), so `--strict` is not the default.
