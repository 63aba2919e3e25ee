# K832: repeating a lost batch omitted a member whose reissue preceded it

- **Found by** a model tester of [K732](k732-repeated-mark.md)'s fix. `postal mark` said that the code came after the mark, and advised against counting the paper ballot.
- **Cause.** Any reissue of a member of a lost batch counted as later than the mark.
- **Fix.** Before it restores anything, the history file stores the order in which this computer first saw the amendments (`seen_nonces`). One that precedes the lost mark there is ignored.
- **Rejected.** Comparing sequence numbers alone would disable a valid code: a reissue after a recovery can have a lower number than the lost mark.
  The first fix compared those that no recovery had dropped. It failed if the reissue was dropped too, or followed an older recovery, and is deleted.
- **Tests.** `test_repeating_a_lost_batch_marks_a_member_whose_reissue_preceded_it`, and the next two in `tests/admin/test_postal_commands.py`.
- **Cost.** An optional field in the history, with about 30 bytes for each amendment once a recovery has dropped one. For a mark that an earlier release found lost, the command keeps the code, and offers `--mark-again`.
