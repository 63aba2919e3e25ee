# K186: amendments would fail with the codes on NFS

- **Found by** a model tester, by reading the fix of K82. Shown with the error that flock(2) documents, not on a real NFS mount.
- **Cause.** The exclusive lock was on `codes.csv`, opened for reading.
- **Fix.** It is on that file's directory.
- **Test.** `test_amendment_needs_no_exclusive_lock_on_a_read_only_file` in `tests/admin/test_amending.py`.
- **Cost.** Commands on different codes files in one directory wait for each other.
