# K213: a stopped server's wrong clock let a minority close the election

- **Found by** a model tester. One of five servers was stopped while its clock was a day ahead. When two others later had that error, the result was published two hours early.
- **Cause.** A reading never expired, so errors of different times added up to a majority. Dropping it would let [one slow clock](../decisions/election-clock.md) prolong the grace while a region is down.
- **Fix.** Once a server misses its poll, its clock counts as the median at its last reading, if a majority agreed with that. For the start and the end of the grace, it counts as no later than its own readings either. This caused [K239](k239-stored-median.md).
- **Test.** `test_stopped_servers_clock_error_does_not_add_up_with_later_ones` in `tests/node/test_election_clock.py`, also with slow clocks. The tester's script now counts 20 of 20 (one run).
- **Cost.** A server that stops with a slow clock still does not help to close.
