# K204: `vote --resume` sent a choice that the member had tried to replace

- **Found by** a model tester, on a pseudoterminal. A member interrupted a cast and voted again for another option. That write stalled or
  failed, and the command advised `--resume`, which sent the first option and said "saved".
- **Cause.** The advice did not depend on whether the new choice was durable.
- **Fix.** A cast that ends before its first progress report, which follows the write, says that the choice may not be stored, and that
  `--resume` could send an earlier one. It says so before it closes, so a second Ctrl-C cannot hide it.
- **Limit.** A member who resumes regardless gets the stored choice. A later process cannot know of a choice that no write recorded.
  Printing the stored choice on `--resume` was rejected, since it would put ballots in logs.
- **Test.** `tests/client/test_commands.py::test_choice_that_is_not_stored_is_not_to_be_resumed`.
- **Cost.** One more line on standard error.
