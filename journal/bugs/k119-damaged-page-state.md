# K119: a damaged state blocked the member in that browser

**Found.** A model tester truncated the state in IndexedDB. Every later visit said "something went wrong".

**Cause.** Nothing replaced a state that could not be decoded. The first fix of K73 also refused if both copies were damaged. That sent the
member to another device, whose exposure count is 0.

**Fix.** Both clients replace such a state with one whose exposure count is 2, which the exposure rules treat like any higher one. A state
of a later version is still refused.

**Test.** "a damaged state is replaced" in `voter.test.ts`, and `test_cast_after_a_damaged_state_states_the_strictest_exposure`.

**Cost.** That member needs 20 unexposed clustermates.
