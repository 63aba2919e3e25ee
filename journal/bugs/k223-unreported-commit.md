# K223: a committed amendment was not reported

- **Found by** a model tester. With its output on a full disk, `amend reissue M1 M2` committed the first, and printed only "No space left on device".
- **Cause.** Only errors of the officer's files named the commit.
- **Fix.** An error of the output names it too, and says that the command stopped there.
- **Test.** `test_commit_is_reported_if_the_output_is_on_a_full_disk` in `tests/admin/test_command_messages.py` failed before. The tester's script shows the new output.
- **Cost.** None: only the message changed.
