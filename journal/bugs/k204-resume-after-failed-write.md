# K204: `vote --resume` sent a choice that the member had tried to replace

- **Found by** a model tester, on a pseudoterminal. A member interrupted a cast and voted again for another option. That write stalled or
  failed, and the command advised `--resume`, which sent the first option and said "saved".
- **Cause.** The advice did not depend on whether the new choice was durable.
- **First attempt.** A cast that ends before its first progress report, which follows the write, says that `--resume` could send an earlier choice.
  We kept that, but the tester's script resumes regardless.
- **Fix.** The command durably erases the stored choice before it prompts for another.
- **No fix possible** for `--choice` on a disk that takes no write: nothing can record the new choice, so only the message applies.
  Printing the stored choice on `--resume` was rejected, since it would put ballots in logs.
- **Tests.** `tests/client/test_commands.py::test_resume_sends_no_choice_that_the_member_replaced_at_the_prompt` and `::test_choice_that_is_not_stored_is_not_to_be_resumed`.
- **Cost.** After Ctrl-C at that prompt, the member must choose again instead of resuming.
