# K550: the grace ran while nothing committed

**Partly fixed.** A model found it while it listed what else the malicious servers of a [bare quorum](k436-too-few-holders.md) can withhold. No seed had shown it.

**Symptom.** Three of eight servers were down. One of the others voted for each leader and acknowledged its heartbeats, but signed no round. Nothing committed, yet the whole grace counted as live.
When that server became the leader, it dropped the appended deposit of a timely member, who was not counted.

**Cause.** A leader resigns after 5 s without a certificate, but its successor lists the same servers as live at once. The election between them is too short to count as downtime.

**Fix.** A server is live only if it has a commit of its current leader's term, or of the previous leader's. From the third term on, the attack is thus an ordinary outage: gateways admit nobody, and the certificate lists the pause.
The attack now uses 10.6 s of the test's grace, instead of all 30. Such servers could always cause an outage by stopping, so they gain nothing.

| Option | Assessment |
| --- | --- |
| **A commit in one of the last two terms** | It has no timeout. After a term without a commit, the next leader's servers are live only from its first one. |
| A commit in the current term | Not built. Each failover would take one commit longer. |
| A limit on the age of uncommitted entries | Not built. On the slowest supported disks, an honest commit takes over 7 s. |
| Stop only the grace's count | Not built. Gateways would admit voters during that pause. |

**Open.** A server that signs one round in every few terms keeps the grace running. In four runs with a grace of 30 s, it signed only when no server would otherwise be live.
A deposit's proof then took 14 to 29 s, and each member was counted. One who leaves before the proof, or casts at the very end, may not be.

**Test.** `test_grace_pauses_while_a_server_acknowledges_rounds_without_signing_them`, in `test_withholding_quorum.py`. Without the fix, its member is not counted.
The next test is the strict expected failure of what remains: the proof uses 23.8 s of the grace, and may use the 14 s of two terms.
