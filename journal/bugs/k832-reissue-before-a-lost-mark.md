# K832: repeating a lost batch omitted a member whose reissue preceded it

- **Found by** a model tester of [K732](k732-repeated-mark.md)'s fix. `postal mark` said that the code came after the mark, and advised against counting the paper ballot.
- **Cause.** Any reissue of a member of a lost batch counted as later than the mark.
- **Fix.** An amendment that no recovery dropped, with a lower sequence number than the lost mark, precedes it and is ignored.
- **Rejected.** Comparing sequence numbers alone would disable a valid code: a reissue after a recovery can have a lower number than the lost mark.
- **Open.** If a recovery dropped the earlier reissue too, or an older recovery precedes that reissue, its order is unknown. An exact answer needs that order in the history file, which is a new format.
  The command then keeps the code, says that it came "before or after" the mark, and offers `--mark-again`.
- **Test.** `test_repeating_a_lost_batch_marks_a_member_whose_reissue_preceded_it`, whose open case is a strict expected failure, and the next in `tests/admin/test_postal_commands.py`.
- **Cost.** None.
