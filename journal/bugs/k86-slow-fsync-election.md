# K86: a slow fsync prevented every leader election

Two model testers found that an fsync of 0.6 to 1 s on one needed server stopped voting after the leader's crash, and that status blamed the network.

**Cause.** A vote took five consecutive fsyncs, three of them on the event loop. After 2.5 s the candidate discarded the votes, and other servers began a new term even sooner.

**Fix.**

- The key directory is written on a thread, at the same time as the database, with two fsyncs. Queued updates share a write.
- Late votes count until the term changes.
- A server that is storing a vote supports no further candidate. So nobody can start a term while a needed vote is on its way, and an unneeded slow server delays nobody.
- A vote that takes over 1.5 s reports a slow disk.

Doubling the timeout was not built: a malicious candidate's failed elections would lengthen it for everyone.

**Tests.** `test_quorum_with_slow_disks_elects_a_leader`, `test_status_names_a_hung_key_directory_that_the_election_needs`, `tests/server/test_key_directory_store.py`.
On real processes, receipts resumed 11 s after the crash, instead of not in 90 s (one run).

**Cost.** The peer protocol is version 5.
