# K122: a wiped server fetched a dropped log

- **Found by** a model tester, as a regression of 0.5.0. A wiped server that started beside the holder of a dropped log fetched that log, and later exited.
- **Cause.** With an empty disk, it did not know of the recovery that had dropped that log.
- **Fix.** A server without consent fetches nothing that lacks a recovery which a key directory proves.
- **Test.** `test_wiped_server_of_the_recovered_ledger_fetches_no_dropped_log` in `tests/consensus/test_rollback.py`.
- **Cost.** It needs the larger key record of [K123](k123-recorded-commit.md), about 10 KB with 200 servers.
