# K141: a committed extension could be missing from the officer's files

- **Found by** a model tester, by reading; reproduced against scripted servers. A recovery then dropped the extension for good.
- **Cause.** Another command read the staged extension, saw that its sequence number was taken, and deleted the file. Meanwhile `amend extend` had signed again into that file.
- **Fix.** Each sequence number gets its own file. Likewise, the history's lock is now on the directory of its pending file, which two symbolic links share.
- **Test.** `test_extension_that_is_signed_again_outlasts_the_deletion_of_its_first_file` in `tests/admin/test_restoration.py`.
- **Cost.** One more small file each time that an extension is signed again.
