# K261: an unwritable standard error ended the cast

- **Found by** a model tester, with `2>/dev/full` and `2>&1 | head -1`: the ballot was not counted. With `>/dev/full` it was, but the command exited with 1.
- **Cause.** The error of a progress line propagated through the client. That of the result replaced the outcome's status.
- **Fix.** `ruvera vote` discards a stream that has failed, and continues. If standard output fails, standard error states the outcome.
- **Test.** `tests/client/test_commands.py::test_failed_output_does_not_hide_a_saved_ballot` runs the command with each stream on `/dev/full`, and failed before.
- **Cost.** Exit status 0 no longer implies complete output.
- **Unchanged.** A prompt that cannot be shown still ends the command, before anything is cast.
