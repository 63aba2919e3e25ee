# K77: `--skip duplicate` kept a third row

- **Found by** a model tester of 0.4.0. A person with the rows M1, M77 and M77 had two counted ballots.
- **Cause.** A row recorded only one of its two doubts, and any skipped row could be replaced by its duplicate.
- **Fix.** A row belongs to three groups: equal ID, similar ID, and equal name and address. Doubts are derived while the decisions are applied. A row that is skipped as a duplicate is not replaced; its own duplicate needs a decision.
- **Test.** `test_duplicate_of_a_skipped_duplicate_does_not_replace_it` in `tests/admin/test_doubtful_rows.py`.
- **Cost.** None.
