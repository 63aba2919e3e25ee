# The independent check of the two-phase ledger

A model that wrote none of the product brought the [independent check](../decisions/independent-check-harness.md) up to the
promises of 0.4.0 and ran it. It is no expert audit. Each figure is from one run on a shared 32-core machine, at
a load average of 25 to 45. No run broke a promise. The [last repetition](#repeated-after-the-last-fixes) had one failed scenario, since replaced. Two fault scenarios [missed their limits](#the-first-cluster-after-a-long-outage), and now pass.

## What is promised, and what checks it

| Promise | Check | New |
| --- | --- | --- |
| P1: a receipt is final | `receipts`, `durability` | The signatures that its `kind` needs, not a majority's. The inclusion proof is recomputed. `Q` disks hold it whenever all servers are killed |
| P2: exposure is bounded | `exposure` | |
| P3: disjoint sets of ten or more | `subtotals` | The full attester quorum, only voters of the cluster's opening, and the recomputed `prefix_digest` |
| P4: an answer in 5 minutes, and no wrong outcome | `answers` | `closed` and `wrong_code` must hold for every device with that code. A current code gets no rejection, and a timely cast no `too_late` |
| P5: no early result | `result_secrecy` | |
| One total | `one_total` | The closing root is recomputed from the ciphertexts. No honest key directory names another, and each records its decryption |
| P6, P7: an exact count, on one ledger | `tally`, `agreement` | Every served checkpoint has its quorum. One beyond the final ledger was ignored, and now fails |
| P8: catch up before answering | `catch_up` | |
| A recovery is public, and waits for the officer | `recovery`, `resumption` | `Q` statements; no cluster or grace entry before the officer's signed count of amendments |
| Amendments last | `amendments` | The officer's signatures |
| Timely voters count, and the grace is kept | `timely_voters`, `deadline` | The wait for the officer is an outage |

Each new condition has a corrupted history that it must detect. No check has an exception for a fork.

`docs/formats.md` lacked five things that a checker needs: the closing root's `member_count`, how strings and
lists of points are hashed, the kinds of amendment, the manifest's key fields, and the closing record's fields. We
read those in the product's code, and added them to the page.

## Scenarios

Five servers now survive one loss. Scenarios that need a bare majority moved to six, with unchanged loads and limits.

| Scenario | Change |
| --- | --- |
| Old disks beside stale servers | Two restored and two stale servers are a quorum. They must issue no receipt |
| Duplicate identity | Of six, the replaced process would complete the leader's quorum. Of three, each process would complete one |
| `leave_majority_without_quorum`, new | Four of five issue receipts, and three none |
| `recover_old_disks_after_result`, new | Five of eight consent to a log from the middle of the vote. They serve nothing until a server with the close returns |
| Both other recoveries | The officer resumes after 10 s |

These 22 passed on their first run, on the product of `a14c17b`. 21 counted every timely voter. With 4 of 17
servers malicious, 2 were uncounted, and the longest cast took 98 s. A withholding follower left none uncounted; it
was [65](final-independent-check.md) before.

### The malicious server on real processes

The old test kept it from leading, had it invent no clusters, and required half of the receipts. Simply requiring all
would exceed the threat model: the grace was 22 s, and one server may block voters for 150 s. A grace of 300 s
would make the test last over six minutes.

`run_leader_with_every_attack` replaces it, with the same rate and duration. The attacker is the leader when it
starts. Further voters arrive until each of the first has an outcome, and **every** connected one needs a receipt.
Then the servers' clocks jump past the grace. It takes 95 to 120 s, and all had receipts in both complete runs.

Two wrong turns were the harness's own:

- It paused leaders until server 4 led. Servers 0 and 1 then alternated for good, so the attacker is server 0.
- It reported an honest server's decryption share before the close. The attacker had submitted 16 random bytes
  in that server's name, since the entry is unsigned. The check now counts only values of a share's size.

The attacker caused 6 to 7 further elections of the same honest leader in a run, most raising the term by 85.

## Upgrade from 0.3.0

`tests/independent/upgrade.py` kills all servers and devices at once in each phase, at 30 casts a second: 0.3.0,
today's code without a commit, 0.3.0 again, and today's code twice. Devices resume from their stored state. Each
server's counts must equal the counted voters' choices, and `ruvera verify` gets every receipt.

| Servers | Today's code before the return to 0.3.0 | Receipts | Counted | Lost |
| --- | --- | --- | --- | --- |
| 5 | 3 servers for 15 s | 2,051 | 2,051 | 0 |
| 8 | 5 servers for 15 s | 1,155 | 1,155 | 0 |
| 5 | All, patched so that the leader drops the certificate that would commit | 1,300 | 1,300 | 0 |

The last run has the harder case: the servers had prepared and locked entries of the new protocol, 0.3.0 then
committed beyond them, and the second upgrade had to prefer the log to those locks. That patch is not committed.

## Availability under crashes

`python -m benchmarks.fault_scenarios --servers N`, at `da76b35`, with unchanged limits and traces. A minority is 1,
2 or 3 servers. The same 16 scenarios passed at each size, and every connected honest voter got a receipt.

| Longest time without a receipt, s | 4 servers | 6 | 8 | 8, [earlier](../measurements/fault-scenarios.md) at `ed4228e` |
| --- | --- | --- | --- | --- |
| Leader killed, paused or partitioned | 1.3 to 1.8 | 1.2 to 1.5 | 1.4 to 1.7 | 1.2 to 1.5 |
| Region killed or partitioned | 1.3 to 1.5 | 1.5 to 1.6 | 1.5 to 1.6 | 2.2 to 3.7 |
| Minority wiped or rolled back | 1.1 to 1.3 | 1.1 to 1.4 | 1.2 | |
| Majority paused, after its return | 1.6 | 1.8 | 3.0 | |
| Every server killed, also with a minority's disks | 2.6 to 2.9 | 2.8 to 2.9 | 3.3 to 3.7 | 3.4 to 3.5 |
| Minority faults across the close | 0.5 to 0.9 | 0.4 to 1.6 | 1.0 to 1.1 | 1.6 to 3.7 |
| Every server killed across the close | 4.9 | 5.5 | 4.8 | 5.4 |
| Coordinator killed or paused after its certificate | 1.7 to 2.0 | 1.7 to 2.0 | 1.6 to 1.9 | |

Of 23 further scenarios on 8 servers, 21 passed. The other 16 faults of a coordinator under load were not run.
The 30 voters of `thirty-*` now wait 47 to 52 s, because they cast within the last minute and the lobby holds them
past the close. Those faults therefore happen during the grace.

### The first cluster after a long outage

| Scenario | Required receipts missing | Longest gap, s (limit) | [Before](final-independent-check.md), also with one driver process |
| --- | --- | --- | --- |
| `no-majority-6-minutes` | 6 | 8.7 (30) | 10; 10.9 |
| `no-majority-6-minutes-partition` | 3 | 15.9 (10) | 13; 17.9 |

Each run had one aborted cluster, without a proof, and it holds every one of these voters. It had the 20 oldest
casts, and four or five of them reached the client's timeout within 3 s of the first. All 20 got `no_receipt`, some
over 25 s after other voters' receipts had resumed. The suspected cause is that the lobby seats the oldest first, whose
devices then leave in the middle of the round. We did not trace why the rest could not dissolve. The single driver
process peaked at 90% of a core, which may add to the gap. Neither scenario was repeated.

**Cause.** A gateway gave a cast a ticket until it was 280 s old, but gave a device that had just arrived 5 s at any age. After an
outage every device has just arrived. In virtual time, 20 casts that returned in their last second or two aborted
their cluster (`test_casts_that_are_about_to_time_out_do_not_abort_a_cluster`). The limit now has no exception, and
is 275 s, which leaves a device's timeout for the round. The lobby is unchanged. We did not measure the two changes separately.

One run of each scenario then passed, with no required receipt missing. Receipts resumed after 4.0 s and 6.8 s.

## Repeated after the last fixes

Another model that wrote none of the product compared the checks with the current docs, and added those that were missing. Each
has a corrupted history that it must detect. No limit, timing, workload or seed changed.

| Promise | New check |
| --- | --- |
| A receipt from the HTTP API proves a counted ballot | `lookups` |
| A device accepts one roster for a join, and signs one set for a cluster | `equivocation` |
| A join states its device's earlier sums, and each counted set has enough companions | `balance` |
| Encrypted shares reach no disk or log | `share_storage`, for one share of each of 50 deals |
| An abort needs a valid dissolve proof, or `f + 1` statements | `aborts` |
| One cluster reserves a voter at a time, and never under a barred coordinator | `reservations` |
| Evidence has `min(5, majority)` holders in two regions | `holders` |

| Product | Jobs | Scenarios passed | Timely, uncounted voters | Longest cast, s |
| --- | --- | --- | --- | --- |
| f37f356 | 8 | 23 of 23 | 2 with four malicious servers; 1, exposed, in `recover_while_open` | 90 |
| e5009a7 | 12 | **22 of 23** | 1 with four malicious servers; 1 with a forging follower | 101 |

The second run followed further changes to the lobby and to the transfer of locks. Later commits were not checked.

**`recover_old_disks_after_result` failed at e5009a7**, because `ruvera verify` found no evidence for one subtotal of 19 ballots.
Every check of the history passed, so the count and the receipts were right. That subtotal's holders were servers 0, 2, 3, 4
and 5, exactly the five whose disks the scenario rolls back. The threat model states this limit of five copies. The scenario
therefore requires more than is promised, and fails whenever one of about nine later clusters draws those holders. We neither
changed nor repeated it.

**The replacement** has the same faults, load and timing. It reads every disk before and after the rollback. The new check
`evidence` requires that the record lacks exactly the subtotals whose last copy the rollback deleted, and that none of their named
holders was intact. `ruvera verify` must exit with 3 then, and otherwise with 0. Comparing only the named holders would be wrong, because
the backup in a third region may keep a copy. A sixth copy would survive this scenario, but no fixed number survives the rollback of a
quorum of 200, so the product is unchanged.

The checks `key_proofs` and `decryption` now verify the formulas that `docs/formats.md` gives for the key generation and the
counts. The model that wrote these three checks had read the product's code, and changed parts of it.

## Not covered

- A recovery that drops receipts or amendments runs only in `tests/admin` and in the simulation.
- The checks do not verify ballot proofs, complaints or the chain of rejoin nonces.
- Invented clusters reserve the first free voters of the roll, and this harness's voters come from its end. Only
  the simulation has them block waiting voters.
- No scenario has endorsers beside a malicious server: they need `Q >= 3 (f + 1)`, and 17 servers have `Q = 11`.
