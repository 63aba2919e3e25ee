# K236: "3 of 3 servers have confirmed; the opening waits for the others"

- **Found by** a model tester, on a busy machine.
- **Cause.** The message had no case for the time between the last confirmation and the opening's commit.
- **Fix.** It names that commit.
- **Test.** `tests/node/test_key_generation.py::test_blocker_names_no_absent_server_once_all_have_confirmed`.
- **Cost.** None.
