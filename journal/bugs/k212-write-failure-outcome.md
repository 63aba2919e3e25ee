# K212: a full disk ended `ruvera vote` without an outcome

- **Found by** a model tester. A write failed after the confirmation, and the ballot was counted, but the command printed only the disk's error.
  Also, one failed write during the prompt ended the later cast, although the disk was healthy again.
- **Causes.** The command handled only an interrupt. `VoterClient.cast` raised the old error of the background task before it tried a write.
- **Fix.** The error says that the outcome is unknown, and what to do. A cast discards the earlier error, and fails only if its own write does.
  Like every error, this one prints no JSON.
- **Tests.** `tests/client/test_commands.py::test_choice_that_is_not_stored_is_not_to_be_resumed` and
  `test_slow_storage.py::test_write_that_failed_before_the_cast_does_not_end_it`.
- **Cost.** None.
