# K133: an amendment reset the mode of its file, and replaced a symbolic link

- **Found by** a model tester of the fix of K82. A helpdesk account lost access, or read a replaced code at the link's target.
- **Cause.** The file is now replaced by a rename instead of appended to.
- **Fix.** The rename goes to the link's target, and the new file gets the old group and mode.
- **Test.** `test_file_of_amendments_keeps_its_mode_and_its_symbolic_link` in `tests/admin/test_amending.py`.
- **Cost.** The officer needs write access to the directory of the link's target.
