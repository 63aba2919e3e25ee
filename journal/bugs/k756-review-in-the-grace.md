# K756: `ruvera vote` refused a member who read the review across the closing time

A model tester found it on a terminal, with every answer given as an option. The review appeared 10 s before the closing time, and "cast", typed 5 s into the grace, got `too_late`.

**Cause.** The command recorded the beginning only if an answer was missing. The review has a condition of its own.

**Fix.** One function, `needs_prompt`, says whether the ballot is shown. The command then records the beginning, connects, and announces an earlier ballot.

**Test.** `tests/client/test_commands.py::test_vote_begins_before_the_review_of_given_answers`.

**Cost.** None.
