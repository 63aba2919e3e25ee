# K179: earlier aborts keep reported voters out of the last cluster

A model tester found it by reading. We reproduced it in simulation: after an extension, voters with one report each stayed uncounted.

**Cause.** The last roster omits reported voters after two reported aborts in the grace. That count survived an extension. After a snapshot from the grace, it also included every earlier abort.

**Fix.** Each `GraceStarted` entry resets it.

**Test.** `test_reports_in_an_earlier_grace_keep_no_voter_out_of_the_last_roster`. The snapshot has no test of its own.

**Cost.** Dealers of invalid shares can dissolve two more clusters for each extension.
