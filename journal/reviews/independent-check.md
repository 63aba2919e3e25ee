# Independent check of the promises

A model that wrote none of the product did this check. It is no expert audit.

## Promises and checks

| Promise | Check |
| --- | --- |
| P1 | A separate verifier, written from `docs/formats.md`, checks each receipt's majority of signatures, Merkle proof and verdict. After close, every server must return that receipt and hold its ledger leaf. No ballot reported as "not saved" is counted. |
| P2 | Not observable in a history. The device's rules were read, not tested. |
| P3 | Subtotals are disjoint and hold 10 to 50 voters. Nine voters store nothing. |
| P4 | Every connected honest device has an answer within 300 s. No voter has two receipts. |
| P5 | `/v1/result` and `/v1/record` refuse on every server until close. Data directories were not analyzed. |
| P6, P7 | Every server's counts equal the choices of the devices that made the stored commitments. `ruvera verify` accepts the record. |
| P8 | No server denies a receipt issued before its restart, or more than 5 s ago. |
| Documents | Bursts from 10 up get receipts; distinct errors for a wrong code, an early and a late vote; invalid input stops no server; disks can be replaced one at a time after `/readyz`. |

## Method

All runs use real server processes on one machine. The history checker imports nothing from Ruvera.

- 86 hand-made scenarios for `ruvera simulate`, on 3, 4, 5, 9 and 25 servers: bursts, a dropout at
  each step, double voters, all behaviors, slow devices, overlapping faults and faults across close.
- 8 runs of a separate driver on the client library and HTTP API, each with about 900 voters and
  its own fault injection. Four draw random minority faults. Three connect a majority of stale
  servers while every current one is paused. One sends invalid frames and HTTP requests. These runs
  count refusals, but do not fail on them.
- 36 unusual or malformed CSV files.

Not checked: power loss, full or corrupt disks, clock skew, browsers, and more than 25 servers.

## Results

| Commit | Scenarios with all required receipts | Driver runs passed | CSV cases passed |
| --- | --- | --- | --- |
| 69c26ad | 80 of 86 | 7 of 8 | 36 of 36 |
| 62e67b6 | 82 of 86 | 8 of 8 | 36 of 36 |

