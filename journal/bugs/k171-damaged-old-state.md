# K171: a damaged state of 0.4.0 blocked the command

**Found.** A model, while checking the exposure count of damaged states.

**Cause.** That state has no checksum, so it reached the decoder, which raised. Deleting the file reset the exposure count.

**Fix.** As in the page, a state that cannot be decoded restarts with a count of 2. The rules give every higher count the same weight.

**Test.** `test_truncated_state_without_a_checksum_states_the_strictest_exposure`.

**Cost.** That member needs 20 unexposed clustermates.
