# K920: a start on recovered snapshots is not reported by a branch that began later

**Open.** Found by reading, while fixing [K810](k810-later-branch-counts-as-retired.md), and reproduced in the simulation.

- **How it shows.** The servers recover, are rolled back to before that, and take ballots. Then both directories of the recovered machines are restored, and started without `ruvera recover`, which the guide forbids.
  Those ballots are lost, as in any rollback, but no report pauses the election. A mirror follows, and keeps the entries as dropped. A voter who looks the receipt up learns of the loss, and the certificate lists only the recovery.
- **Cause.** A recovery retires recovery digests, and the later branch has the digest of the snapshot from which it began.
- **Rejected.** Retiring only reported roots here too. A dropped branch has a checkpoint for each round, and each would pause the election for another recovery.
- **Untried.** Every later branch begins with a cold start. If each cold start changed the digest that checkpoints sign, no earlier recovery could know that branch's digest.
  It needs a new entry, and a digest apart from the one that trustees and the officer sign. Each cold start within a dropped branch would cost one more recovery.
- **Test.** `test_cold_start_on_recovered_snapshots_is_reported_by_a_later_branch` is expected to fail.
