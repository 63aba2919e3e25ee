# K127: a copy without the import's options added a member twice

- **Found by** a model tester of the fix of K79. A second computer lacked `codes-import.json`, repeated `amend add M01 --allow-similar`, and both codes counted.
- **Cause.** The first computer derived the code from the folded ID, and the second searched only for the ID as typed.
- **Fix.** Without the options it also searches for the folded ID. A match may be another member, so it refuses and names the file.
- **Test.** `test_copy_without_the_import_options_does_not_add_a_member_again` in `tests/admin/test_amending.py`.
- **Cost.** One more search of the additions. Such a copy refuses a different member whose ID differs only in case, until it has the options file.
