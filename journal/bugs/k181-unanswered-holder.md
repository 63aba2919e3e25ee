# K181: a recovery dropped the ballots of a holder whose link failed for 12 s

A model tester cut off the only holder as the others started. They recovered after 10 s and lost 40 of 40 receipted ballots, although every key directory proved that commit.

**Cause.** A consent gave up every commit that only a key directory proved.

**Fix.** A consenting server gives it up only once every server has answered that it lacks it. No timer ends that wait, and status names the missing servers.
`--discard-unavailable-commits` skips it, and so does a log with the signed close. We rejected a timeout of 60 s, since a longer fault loses the same ballots.

That option is now more common, and a changed test showed that it also gave up a supplied commit which contradicts the server's own. It no longer does.

**Tests.** `test_recovery_that_lacks_a_recorded_commit_waits_for_every_server` and `test_only_a_quorum_of_operators_discards_a_recorded_commit`. The script now loses 0 of 40 (one run).

**Cost.** A recovery that drops commits while a server is gone or silent needs that option from `Q` operators. `ruvera recover` says so if its own log is too short.
