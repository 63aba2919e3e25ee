# K49: the independent check excused too much, and was out of date

It was in our records.

**Fix.** With honest servers, an abort now excuses only a voter who dealt in that cluster. Any other uncounted voter fails the run if nine more are left,
or if a counted cluster formed over 10 s after the voter joined. This now applies to malicious servers too, in addition to the limit of 10%.
`recover_old_disks_after_result` requires copies in three regions before its rollback. A corrupted history tests the new condition.

**Result.** We ran six scenarios at 8c202e2, and judged their histories by both rules. Five passed.

- With a forging follower, five voters of that gateway were uncounted. The last 177 voters were seated at once, and these five were left out of their sets. Even the strict rule
  excuses them, since no cluster followed.
- `recover_old_disks_after_result` failed, which was a new bug of this release, K138: the three intact servers exited as forked.
  Its [replacement](../reviews/changed-tests-0.5.md) passed at 8819ccc, after the fix.

At 068eed4, the forging, withholding, equivocating and censoring scenarios each counted every timely voter. We did not repeat the one with four malicious servers.

**Dropped receipts.** The new scenario `recover_and_drop_receipts` restores every disk to a backup, which drops 40 receipts. Look-ups must deny exactly those, and their voters must be
counted once on new devices. It passed. The checks judge the earlier receipts against the dropped ledger, and excuse one only if no restored log has its entry. Two corrupted histories test that.

**Cost.** None for the product: this concerns only its tests.
