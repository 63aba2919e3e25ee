# K738: the member `3.0` could not be marked

- **Found by** a model tester. The roll had `3.0` and `3.1`. A postal list with only `3.0` and `4.0` was read as `3` and `4`.
- **Cause.** The reader guessed the number format anew for each file.
- **Fix.** A postal list is read literally. Its number formats are removed only if no ID of the roll has one, so no stored option is needed.
- **Test.** The two `test_ids_have_the_number_format_of_a_roll_*` in `tests/admin/test_postal_commands.py`.
- **Cost.** None.
