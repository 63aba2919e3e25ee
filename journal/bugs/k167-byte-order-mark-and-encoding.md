# K167: a wrong `--encoding` hid the column of IDs

- **Found by** a model tester. A UTF-8 list with a byte order mark, read as cp1252, got addresses as IDs.
- **Cause.** The mark became part of the first column's name.
- **Fix.** That combination is refused.
- **Test.** `test_byte_order_mark_contradicts_another_encoding` in `tests/admin/test_roll_commands.py`.
- **Cost.** A file that has the mark of UTF-8 but another encoding must be saved again.
