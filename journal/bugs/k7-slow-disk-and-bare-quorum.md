# K7: a slow disk or a restart stops a bare quorum

Known from the simulation, and shown on real processes by a model tester.

**Fixed: an fsync of 2.5 s.** The leader stepped down before the first signature. See [K93](k93-flapping-ledger.md) for the fix.
`test_slow_server_stays_live_if_the_quorum_needs_it` has its 2.5 s case again. On real processes with 2.6 s, 45 of 45 voters got receipts instead of none.
Every timeout has a maximum, so there is still a limit. The tests cover 3 s.

**No fix: a restart while exactly `Q` servers run.** Take six servers, `Q = 4` and `f = 1`. D and E are down, A, B and C run, and X restarts. A and B see the same in two histories:

1. X has its disk, and nothing else happened.
2. C is malicious. It committed a subtotal with D, E and X, whose voters have receipts. X came back with yesterday's disk.

A rule that resumes in the first loses receipts in the second. The key directory does not help, because a restored machine has both directories rolled back.
The same argument, without X, shows why three of five cannot commit. The ledger resumes when one more server returns, and the grace pauses meanwhile.
`test_bare_quorum_resumes_after_one_restart` is the expected failure.

**Cost.** That of [K93](k93-flapping-ledger.md) for the slow disk.
