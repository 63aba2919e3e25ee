# K209: after two recoveries, a second copy cannot repeat an addition

- **Found by** a model tester. Copy A added a member between two recoveries from one backup. Copy B refused every addition and asked for a
  repetition of A's, which it refused too. `--allow-similar` then added the same ID again.
- **Cause.** A first code is derived from the latest recovery's ID. The second recovery dropped that ID, so only A's history has it.
- **Fix.** The error names the remedy that works: add members on A.
- **No fix for the repetition.** The ledger holds no member's ID, so B has nothing to compare. A short recovery ID that B could search for was rejected,
  since a collision would issue a replaced code again.
- **Tests.** `tests/admin/test_amending.py::test_refused_repetition_after_two_recoveries_names_a_working_remedy`, and the expected failure
  `::test_copy_repeats_an_addition_from_between_two_recoveries`.
- **Cost.** None.
