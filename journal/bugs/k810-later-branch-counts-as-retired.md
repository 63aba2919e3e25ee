# K810: a branch that began after a recovery counted as retired by it

A model tester of [the new rule](../decisions/one-rule-for-choosing-a-ledger.md) recovered, restored snapshots from before that, and obtained 20 receipts. Putting back the recovered directories then dropped them without a named root, although a mirror and four trustees held them.

**Cause.** A branch was retired if it lacked a recovery. The ledger cannot tell whether it ended before that recovery or began after it.

**Fix.** The key directories can, since they record the branch on which the servers ran last. If a server's own recorded commit seems retired, copies with the same recoveries need a named root.
A quorum recorded that branch, so every recovery's quorum has such a server. An export has no key directory, and uses a branch's report of the other's loss instead.

**Test.** `test_branch_that_began_after_a_recovery_is_not_retired_by_it`. The export's condition has none, and the random forks' monitor still takes any missing recovery for a retirement.

**A closed branch.** The tester's further lead was that such a branch may have a result, so that dropping it allows a second total. A ledger without a close now retires no copy with one, in a recovery and in an export (both tests are named `test_recovery_retires_no_closed_branch`).
Whoever uploads a close that an earlier recovery dropped can therefore block a recovery of the open branch.

**Not fixed.** If the key directories are put back too, the servers' state equals that of a real retirement, and the later branch is dropped. So it is in an export, unless it holds that report.
The expected failures are `test_recovered_key_directories_retire_no_branch_that_began_later` and `test_branch_that_began_after_a_recovery_needs_a_root`.
A fix needs a `Recovered` entry that names the commits that it drops, which changes the ledger's format. It was not attempted.

**Cost.** A server that missed a recovery and lost its disk waits for a named root, if the branch that it was on is shown.
