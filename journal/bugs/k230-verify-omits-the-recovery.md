# K230: `verify --receipt` did not mention a recovery

- **Found by** a model tester. For a dropped receipt it said only that servers signed two different ledgers.
- **Cause.** The message ignored the record's recoveries.
- **Fix.** It names a recorded recovery as a possible cause. The exit status is still 1.
- **Test.** `test_missing_receipt_names_the_recorded_recovery` in `tests/audit/test_verify.py` failed before. The tester's script shows the new output.
- **Cost.** None: only the message changed.
