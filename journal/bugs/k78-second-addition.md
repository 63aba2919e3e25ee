# K78: `amend add` gave a member a second vote

- **Found by** two model testers of 0.4.0: by a corrected address, from two terminals, and before `amend resume`.
- **Cause.** The check ran once, without a lock, before the restoration, and with a rule of its own.
- **Fix.** The check runs under the lock, after the restoration, and each time that the amendment is signed. The sequence number makes check and commit atomic, also between computers. `IdentityRule` serves the import too, and earlier addresses count. If the ledger has an added member without a row here, no comparison is possible, so the command refuses.
- **Test.** `test_addition_is_checked_again_after_a_concurrent_one` and its two predecessors in `tests/admin/test_amending.py`; `test_addition_is_compared_with_the_members_that_its_command_restores` in `test_restoration.py`.
- **Cost.** A second copy of the files must repeat the first one's additions, or pass `--allow-similar`.
