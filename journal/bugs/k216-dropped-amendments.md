# K216: clients kept amendments that a recovery had dropped

- **Found by** a model tester. An open ballot kept a dropped extension's closing time. `ruvera receipt FILE` of a dropped addition gave no verdict.
- **Causes.** A device kept the latest closing time of all servers, since one can omit an extension. The command did not handle `not_on_roll`.
- **Fix.** A device that is not casting leaves a gateway that proves an earlier time, and adopts that time once `f + 1` servers, and at least two, agree.
  The command says that the ballot is not in the count.
- **Tests.** `tests/protocol/test_begin_time.py::test_open_ballot_follows_a_dropped_extension_once_enough_servers_agree`, the page's vector "dropped extension",
  and `tests/client/test_receipt_command.py::test_file_of_a_dropped_addition_is_not_in_the_count`.
- **Cost.** `f` more connections for an open ballot after such a recovery. A running cast keeps the later time until it ends.