No run had a wrong count, a lost receipt, an early result, a stale answer or a server that stopped.
The slowest answer took 285 s, without a majority. The four scenarios of finding 5 first required
receipts too. They now require only safety, since P7 permits refusals without a majority.

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | `/readyz` answered 200 before a wiped server had fetched its evidence. With 3 servers, wiping the next one 0.3 s later destroyed the last copy, and the record could not be exported. | Fixed in 62e67b6. A cluster that commits after the first scan is still repaired only by the second, 30 s later. |
| 2 | One dropout and one dealer of invalid shares left the last cluster waiting 12 s for confirmations that could not arrive. The drain ended, and all 20 honest voters got `closed`. | Fixed in 0cbe7aa. |
| 3 | At 6 voters a minute, a cluster of 12 was sealed 27 s before close, and the last 3 voters got `vote_again`. | Fixed in 19c4497: 15 of 15 receipts. |
| 4 | An upgrade header that is not UTF-8 logged an error with a traceback. | Fixed in 7739e4d. |
| 5 | With no majority from 4 s before close to 11 s after, 15 to 17 of about 180 voters had cast before the fault and got no receipt, nearly all as `closed`. The failover grace runs on wall time. | Fixed in 38daa80 for voters whom a server saw; see [the drain](../decisions/drain.md). Counting live time would also admit casts made after close. |
| 6 | If the last cluster dissolves, members with a 3 s round trip miss its replacement. | Fixed in 38daa80. A first attempt to hold the lobby for them exceeded the 20 s drain, and refused 30 voters instead of 2. |
| 7 | The last cluster fails as a whole if 8 of 32 members deal invalid shares (5 of 30 do not cause this), or if 8 of 20 vanish after confirming. Each dissolve removes one dealer. | Invalid shares: mostly fixed, see below. Vanishing members: [not fixable](../decisions/drain.md#not-fixable) without 10 other voters. |
| 8 | Minority faults around close left up to 6 voters of a driver run without a receipt. With invalid frames from a quarter of the devices, one of three runs left 40. | The cause of the runs with 6 and 40 is fixed, see below. Those with 1 and 3 are open. |

Findings 5 to 8 are refusals with an exact count, but after close these voters cannot vote again.

## Follow-up on findings 7 and 8

A second model did this part.

**Wrong guess.** The clients logged "server sent an invalid frame", but only in the runs whose devices
corrupt their own frames. The messages match the answers to those frames, such as a refusal of a
malformed frame or a poll for an invented cluster ID. No client logged it in the simulations below.

**Cause.** The ledgers of both runs have clusters that a server opened after its pause, with 19 and 12
of 25 members already in another cluster. The server had read the tickets and rosters that were
queued in its sockets, while the gateways had resubmitted them elsewhere. The few members who dealt
could neither finish nor dissolve. Before close such a cluster is aborted and exposes them; at close
they get no receipt. The run with 40 also had clusters with over a third of faulty members.

**Fix.** After a pause of 1.5 s, or its eviction from the live servers, a server discards tickets and
rosters for 0.5 s, and holds the remainder until the gateways have refreshed theirs. This delays a
valid ticket by up to 3 s. Timestamps were not used, because they depend on the clocks.

| Honest voters without a receipt; 32 seeds, 5 simulated servers | Before | After |
| --- | --- | --- |
| 160 voters, one pause of 1.6 to 7 s, starting 4 to 10 s before close | 15, in 8 seeds | 0 |
| The same with a partition | 6, in 1 seed | 0 |
| 24 voters and 8 dealers of invalid shares; a dissolve names each dealer with two reports | 744, in 31 seeds | 192, in 8 seeds |
| The same, and members choose among the invalid dealers by their own position | | 24, in 1 seed |

The driver was not run again on real processes. Members still report the first share that they cannot
decrypt, so such dealers cost one dissolve each.

**Open.** The runs with 1 and 3 refusals had a further failure 3 to 4 s after close; those voters never
dealt, and missed the last cluster. One voter of 343,000 was refused on 200 machines under overload,
with close 6 s after the last cast. The reports hold no timeline for a device, and a simulated surge
strands nobody. The client's overload backoff, which can exceed those 6 s, is the unconfirmed suspect.

New tests of the load control found two more bugs, both fixed: a congested former leader kept a
concurrency limit as low as 1, and a gateway stayed local after its traffic had ended.

## Review of changed tests

| Commit | Judgement |
| --- | --- |
| 92d6579 | As strict. The coordinator blocks at the same step and still gets the real signal. |
| 9bc505e | 2 s looser in absolute time, with the same slack over a drain that 242eb08 lengthened by 2 s. The limits followed the constants, so these tests could not catch a longer drain. They state seconds again. |
| 69c26ad | As strict as before deb1ba1: the first frame must arrive, and none from the invalid message on. |
| deb1ba1 | Weaker: it also passed if no frame was ever delivered. Restored in 69c26ad. |
| ff0ceff | Changes each seed's workload: the mean number of voter batches rises from 2 to 2.5, with the same checks. Earlier seeds no longer reproduce. |
| 3ded4e5 | Stricter: it keeps all cases and adds a follower as the gateway. |
| 5628804, b0676de, 200b916 | As strict. They follow a shorter handshake and a new message text. |
| 3db05dd | Still requires the rejection of a changed roll key, but names a block of 8 voters instead of one. |
| 5ecaca1 | Stricter: the P5 monitor also reads the entries that travel with acknowledgements. |

## Repeat at 0bd3b16

A third model, which wrote neither the product nor the checker, read the checker and ran it unchanged.
It compares recorded client histories with P1 and P3 to P8. P2 remains unobservable, and P5 is checked
only at the API. No run had a wrong count, a lost receipt, an early result, a stale answer or a server
that stopped.

| Scenarios with all required receipts | Driver runs passed | CSV cases passed |
| --- | --- | --- |
| 84 of 86 | 8 of 8 | 36 of 36 |

Both failures are open findings: 6 (2 voters with a 3 s round trip) and 7 (12 voters, after 8 of 20
members vanished). The scenario with 8 dealers of invalid shares now passes.

Running this beside the [fault scenarios](../measurements/fault-scenarios.md) saturated their 20 cores, and halved the
drivers' load. The drivers therefore ran a second time, with the same seed and less competing load.

| Driver runs | Casts in each | Honest casts refused at close | Safety violations |
| --- | --- | --- | --- |
| First, saturated | 394 to 565 | 31, 75 and 30 with stale servers; 3 with random faults on 9 servers; 0 in the other four | 0 |
| Second | 845 to 904 | 0 in all eight, including the two that refused 6 and 40 in finding 8 | 0 |

Saturation delayed the faults, so the majority returned 1 to 5 s before close instead of about 12 s.
**A majority that returns shortly before close does not reach every waiting voter.** Some of those
refused had cast over 50 s before close. The client's backoff is the likely cause, but the histories
hold no connection times. This is open.

## Repeat for 0.2.0, at 250f14e and e8cc3c6

A further model, which wrote none of the product, ran the checker and added plans for the close. Each
plan runs 3 to 8 real servers, and records the time, server and tag of every device frame and failed
connection. All the earlier safety checks apply, and these:

| Documented promise | Check |
| --- | --- |
| No late ballot is counted, except for 5 s around a server failure. | Late voters cast throughout the drain. The stored subtotals must omit them, and they must get `closed`. |
| A voter who reached a gateway in time is served. | A receipt is required if a Hello went to a running server 0.1 s or more before close, and 10 voters cast in time. |
| The drain ends within 150 s, and ordinary traffic has its result within 30 s. | Every server is polled for the result. |
| P4 | Every connected honest device has an answer within 300 s, also in a drain of 150 s. |

The plans cover no fault; leader, majority and total failures around close; outages of up to 60 s;
stalled clusters; and faults that repeat through the drain. Clock skew, browsers, overload at close and
more than 8 servers were not checked.

| Commit | Scenarios | Driver runs | CSV cases | Close plans |
| --- | --- | --- | --- | --- |
| 250f14e, arrival logs | 85 of 86 | 8 of 8 | 35 of 36 | 25 of 27 |
| e8cc3c6, arrival tokens | 84 of 86 | 8 of 8 | 37 of 37 | 25 of 30 |

No run had a wrong count, a lost receipt, an early result, a stale answer or a server that stopped.
The slowest answer took 285 s. Without a server fault, no voter who first cast after close was counted;
with one, the latest cast 4.53 s after it. Ordinary traffic had its result after 7.8 to 9.8 s, and
8,000 voters at 40,000 a minute after 8.2 s.

| | Finding | State at e8cc3c6 |
| --- | --- | --- |
| 9 | **After a pause of a majority, voters who cast up to 27 s before close are refused.** A resumed server reads the pause as event loop lag, and resets its queued connections. Since 93613c5, a device waits out a growing backoff for each of its hedged connections in turn: 22 to 40 s after four resets, against 2 to 4 s before. No gateway expects it back. | Open; a regression |
| 10 | After 45 s without a majority, the last two servers restart with the others, 10 s after close. They forget whom they redirected, so the last cluster is sealed while devices are in their 10 to 20 s backoff. All six runs refused 1 to 6 of 73 to 95 voters. | Open. The documents permit the refusal, but also promise the wait. |
| 11 | With the leader killed every 6 s, the election stayed open until the kills stopped: the result came 312 s after close. Each leader starts the 150 s anew, and each kill resets the idle time. Every voter who was in time got a receipt. | Open |
| 12 | A token names the voter but not the ballot. Five devices connected 15 s before close and left. They cast another choice 90 s after close, in a drain that a failing follower prolonged, and all were counted. Without a fault, one of five was counted at 4 s. | Open. The threat model's limit of 5 s holds only for a first cast. |
| 13 | A majority that restarts 3 s before close opens the 5 s grace, although it failed 50 s before: 15 late voters were counted. The returning servers are probably fewer than the last live set, which reads as a loss. | Open; not documented |
| 14 | Of 40 voters who cast together, long before close, 15 wait 61 s; of 65, also 15. All of 36 or 60 have receipts in 6 s. A full cluster leaves a reserve of 12, but a remainder below 20 waits a minute. | Open; it breaks no promise |

Finding 9 was isolated by running e8cc3c6 with the `client/failover.py` of 250f14e:

| Voters refused although in time | e8cc3c6 | Earlier client |
| --- | --- | --- |
| All 5 servers paused from 6 to 18 s of a 30 s trace | 52 | 0 |
| 5 of 8 paused from 25 to 13 s before close; voters who reached a server | 11 and 23 of 378 | 0 |
| 3 of 5 paused across close; the same | 21 of 191 | 0 |
| All 5 paused across close; the same | 12 of 190 | 0 |

Without any fault, 2 to 3% of these plans' voters cast up to 1.1 s before close and were refused,
because their connection was still being set up. The documented causes omit this one.

### Changed tests since 0.1.0

| Test | Judgement |
| --- | --- |
| `MAX_DRAIN_S` in `test_closing.py`, 20 to 150 s | As strict about a weaker promise: it still bounds the close from both sides, within 2 s. New tests hold ordinary traffic to 30 s. This test does not change the leader; see finding 11. |
| Reported voters in `test_seating.py` | Looser by design: after close, a sixth of a roster instead of at most one. It still requires that the reliable members exceed the threshold. A new test bounds their dissolves at two. |
| Backoff in `test_failover.py`, capped at 10 instead of 20 s | As strict, and the limit on connections in an outage is unchanged. But the new `test_second_failed_hedge_does_not_skip_the_backoff` came with finding 9. |
| Arrival log tests, removed in e8cc3c6 | Their code is gone. The power loss case keeps its assertions. |
| Peer version, roster vectors, transport, coefficients, sharing, scripted clusters | As strict or stricter. |
| Lower rate bound for clusters of 21 | It hides no defect of that size. The three tests pass because 60 voters avoid finding 14 at size 25; with 65 voters, 15 wait as they did at size 21. |
| The checker's CSV case with semicolons | Outdated by 71a2744. It must now be accepted, and a new case with colons refused. A first attempt with pipes was wrong: they are accepted too. |
| The checker's `several-dropouts-12-8-step-6`, a failure in both rows above | Wrong to require receipts. Twelve have released, a dissolve needs 10 who have not, and a paused coordinator may hold the 14 releases for the sum of all 20. A sum of the 12 would then violate P3. It now requires `too_few_voters` for all 12 and no subtotal, and a close plan requires their receipts beside 10 unexposed voters. Both pass. No second model has checked this change. |

## Repeat at 0c59ef2

Another model, which wrote neither the product nor the checker, ran the checker once, unchanged.
**All 161 checks passed**: 86 scenarios, 8 driver runs, 37 CSV cases and 30 close plans.

Findings 9 and 10 no longer refuse a voter who reached a server. With finding 11's leader kills, the
result came after 153 s. Findings 12 and 13 behave as before, and are now documented.

Reading the changes since ed4228e gave three findings that no plan covers. None caused a wrong count or
a lost receipt. All were open at 0c59ef2.

| | Finding | Cause |
| --- | --- | --- |
| 15 | **A restart of the root lobby in a long drain refuses its whole remainder.** Twenty voters cast 10 s before close on 5 real servers, of which one pauses every 5 s. All get receipts. If the other four also restart 62 s after close, all 20 get `too_few_voters`. | The 110 s limit of the hold starts anew, but the 150 s limit of the drain does not. In simulation, a restart of the lobby alone refuses all 20 in 6 of 6 seeds, also at ed4228e; with the stored drain time in the hold, nobody. A restart of all servers refuses all 20 too, and nobody at ed4228e. |
| 16 | A leader whose clock is 200 s slow, paused from 1 s before close to 9 s after it, issues valid tokens to new voters for 0.2 s. The documents name only a restart. Simulated. | Its majority bounds trail by the length of the pause, probably because it takes queued clock messages as current. |
| 17 | One invalid token costs a voter the admission after close, although two correct gateways read the voter's Hello in time. It takes a faulty server. Simulated. | The device replaces its token without verifying the new one, and a gateway issues none to a Hello that has any. |

With correct clocks, 49 simulated schedules offered a new voter to every running server every 0.25 s.
Without a fault, none got a token after close. With a kill, pause or partition, none did from 5 s on.
By the code, a token from those 5 s is valid for the whole drain, like any other.

### Second reading of the replaced tests

| Test | Judgement |
| --- | --- |
| `several-dropouts-12-8-step-6` with `stalled-cluster-3` | As strict. Twelve releases are below the threshold of 14, and 8 members below the dissolve quorum of 10, so receipts would violate P3. The pair requires the exact refusal, and receipts where they are possible. |
| CSV cases with semicolons and colons | As strict. Semicolons are documented, and an unsupported separator must still be refused. |
| The renamed power loss test | As strict: the same workload and assertions. It fails if a redirect carries no token. |
| `test_arrival_tokens.py` for `test_arrival_log.py` | Stricter about late voters: it fails if a token omits the voter or is issued after close. Weaker in one case: an arrival 0.01 s before close is no longer tested. With no tokens in the last second, the 55 tests of tokens and close pass. The product handles that case. |

Those 55 tests also pass if the drain time is never stored.

## Review of 2d2c598

Another model, which wrote neither the product nor the checker, reviewed the fix for finding 15.
**Finding 15 is fixed only for a short restart with an intact disk.** The hold ends at 110 s of the root
lobby's own drain time, and the election closes at 150 s of a majority's. A lobby that trails by more
than 40 s still holds its remainder then. Findings 16 and 17 are documented, not fixed.

In simulation, 20 voters cast 10 s before close on 5 servers, of which one follower crashes every 6 s.
The table counts the voters who got `too_few_voters`, in each of 6 seeds. For the last column, a copy of
the hold read the majority's drain time directly from the simulator.

| Fault of the root lobby; times after close | 2e3a588 | 2d2c598 | With the majority's time |
| --- | --- | --- | --- |
| None | 0 | 0 | 0 |
| Down from 60 to 62.5 s | 20 | 0, 0, 0, 1, 4, 4 | 0 |
| Down or paused from 30 to 85 s | 20 | 20 | 0 |
| Restarted with an empty disk at 60 s | 20 | 20 | 0 |
| Restarted at 60 s, with a clock 200 s slow | 20 | 20 | 0 |

The voters refused in the second row were missing from the last cluster, probably because it was sealed
while they failed over. They were not traced.

The changed tests are stricter than before. The new restart test fails with the source of 2e3a588, and if
the drain time is never stored. The token test now fails if no token is issued in the last second. No
changed test lets the root lobby's drain time trail the majority's.

## Repeat at efdd9f9

Another model, which wrote neither the product nor the checker, ran the checker once, unchanged.
**All 161 checks passed.** So did finding 15's restart on real servers: all 20 voters got receipts, and
the result came 155 s after close.

**Finding 15 is fixed unless the root lobby's clock is also minutes slow.** The leader sends the
majority's drain time only in answer to a close statement, which such a server does not send yet.
The table counts the refused voters of 20 in the simulation above, in each of 6 seeds.

| Fault of the root lobby; times after close | efdd9f9 |
| --- | --- |
| None | 0 |
| Down from 60 to 62.5 s | 0, 0, 0, 0, 4, 4 |
| Down or paused from 30 to 85 s | 0 |
| Restarted with an empty disk at 60 s, also with a clock 30 s slow | 0 |
| Down from 108 to 113 s, with an empty disk | 3, 0, 5, 1, 4, 4 |
| Restarted at 60 s, with a clock 200 s slow | 3, 0, 5, 0, 4, 0 |
| A clock 200 s slow, and an empty disk at 60 s or down from 30 to 85 s | 20 |

Two further findings are open at efdd9f9. Both were seen only in simulation.

| | Finding | Cause |
| --- | --- | --- |
| 18 | A server that crashes about 110 s into a drain can cost 1 to 5 of the 20 voters their vote. These are the table's small counts. It needs no fault of the lobby: 2 of 66 runs that only shifted the follower's crashes refused voters, the same two as at 0c59ef2. The documents permit the refusal. | From 110 s on, no hold waits for a failover. In the five traced runs, a roster of all 20 was never opened, and the lobby sealed another of 15 to 17. |
| 19 | One malicious follower can end the drain. It sent `MajorityDrainTime(151)` to every server 10 s after close. The election closed within 1 s, and all 20 voters got `closed`, in 6 of 6 seeds. New in efdd9f9. The threat model excludes Byzantine faults of the ledger. | A server adopts that time from any sender, not only from the leader. |

## A second checker, at 191fde6 and 4244407

Another model wrote a new checker from the documents: 92 checks, 38,197 casts, 3 to 9 real servers. Its judge
imports nothing from Ruvera, and detects all 15 mutations planted in a record. It adds up to 8 options,
corrupt databases, failed disk writes, clock skew, one-way partitions and a killed `ruvera vote`. It does not
cover browsers, power loss, overload or faults during key generation, and tests only necessary conditions of P2.

It passed 89 checks at 191fde6, and 91 at 4244407, where a further model ran it. No run violated P1 to P8.
Finding 19 is fixed in a7ebaf2, and the rest of finding 15 in 72dab12.

| | Finding | State |
| --- | --- | --- |
| 20 | A failover restarted a voter's lobby wait, but not the client's timeout. After a rolling restart, all of 10 voters, and 3 of 31, were told to vote again. | Fixed in 5aced29: the Hello states the earlier wait. |
| 21 | That fix made the hold for close ignore the three oldest voters, who then timed out. It also held 30 voters who had cast together in an outage for 208 s instead of 58 s. Found by review. | Fixed in 9c8146b. |
| 22 | Ten voters still time out if their cluster dissolves at 150 s, or if only three of them had waited long before a restart. | Open and documented. They are told to vote again within 5 minutes. |

For finding 20, we first wanted the lobby to remember each join's first time. That fails whenever a leader
election takes over 1.5 s, because gateways then withdraw every ticket. Only the device survives all faults.
Its report cannot be verified, so the minimum cluster size follows the fourth longest one.

The remaining failure, `slow-4-per-minute-3`, required receipts for 5 voters who cast after the last cluster.
Its author and the further model both judged it wrong: serving them needs a hold of 244 s, and the documented
limit is 215 s. The replacement keeps the workload and seed, and requires receipts for the first 11 voters and
exactly `too_few_voters` for those 5. It passes, and detects 4 of 4 mutations.

No changed test is weaker. Three load tests lower `MIN_LOCAL_REGION_SIZE` to keep their workloads. The fault
scenarios on 8 real servers no longer reach gateway-local clusters.

**Finding 14 stays.** Bursts of 37, 40, 44, 62, 65, 69, 87 and 90 voters left 12 to 19 waiting for 61 s; 18 other
sizes took at most 9.3 s. A reserve of 20 would add 8 arrivals to every voter's wait, 2.4 s at 200 a minute.
Sealing the remainder sooner would strand the few who arrive in that minute. Neither was built.

## Repeat at 9c8146b

Another model ran the second checker and the fault scenarios once each, unchanged. **All 92 checks and all 55
scenarios passed.** We also ran simulation seeds 20,000 to 22,999 on that code, without a failure.

Its review found two refusals in the hold for close, each in 3 of 3 simulated seeds. Neither breaks a promise.

| | Finding | State |
| --- | --- | --- |
| 23 | Nine voters whose cluster had dissolved were held for close past their timeout, although 29 were waiting. The cause is that of finding 22: a new attempt reports no earlier wait. | Open. They are told to vote again before close. |
| 24 | The fix for finding 21 is a trade-off. Its 30 voters are sealed early, so five more who cast 95 s before close get `too_few_voters`. The accidental hold had served all 35. | Accepted. It is the documented refusal of fewer than 10 voters after the last cluster. |
