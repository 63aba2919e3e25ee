# K84: a decision on a duplicate dropped real members

- **Found by** a model tester of 0.4.0. `skip` also skipped the identical original, and IDs rounded to `1.98501E+11` were called duplicates.
- **Cause.** Identical rows shared a `row_key`. Rounding was a note, which a refused check never printed.
- **Fix.** The key includes the row's occurrence. Rounding is the doubt `rounded-id`, which `--skip duplicate` does not decide.
- **Test.** `test_decision_on_a_duplicate_spares_the_identical_original` in `tests/admin/test_doubtful_rows.py`; `test_id_in_scientific_notation_is_reported` in `test_roll_commands.py`.
- **Cost.** A report with identical doubtful rows must be written again.
