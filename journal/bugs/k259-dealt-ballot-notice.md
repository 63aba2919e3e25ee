# K259: the prompt called a choice erased that was then counted

- **Found by** a model tester of [K242](k242-prompt-erases-silently.md). After Ctrl-C in a stalled cluster, the member read that A was erased and typed B. A was counted, and the outcome was `already_voted`.
- **Cause.** A dealt attempt must be resolved first, but the notice ignored the stage.
- **Fix.** With a dealt attempt, each prompt says that the earlier ballot may still be counted, and that the new choice counts only if it fails.
- **Test.** `tests/client/test_commands.py::test_prompt_says_that_a_dealt_ballot_may_still_count` failed before.
