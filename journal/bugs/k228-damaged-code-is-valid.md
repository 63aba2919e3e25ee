# K228: a damaged code was called valid

- **Found by** a model tester. With one changed character in `codes.csv`, `helpdesk lookup` said "valid", and `non-voters --with-codes` exported the code.
- **Cause.** Both read the voter index without the code's checksum.
- **Fix.** The look-up says "unknown", and the list omits the row with a note. Every message on a damaged code says to restore its row. A damaged row of `codes-amendments.csv` still stops the commands that need all additions, since its voter index is unknown.
- **Test.** `test_damaged_code_of_the_import_is_neither_valid_nor_exported` in `tests/admin/test_command_messages.py` failed before. The tester's script shows the new output.
- **Cost.** About 9 µs for each exported code. A list without codes does not check them.
