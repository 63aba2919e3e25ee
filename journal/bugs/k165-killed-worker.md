# K165: a killed worker process gave a traceback

- **Found by** a model tester, in `roll import` and `verify`.
- **Cause.** `BrokenProcessPool` was not among the expected errors.
- **Fix.** The message names the cause, and says to repeat the command.
- **Test.** `test_killed_worker_gives_an_error_that_names_the_cause` in `tests/election/test_parallel.py`.
- **Cost.** None: only the message changed.
