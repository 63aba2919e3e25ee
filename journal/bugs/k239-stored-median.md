# K239: a stopped server kept a brief error of the median

- **Found by** a model tester of [K213's fix](k213-stopped-servers-clock.md). Three of five clocks were wrong for 9 s. Later, two wrong clocks ended the admission early, or blocked the close.
- **Cause.** That fix replaced a correct reading by the median of one moment, and kept the lowest median since.
- **Fix.** A server keeps both the reading and that median. If they agree, nothing moves them. Otherwise the median counts until the answering clocks form a majority of all, and decide between the two.
- **Remainder.** If the majority's error shrinks directly to a minority's, two clocks face two. That looks like K213, so the median still counts. The stopped server's readings cannot close the election early.
- **Test.** `test_stopped_server_does_not_keep_a_brief_error_of_the_median` in `tests/node/test_election_clock.py`.
- **Cost.** One more sort of the clocks each second.
