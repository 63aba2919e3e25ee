# K770: over a slow link, no checkpoint was ever saved

A model tester ran `ruvera status` with a round trip of 400 ms. It never wrote `checkpoint-*.json`, and said nothing, so no later rollback could be detected.

**Cause.** The update had 3 s for all its requests, and suppressed every error.

**Fix.** That timeout is deleted, so the client's own apply, and a failed update prints a warning. The report of a saved checkpoint has 30 s instead of 10 s.

**Test.** `test_checkpoint_is_saved_over_a_slow_link_or_else_a_warning_says_so`.

**Cost.** Servers that hang delay a command for longer.
