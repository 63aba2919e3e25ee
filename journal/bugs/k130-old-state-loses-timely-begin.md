# K130: a timely voter with a state of 0.4.0 was too late

**Found.** A model tester of the fix of K69. The member tried before the opening, cast in time with 0.4.0, upgraded, and cast again in the grace.

**Cause.** 0.4.0 took any join as proof of a timely beginning. We derived `began_in_time` from that only for version 1 states.

**Fix.** Both clients derive it for every state that lacks the field.

**Test.** `test_join_in_a_state_of_an_earlier_release_shows_a_timely_beginning`, and its counterpart in `voter.test.ts`.

**Cost.** None.
