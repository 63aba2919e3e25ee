# K922: repeating the addition of a postal voter advised a reissue

A model tester's lead, reproduced with scripted servers on both copies of the officer's files. `amend add` said that `amend reissue` gives a new code, which would have cleared the member's mark.

**Cause.** Both refusals treated every member without a working first code alike.

**Fix.** They say that the member votes by post, and advise nothing.

**Test.** `test_repeated_addition_of_a_postal_voter_advises_no_reissue`. **Cost.** None.
