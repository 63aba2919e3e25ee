# K30: one overstated wait seats the reserve early

An earlier review by a model found it, in simulation.

**Cause.** A new process did not know how long the ledger had been down, and so believed any stated wait for five minutes.

**Fix.** Only an outage in the ledger explains a stated wait, and only while a voter waits who arrived within 20 s of its end. That alone broke
`test_voters_who_failed_over_are_not_held_for_close_past_their_timeout`: a restart loses the measured waits. For those who arrive
just after a restart or outage, a second voter's statement now replaces them.

**Test.** `test_restart_or_earlier_outage_does_not_explain_an_overstated_wait`.

**Cost.** After a restart, a single cast that is over 20 s older than all others may have to vote again.

## False reports

Two false reports kept a voter out of the last cluster. A last roster of the grace now ignores all reports while 60 s are left and no cluster of the grace has one.
The [reports of invented clusters](k22-attacked-voters.md#invented-clusters) are ignored too. A known invalid dealer can therefore dissolve one more roster, within the grace's limit of two.
The test is `test_voter_with_two_false_reports_is_counted_in_the_last_cluster`.

## Remainder

Each case has an expected failure in `tests/simulation/test_unavoidable_losses.py`.

- A wait within a long outage has no witness. The liar's frames equal those of a voter who cast when it began. Two liars also suffice just after a restart.
- Accomplices who form the reserve and leave equal any voters who leave. A larger reserve only needs more of them.
- A report reveals no share, so no server can check it, and a short grace has no time to try. A checkable one would reveal a pairwise key, and we did not attempt that.
