# K134: disk stalls no longer paused the grace

A model tester found this regression of [K93's fix](k93-flapping-ledger.md). All disks hung for 10 s of every 11 s through the grace, and no outage was recorded. No voter was lost in those runs.

**Cause.** A server that announced a pending write stayed live for 8 s, and downtime counted only from then. The announcement did not tell a slow disk from a hung one.

**Fix.** A write may wait for two fsyncs, so the server now times each transaction. If none completes in 3.5 s, its disk has stalled: it is no longer live, but its leader keeps the term.
If that leaves no quorum, the leader's rounds say so, and every server starts its downtime 2 s earlier. As in 0.4.0, a stall of 4.5 s or more is an outage, less its first 1.5 s.
The 2 s are a constant, so a malicious leader cannot choose them. A stalled leader hands over only to a quorum that really acknowledges.

**Tests.** `test_disk_stalls_that_prevent_commits_pause_the_grace` fails without the fix.
`test_slow_disks_that_complete_their_writes_are_no_outage` (fsync of 1.7 to 3 s) and `test_stall_of_a_disk_that_the_quorum_does_not_need_is_no_outage` guard against false outages.

**Cost.** `/readyz` and `has_quorum` notice a hung disk after 3.5 s; 0.4.0 took 1.5 s. Each round has one more byte.
A transaction with an SQLite checkpoint takes several fsyncs. On a needed slow disk it can exceed 3.5 s and then counts as a stall, since nothing commits meanwhile. [K255](k255-wal-checkpoints.md) makes that rare.
