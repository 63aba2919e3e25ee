# K142: a file system without groups refused amendments

- **Found by** a model tester, by reading the fix of K133; reproduced with an injected error.
- **Cause.** Copying the group tolerated only `EPERM`, not `ENOTSUP` or `EINVAL`.
- **Fix.** After any error the new file keeps its own mode, which is 0600 for codes.
- **Test.** `test_file_system_without_groups_allows_amendments` in `tests/admin/test_amending.py`.
- **Cost.** On such a file system, a group's access to the file ends with each amendment, without a message.
