# K92: a damaged roll was served

- **Found by** two model testers of 0.4.0. One flipped bit passed every check, and the eight members of its Merkle block could not vote.
- **Cause.** Servers compared only the root that the file itself stores.
- **Fix.** `init`, `server`, `recover` and `manifest show` rehash the roll. A check in the background would have served bad proofs until it ended.
- **Test.** `test_roll_with_a_flipped_bit_is_refused` in `tests/server/test_commands.py`.
- **Cost.** Each start takes 6.5 s more CPU time and about 70 MB more peak memory with 2,000,000 members (one run of `rehash_keys`, on a loaded machine).
- **Rerun at 3c110ef.** `damaged_roll_accepted` cannot pass `init` any more, so we [adapted it](../reviews/changed-tests-0.5.md#the-strict-forms-after-3c110ef). With the damage on five servers or on one, each `init` and `server` was refused.
  After the repair, 60 of 60 members got a receipt.
