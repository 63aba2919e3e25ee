# K123: a full start ignored the commit in a key directory

A model tester attacked the [fix of K9](k9-rolled-back-directories.md). Two of five machines returned from snapshots, one lagged, and two had current keys but no current data.
A full start lost 20 receipted ballots, although two servers knew of them.

**Cause.** The record only kept its own server from counting as data.

**Fix.** The record now holds the commit's certificate and recoveries. A server without data offers it, and no server without consent votes until its log has that commit, or one that supersedes it.
[K181](k181-unanswered-holder.md) says when a recovery gives it up. Refusing only this server's own vote, as the report suggested, would still have let four snapshots start without it.

**Tests.** `test_commit_in_one_key_directory_prevents_a_start_without_it` and `test_recorded_commit_that_a_recovery_dropped_prevents_no_full_start`.

**Cost.** The record grows to about 10 KB with 200 servers. A server without data votes about 3 s later.
