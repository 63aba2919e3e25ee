# Reviews of release 0.4.0

## First review

The reviewer, a model, wrote none of the code, so this is no expert audit. It read the callers of
`consensus/safety.py`, the ledger rules, the close, the gateway, both devices and the new proofs, and scripted each
suspicion in the simulation. It found no fork, wrong count or second total. It found seven faults.

| | Fault | Claim | Test that failed before |
| --- | --- | --- | --- |
| 1 | A leader commits an entry of up to 8 MiB | The result is obtainable; P4, P8 | `test_entry_over_the_size_limit_is_not_fetched`, `test_malformed_round_of_the_leader_is_dropped` |
| 2 | One proof halts every recovered server | The result is obtainable | `test_dropped_commit_of_a_later_term_does_not_halt_the_recovered_servers` |
| 3 | One candidate excludes an honest server | The result is obtainable | `tests/consensus/test_term_inflation.py` |
| 4 | Honest gateways refuse codes that a recovery dropped | No wrong outcome | `test_code_whose_grant_may_be_dropped_is_not_refused_before_the_officer_resumes` |
| 5 | A refusal from before the deal confirms a later lie | No wrong outcome | `test_refusal_from_before_the_deal_does_not_confirm_a_later_one`, and a vector for the page |
| 6 | The officer's confirmation fits a repeated recovery | Voting waits for the officer | `test_confirmation_does_not_fit_a_second_recovery_from_the_same_backups` |
| 7 | Terms can run out | The result is obtainable | `test_terms_have_53_bits`, and a vector for the page |

### 1. Entry size

Only submissions were limited to 256 KiB. A round could hold one entry of 1 MiB. A leader could also sign a root over
an entry that followers then fetched, where the only limit was the peer frame of 8 MiB. The tests show that followers
appended such entries. The consequences are by reading:

- A `cluster_aborted` with a valid dissolve proof is accepted whatever its `statements` hold. At 1 MiB, its `Excluded` frame
  exceeds a device's limit. A device resolves its seat first, so it could never vote again.
- A record line has at most 4 MiB, so `ruvera verify` would fail for good.
- A fetch reply with such an entry can exceed the frame, so no empty disk could catch up.

Followers now check each payload, in rounds and in fetched slices.

### 2. Halting

A server halted on any valid commit of a later term that contradicted its own. **The design assumed that a recovery has
the latest term.** After a restore from backups it has not: the lost disks were in term 105, and the recovery chose a lower one.
A malicious server that kept its data could stop every honest one with one message each, and again after each restart.

`f + 1` proofs would not do, because honest servers that return with the dropped branch also prove it. Those and the malicious
ones are fewer than `Q`, so a server now halts on the proofs of `Q` servers. If malicious servers withhold theirs, a server
on a dropped branch stays blocked instead of halting.

### 3. Term inflation

A voter approached a distant term in steps of 32 cycles from its own term. A liar that asked only one leaderless server
kept it ahead of the leader, which caught up by 16 cycles every 256 s. After ten minutes of this the liar crashed:

| Servers | Victim's term | Others' term | Until every honest server was live |
| --- | --- | --- | --- |
| 5 | 41,921 | 851 | 433 s, without any commit |
| 8 | 67,073 | 1,361 | Over 900 s; about 36 hours by the rate above |

If the liar of five servers stayed and withheld its signatures, nothing committed in 900 s.

We then timed the first commit of a bare quorum of honest servers, at 5, 8 and 9 servers, while the liars keep asking:

| Option | Result |
| --- | --- |
| At most 32 cycles beyond the term of `Q` leaderless servers | 4 s to over 300 s. Seed 46 of the malicious simulation never committed, because the servers' reports differed by more than the window. |
| The same with 96 cycles (3472d0e) | Passes that seed, and ends the exclusion. Still 12 s to over 300 s. |
| Exponential backoff for each candidate | Not built. A liar has a budget at every voter, and an honest candidate spends its own at all of them. |
| Signed pre-votes as a transferable proof of a term | Not built. The proof must be stored, and the term chosen before the pre-vote. |
| **A distant term needs `2f + 1` echoes** | 1 to 14 s in 80 runs. An ordinary failover sends no echo. |

**Wrong guess.** We expected a bound on the lead to suffice. But the liar refills any window as soon as it moves, and a voter
cannot tell that from an honest server that is ahead. Echoes remove the cause: what moves one honest server far moves all.
The first version let a candidate start from the term of `f + 1` claims. The liars and its own echo were those, so it ran ahead
alone and blocked nine servers. It now starts from `2f + 1`. It also let a liar take one step with each server in turn, which would
have used up the terms `n` times faster. A step now starts from a term that has been credible for 2.4 s.

### 4 and 5. Refusals

A read barrier proves that no commit is unknown, but the officer restores dropped amendments later. Honest gateways told the holder of a
reissued code that it was wrong. They now send the device on while a recovery awaits the officer.

A device needs `f + 1` refusals, and kept them across its deal. One honest `wrong_code` from before the grant and `f` lies then made
"not saved" for a ballot that could be counted. Both devices now forget refusals when they deal.

### 6. Repeated recovery

The officer signs the term and index of the `recovered` entry. Three recoveries from one set of backups all had term 8 and
index 10, so the first confirmation fits each. It names too few amendments if more followed it.

Binding it to the `rejoined` entries is not enough, since a leader can replay those and the confirmation before the new ones.
`recovered` now holds a hash of the nonces of its view's votes. A follower checks it, and signs only a view with its own vote.

That alone is not enough either. A leader can append the earlier `recovered` after the new one, if its index is still ahead.
The officer therefore signs a hash chain of all recoveries. Until an upgraded ledger's first two-phase commit, the entry
has no nonce, so that release 0.3.0 can still read it.

### 7. Term exhaustion

This is computed. Each of `f` candidates gets a vote every `2.4 f` s, which advances by up to 32 cycles. At 200 servers that
is 2,667 terms a second, so 31 bits last 9.3 days; at 8 servers, 233 days. A malicious leader can
do so through echoes alone, without a view change.
Terms now have 53 bits, which last 107,000 years at that rate. No encoding changed: MessagePack and JSON integers have
no fixed width, and hashes already used 8 bytes.

### Tried without success

By reading, unless a result is given.

| Attempt | Why it fails |
| --- | --- |
| A signature or vote before its term, lock or entries are durable | They share one atomic write, and the message waits for it. |
| Verdicts from another prefix, or a fetch that makes an honest leader suspect | Both proofs must connect to the server's own tree. |
| `is_vouched` for an inadmissible entry, by `f` servers | The leader may not endorse, so one of the `f + 1` is honest. Admissibility reads no state. |
| A read barrier that misses a commit | One honest lock of any `Q` is at least that commit. |
| `SupersededError` from a replayed `rejoined` | It must name this process's nonce, which no earlier process knows. |
| The dropped branch as a base after a recovery | Members have committed the recovery, and their nonces are not in that base. A server with an empty disk can be led onto it, and must then be emptied again. |
| Old rules under a version 3 manifest | Entries, certificates, evidence and proofs are all refused by version. A version 1 `term_started` does satisfy consensus while the state machine rejects it. That only leaves the right to reassign with the previous leader. |
| Two closing roots, or a share for another sum | `Q` signers with one root each; the root covers the key and the ciphertexts. |
| An attestation under another key or code | `prefix_digest` is fixed at the opening, and reserved keys cannot change. |
| An entry that Python accepts and the page cannot decode | Unknown fields are refused, and the page ignores the unsigned `wall_time_s`. |
| `closed` for a seated voter, from an honest gateway | It is sent only for a voter whom no cluster reserves. |

### The new cryptography

- **Soundness.** Two accepted transcripts with different challenges differ in one branch's challenge, since the two XOR to it.
  `expand_challenge` is injective, because its scalar is a cube root of 1, so that branch yields the opening. One challenge
  for all bits loses nothing. Proofs for 2, for -1, and for two ones failed. So did all 2,048 single-bit changes of one proof, and every other
  length. No proof has the length of a version 1 proof.
- **Zero knowledge.** For either vote, the branch challenge and both responses are uniform. In 1,500 proofs for each vote, the largest difference
  over 768 bits was 3.4 standard deviations, as chance predicts. The order of the prover's operations does depend on the vote.
- **Binding.** The challenge hashes the key, the statement and a context with the manifest, the voter and the attempt's key.
- **16-byte digests.** A false "saved" needs a second preimage of one of the device's own commitments. A collision needs the choice of both
  inputs, which only a holder of the code, or the registrar, has. The roll's size and hash size come from the manifest, so a proof's shape is fixed.
- **The pinned key** is verified when the page is built, and adds no trusted party. Under a wrong key, no server accepts a ballot.

## Second review

This reviewer, also a model, wrote none of the code either. It read consensus, the ledger rules, the clocks, the lobby, the
gateway, the Python device and the audit. It did not read the page's device. It found no fork, wrong count, second total or
wrong outcome. It found four faults in which one server blocks progress.

| | Fault | Claim | Test that failed before |
| --- | --- | --- | --- |
| 1 | A fetch source keeps its regional peer from catching up | The result is obtainable; P8 | `tests/consensus/test_fetch_sources.py` |
| 2 | A leader lets too few servers be live, and is never deposed | Delays are bounded | `tests/simulation/test_outage_monitor.py` |
| 3 | `ruvera export` accepts a checkpoint from before the result | The result is obtainable | Also found separately, and fixed in d726fb5 |
| 4 | A replayed ticket displaces the voter's own | Delays are bounded | `tests/simulation/test_replayed_joins.py` |

### 1. Fetch sources

Any reply with a valid checkpoint or one entry reset the count of failures, and the first choice is a peer of the same region.
With five or eight servers there is only one. It answered with an old checkpoint, and its peer was still 10 entries behind after
120 s. Five servers then have no quorum without the liar. A reply now counts as a failure unless it is complete or full.

### 2. Live servers

**The design assumed that a blocked server submits something.** But a server that is not live turns voters away and submits nothing,
and the leader alone decides who is live. A leader that listed only itself was still the leader after 280 s, with no ballot counted.
Only the closing time would have deposed it. Before the opening, nothing would.

| Option | Result |
| --- | --- |
| Suspect a leader whose list is shorter than `Q` | Not built. The leader can give each follower a list that omits only that follower. |
| Suspect a leader that omits this server | Not built. A server with a slow disk would keep ignoring an honest leader. One follower's lease also blocks the election of five servers. |
| **Servers that are not live tell all others** | Built. More than `n - Q + f` reports show that fewer than `Q` servers are live. |

| The leader of five servers | Deposed after | 40 receipts after |
| --- | --- | --- |
| Lists only itself, or all but the receiver | 20 s | 41 s |
| Sends rounds to one follower | 20 s | 42 s |
| Lists all servers for 2 s in every 10 s | 30 s | 51 s |
| Sends rounds to another follower every 2 s | 41 s | 62 s |
| Lets only two honest servers be live | Not deposed | 10 s |

These are single runs. We have no bound for a leader that adapts its lists to the root lobby's turns, or its rounds to the suspicions.
A server that is catching up after its start sends no report, since its leader may hold the only copy of a commit.

### 3. Export

The export took its checkpoint from one server. An old one gave a record with the right `result.json` and a ledger without the
close, and the command reported success. `ruvera verify` refused that record. The export now asks other servers until the ledger has a
majority's decryption shares. For `--without-result`, `f + 1` servers now bound the checkpoint.

### 4. Replayed tickets

A lobby kept one ticket for each voter, that of the latest join by its sender's own statement. A server saw three voters' tickets in its turn
as the root. It then sent them to each later root every 20 ms, as its own and silent. One voter a second kept arriving, and the three voted
again whenever they were told to.

| The liar | Until all three were counted |
| --- | --- |
| Only ignores tickets in its turn | Under 60 s |
| Replays and then withdraws them | 300 to 330 s |
| Replays them as silent | One was still uncounted after 600 s |

[replayed-joins.md](../decisions/replayed-joins.md) has the fix, and what it leaves.

### Tried without success

By reading, unless a result is given.

| Attempt | Why it fails |
| --- | --- |
| A base of a later term, or a commit that does not raise the term (1e621bb) | A log with that certificate's entries has its `term_started`, and a follower merges none from a later term than its own. |
| A new member signs a log without its commit (1e621bb) | The log never drops a commit, and only a prefix with its nonce is signed. |
| A second view in one term | A follower takes a view only while it has none, and two quorums of votes intersect. |
| The lock's entries are lost after two truncations, or restored over a commit | Each truncation prepends to the copy. A later commit replaces the lock. |
| A verdict that differs between an endorsed and an unendorsed round | Only admissibility is skipped, and the leader's own first entries have no such check. |
| Four of eight endorsers send invalid signatures, or none | At 25 servers the leader stayed, and a commit took 0.36 s. |
| Votes with the log's end beside votes with a lock, in an upgrade | Either rank is at least that of the commit which the voter has signed. |
| Echoes move some servers' vote limit, and not the others' | `f + 1` honest claims make the others echo. A restart forgets echoes, which can delay an election after a partition. |
| An honest server's proof counts toward a halt | It proves the last entry that both have committed. |
| One clock ends the grace early | A statement needs lasting readings of a majority, and the entry a majority's statements. |
| "Closed" from honest Welcomes, for a seat that can still be counted | They prove the end of the grace only for a voter whom no cluster reserves. |
| `ruvera verify` with an added, dropped or rejudged entry, or another result | It recomputes every verdict, the root and the decryption. |

## Third review

This reviewer, also a model, wrote none of the code. It read the changes since the second review, the relays, and the page's
checks of receipts and outcomes. It found no fork, wrong count, second total or leaked ballot. It reproduced four faults.

| | Fault | Claim | Test that failed before |
| --- | --- | --- | --- |
| 1 | The page refuses every receipt in the final files | A voter can fetch the receipt later | `web/tests/unit/final-lookup.test.ts` |
| 2 | One server records a recovery that never happened | The record shows the recoveries | `test_consents_from_an_earlier_term_record_no_recovery`, `long_header_in_version_3` |
| 3 | Relays cause outages, and have honest leaders deposed | Delays are bounded | `tests/consensus/test_malicious_relays.py` |
| 4 | A dropped receipt answers a new cast | No wrong outcome | `tests/simulation/test_dropped_receipts.py`; [the fix](../decisions/voter-outcomes.md#receipts-that-a-recovery-dropped) |

### 1. Final files

The page built these receipts with version 1, and 91cf69e refused that version for a two-phase checkpoint. This needed no attacker.
Only a browser test of two minutes covered the look-up.

### 2. False recovery

A voter signs the index that the candidate states. During a real recovery of eight servers, one asked for index 63 of a log
of 23 entries, and got five consents. After the officer's resumption it padded the ledger and submitted that entry, which was accepted.
Voting paused again. It did not have to lead: only older versions required the shortest encoding, by which a leader
recognizes the entries that nobody may submit.

Version 3 now requires that encoding too, and `recovered` is rejected once a later term has started. Requiring the *same* term would
be wrong: a leader could then hide a real recovery behind a version 1 `term_started`, which the state machine rejects.

### 3. Relays

The relay is a server that has acknowledged the latest round, so one that delays its group stays the relay. The leader bypassed it only
for a silent group. A delay that grows gradually causes no silence, and nor do repeated acknowledgements. At 3 s the group is no longer
live, and the outage reports then depose the honest leader.

An acknowledgement now ends a server's silence only if it is new, and less than 3 s late. These are single runs of 25 servers and
120 voters, for 120 s:

| Relays | Honest servers live, before | After | Receipts, before | After | Slowest receipt, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| No delay | 100% | 100% | 120 | 120 | 19 s | 19 s |
| Three delay by 3.3 s | 46% | 100% | 100 | 120 | None for 20 voters | 21 s |
| Four delay by 3.3 s | 33% | 100% | 100 | 120 | None for 20 voters | 28 s |
| Four delay by 2.7 s | 100% | 100% | 120 | 120 | 43 s | 43 s |

With 200 replicas, the two attacks of the test now leave 94% and 98% of the servers live.

**Not fixed.** A delay below 3 s persists: it raised the fastest receipts from about 5 s to 20 s. Four relays that buffered acknowledgements,
and then withheld rounds, caused six changes of term in 120 s, though all 120 voters got receipts. The cause is that a relay can keep
its role. Rotating it changes the fan-out, and needs measurements under load.

**Fixed later.** Each round now draws its relays among the `f + 1` latest to acknowledge. With 60 replicas and one such relay in each
region, 100 commits in virtual time took this mean and maximum, in seconds. We stopped waiting for a commit at 8 s.

| Relays | Before | After |
| --- | --- | --- |
| Honest | 0.16, 0.17 | 0.16, 0.17 |
| Delay by up to 2.7 s | 5.13, 5.56 | 0.18, 0.38 |
| Repeat acknowledgements | 0.88, 8, and a new leader | 0.22, 0.52 |
| Drop rounds | 0.83, 8, and a new leader | 0.20, 0.40 |

Our first version also drew silent servers, and then stalled for over 1.5 s when only a quorum survived.

### 4. Dropped receipts

After a recovery from backups, the ledger had no ballot. A new device was sent the voter's earlier receipt, and reported "An earlier
ballot with this code is saved and counts". A receipt does not show which recoveries preceded it, and a device asks no second server.
So a gateway that kept the dropped entries can keep those members from voting again.

### Tried without success

By reading, unless a result is given.

| Attempt | Why it fails |
| --- | --- |
| `f` servers' own outage reports depose an honest leader | At 25 servers it stayed for 60 s, also while they dropped rounds or acknowledgements as relays. |
| An old certificate makes a server discard its lock | A lock that contradicts a commit has an earlier term than that commit, which replaces it. |
| The officer's resumption fits another recovery | The hash chain covers a nonce that an honest voter drew. |
| A term above 2^31 breaks a format | Only the closing entries of older versions keep the narrow type. |
| A signature that servers accept and a browser refuses | Servers use the strictest rule: cofactorless, canonical, and no small order. |
| An accepted entry that omits a field which the page reads | None of those fields has a default. |
| A prepared entry, or a single-phase checkpoint, as the page's receipt | The proof is checked against the committed size, and the manifest's version decides the kind. |
| An export with a checkpoint that lacks the result | It continues until the ledger has a majority's decryption shares. |

## Fourth review

This reviewer, also a model, wrote none of the code. It read `crypto/` except the version 1 proofs, the cluster protocol, key
generation and decryption, the page's device with its arithmetic and storage, and the lobby, coordinator and gateway. It found no
wrong count, second total, leaked ballot or wrong outcome. It reproduced six faults that block or lose votes.

| | Fault | Claim | Test that failed before |
| --- | --- | --- | --- |
| 1 | A leader counts no ballot, and is never deposed | Delays are bounded | `tests/simulation/test_leader_monitor.py` |
| 2 | A gateway's ticket spoils every roster that has it | Delays are bounded | `tests/simulation/test_invalid_tickets.py` |
| 3 | A former root keeps its voters from every roster | Only a gateway can stall a cast | Fixed in 15213bc, and later on a reloaded page |
| 4 | One frame without a code aborts a server | P4 | `tests/simulation/test_unknown_voters.py` |
| 5 | One voter has the reserve seated before the close | Who stays uncounted | Fixed |
| 6 | A gateway turns its voters into invalid dealers | Delays are bounded | Fixed in 719f50a; `tests/simulation/test_dropped_deals.py` |

The figures are single simulated runs with one malicious server of eight, unless stated otherwise. 400 voters cast within 400 s, and
are counted after 500 s. Without an attack all 400 were saved, with a median of 22 s and at most 56 s.

### 1. Preempted openings

The monitor counted only clusters that reserve a voter, because a voter can invent the others. But a leader sees each `cluster_opened`
before the ledger does. It first appended an adoption of that cluster, or its own opening without voters. The real opening then
committed as a duplicate, so no submission was ignored.

| The leader | Saved before | After | Slowest receipt after |
| --- | --- | --- | --- |
| Adopts each cluster | 0 | 400 | 195 s |
| Opens each cluster without voters | 0 | 400 | 168 s |

A leader could also reserve one chosen voter and never request the abort, since other clusters' successes outweighed that failure.
Three more things now count against it: an opening that follows an adoption, a stalled opening without voters, and any cluster
that is older than 150 s.

Counting every adoption would let one voter depose an honest leader. **This fix had a like fault.** A follower requested adoptions,
submitted openings for them, and so deposed an honest leader. Preemptions now count only once they have hit `f + 1` coordinators since the last
successful interval. Ignoring the `f` most preempted coordinators was too weak: with one cluster an interval, the malicious leader
stayed for over 140 s. By reading, one honest preemption still lets `f` followers depose one leader.

### 2. Invalid tickets

**The design assumed that the gateway has checked the join.** A lobby verified only its signature. With an X25519 key of small order,
every device refused the roster, so nobody could even dissolve it. The honest lobby and coordinator were suspended, and honest leaders
deposed. With 20 accomplices, 276 ballots were saved and 101 casts ended as `no_receipt`. Now all 400 are saved.

A ticket's ballot also had no size limit. One of almost 8 MiB made `StartCluster` exceed the peer frame, and raised the slowest receipt
to 204 s. The simulation has no such limit, so the script added it.

### 3. Invalid rosters

A gateway forwards any server's roster to a waiting device. The device refuses an invalid one and fails over, but keeps its join. So a
server that saw the join ID as the root can repeat the frame at every gateway.

| The root, in its turns | Saved | `no_receipt` | Slowest receipt |
| --- | --- | --- | --- |
| Drops the tickets | 400 | 0 | 66 s |
| Also sends invalid rosters for them | 382 | 6 | 271 s |

A device that has not dealt now answers an invalid frame with a new join. All 400 are then saved, the slowest after 72 s. A reloaded page
has lost its choice. The page therefore keeps the ballot, whose proofs bind only the signing key, and signs a header with a new X25519 key.

### 4. Unknown voters

49ba206 moved the reservations from a dictionary to an array. A gateway looks them up for any `Open` or refused `Hello`, so an index
beyond the roll raised `IndexError`, which aborts the process. No release had this. A fuzzer of voters' frames found it minutes later.

### 5. The reserve

Line 5 of the lobby trusts a device's stated wait. With five honest servers, one voter claimed 262 s, 30 s before the close. The reserve was
seated, and the last nine voters stayed uncounted; without the lie all nine were saved. Near the close, line 5 now uses only
the waits that servers measured, or that ten voters state. By reading, twelve accomplices could still form the reserve themselves, and vanish.

### 6. Unsigned shares and proofs

A deal's signature covers the commitments but not the encrypted shares, and a join's covers the ballot but not its proofs. A gateway
can corrupt either. The cluster then dissolves and reports the honest voter, who joins again on the same gateway. This needs no accomplice.

| One gateway of five corrupts | Saved | Median | Aborts |
| --- | --- | --- | --- |
| The shares | 283 | 108 s | 827 |
| The proofs | 266 | 75 s | 911 |

Honest leaders were deposed, and a suspension does not stop a gateway. [Signatures now cover both](../decisions/signed-shares-and-proofs.md), so those
voters are only absent. A repeated run saved 375 and 369, with 121 and 4 aborts.

The device still stayed on that gateway, because each exclusion counted as progress. It now moves if a subtotal omits it, or if an abort
names it as absent or reported. The table has the values before and after that change.

| One gateway of five | Saved after 700 s | Aborts | p90 | Slowest receipt |
| --- | --- | --- | --- | --- |
| Is honest | 400 | 0 | 36 s | 116 s |
| Drops deals | 377, 398 | 88, 6 | 195 s, 45 s | 282 s, 123 s |
| Corrupts shares | 392, 400 | 112, 8 | 96 s, 38 s | 263 s, 70 s |
| Corrupts proofs | 391, 399 | 4, 3 | 61 s, 62 s | 206 s, 261 s |

**Wrong guess.** We had blamed the gateway for every cast without a result after 500 s. Most were the last voters, who wait for others.
With corrupt proofs, voters still lose 45 s in the gateway's lobby, or 120 s to a report in a cluster whose roster has those proofs.

For corrupt shares, moving only at the second exclusion gave a p90 of 78 s. Moving at every exclusion gave 41 s, but adds a handshake for
every member of a cluster that another member has dissolved.

### Tried without success

| Attempt | Result |
| --- | --- |
| Ballots of 2, -1, two ones, two halves or values that cancel, also with a zero blinding; all-zero proofs | Refused. |
| A seal whose ephemeral point is the identity | Refused. |
| A copied dealing, a cancelled constant, a copied or scaled ephemeral key | Refused. |
| A dealing that cancels the other dealers' higher coefficients | Accepted, but all seven receivers have a complaint. By reading, the dealers can then cause at most `majority - 1` confirmations. |
| A dealing whose ephemeral key is the identity | Accepted. It reveals only that dealer's polynomial, and complaints still verify. |
| A complaint about an honest dealer; a shifted, swapped or identity decryption share | Refused. |
| 30 malicious voters with zero blindings and polynomials, copied keys, extreme fields and mutated replies | 360 elections with 2, 3 or 8 options had the exact count and valid evidence, also where the total's ephemeral point was the identity. One more found fault 4. |
| 14,280 mutated server frames, given to both devices | 14,227 equal reactions. The page refused 52 more as malformed. It accepted one `Welcome` that Python refused, without an outcome; we did not trace it. |
| Share errors that cancel across slots | By reading: the challenge hashes the encrypted shares, whose keys the roster fixes. |
| Releases that change the subtotal | By reading: each proves one opening for both halves, and their sum must match the ballots' commitments. |
| A second preimage in the roll | By reading: about 2^106 hashes for any of its nodes, against 2^96 for a code. |
| Reuse of the page's mask, coefficients or nonces | By reading: each is drawn from `crypto.getRandomValues`, and removed from its pool before use. |

### Suspected, by reading

- A leader can take and dissolve only the clusters of a chosen voter, while most others succeed. Rotating the leader would bound that.
  Barring the last coordinator would not: the leader can appoint an honest one last, or keep replacing honest ones. [Fixed since](../decisions/replayed-joins.md#a-leader-that-takes-one-voters-clusters).
- In a surge, a coordinator defers its opening, so a malicious gateway's adoption may overtake it. No score covers that.
- 10,000 accomplices' silent tickets fill the root's pool.
- The page stores its state under the voter's key, so a replaced code resets the exposure count. The Python client keeps it.
- A voter's `attempt` could set a timer of 100 years, which retained the cluster's shares. 439d50c caps it.

### Not covered

Later changes, among them presence proofs, ticket claims and snapshots, were at most skimmed and fuzzed as a voter.
Not read: consensus, recovery, the audit, the officer's commands, the HTTP API, TLS and the page's interface. The page's code ran in Node.js,
not in a browser. No timing side channel was measured, and no attack ran with more than eight servers.

## Fifth review

This reviewer, also a model, wrote none of the code. It read what changed after b97b78c: the lock transfer, signature previews,
snapshots, ticket claims, presence proofs, the successor, the placement of evidence, signed shares, and the clients' agreement. It found
no fork, wrong count, second total, leaked ballot or wrong outcome. It reproduced three faults, each with one malicious server of eight.

| | Fault | Claim | Test that failed before |
| --- | --- | --- | --- |
| 1 | One lobby's claims block every roster | Delays are bounded | `test_unanswered_claims_of_one_lobby_do_not_block_those_of_another` |
| 2 | A coordinator names holders that have no copy | Five copies in three regions | `test_coordinator_cannot_keep_the_evidence_on_its_attesters` |
| 3 | A second recovery resumes the branch that the first dropped | A recovery keeps what a reachable honest server holds | `test_second_recovery_does_not_resume_the_branch_that_the_first_dropped` |

### 1. The table of claims

A coordinator kept 500 claims for all lobbies together. A server filled each table with rosters of ten accomplices on its own gateway, and
never answered. It also dropped one honest roster, so that the next needed a claim. That one was dropped too, and so on.

The count stopped at 200 of 300 voters, against 280 without the claims. No abort, suspension or change of leader followed, because a
claim leaves no trace in the ledger. The script lowered the limit to 10. It now applies to each lobby.

### 2. False holders

No attestation covers an entry's `holders`, and the backup trusted their regions. A holder checked its copy only after its own start, or after
a server's loss. These are the copies 300 s after the commit:

| The coordinator stores three copies, and names | Copies | Regions |
| --- | --- | --- |
| Only those | 4 | 3 |
| Two more servers in other regions | 3 | 2 |

Each holder that has not attested now checks its copy at the commit, and servers fill a short list by the cluster ID. This costs an honest
entry at most two reads. A ledger rule for the number of holders would not have stopped the false names.

### 3. A second recovery

**The lock transfer assumed that the highest lock is the latest.** The first recovery, from backups, had term 8, and the malicious server kept
the dropped branch of term 32. In the second, four disks were empty, and that server only served its lock. The four committed the dropped
branch. The three servers with the real ledger then exited, and told their operators to start with an empty directory.

A lower lock sufficed too, if it was offered before the first poll had any reply.

| Option | Result |
| --- | --- |
| A recovery's term follows the wall clock, or jumps by 2^40 | Not built. It removes the cause, but a liar could move one consenting server beyond the echoes' reach. |
| Fetch the lock of rank `f + 1` | Not built. With one honest holder, that can be the dropped branch. |
| **An offer proves its `recovered` entries, the most win, and a server first polls twice** | Built. All seven honest servers resume the real ledger. |

**Not fixed.** Terms are still reused, so the dropped branch wins if it has as many recoveries and a higher term. Our first script
restored seven of eight servers, which is a cold start without a `recovered` entry, and that case remains. So does an empty server that
consents before any holder of the real ledger runs.

### Tried without success

By reading, unless a result is given.

| Attempt | Result |
| --- | --- |
| Mutated replays of about 30 kinds of peer messages, while coordinators crash and restart with a snapshot interval of 3 entries | 83 elections of 5, 8 or 12 servers, with over 3,000 replays each, passed the monitors and the final checks. No server crashed. |
| 14 accomplices bar every honest coordinator, and the malicious one drops its rosters | 192 of 200 voters were saved within 500 s, and 176 without the bars. The script injected the failed reservations. |
| A preview makes an endorser skip a false signature | It verifies each previewed signature, and keeps them under the certificate's digest. |
| A snapshot of another size than its root | Only a timer takes one, never a commit's listener. |
| Two coordinators certify different sets | A device confirms one set, so four accomplices are needed, as under one coordinator. Both sums are sealed, and one commits. |
| A false standby roster | The successor verifies each ticket and the cluster ID. |
| A submitter commits without durable evidence | Each attestation leaves after its fsync. |
| One gateway counts twice toward an agreement | The look-up changes the gateway's name, but the client then disconnects. |

### Suspected, by reading

- A successor resumes the deals on unsigned answers. Any server can forge those, and so may turn a cluster that could finish into an exposed one.
- With more accomplices than we tried, every roster could bar all honest coordinators.
- A lobby keeps a ticket's first presence proof when its gateway refreshes it. That can cost the voter one cluster. [Fixed since](../bugs/rare-seeds.md#the-third-run).
- A source can take 5 s for each slice of a lock transfer, so the delay grows with the ledger.
- A device keeps one honest server's agreement on a receipt until it opens the ballot again, even across a recovery.

### Not covered

The page's code was read in part and not run. No attack used real processes, more than 12 servers, or more than one malicious server. The
fuzzer's elections had no recovery, and we did not check that they had previews. Not read: `crypto/`, the audit, the
officer's commands, TLS and the HTTP API.

## Sixth review

This reviewer, also a model, wrote none of the code. It read the offline audit, the successor and its stages, the evidence holders, the ledger rules,
the lock transfer, the close, the lobby and the Python client, and parts of the page. It found no fork, wrong count, second total, leaked ballot or crash.
It reproduced five faults. The third was fixed afterwards, and the last two were errors of the threat model.

| | Fault | Claim | Test that failed before |
| --- | --- | --- | --- |
| 1 | A refusal from before a cast ends it | No refusal ends a cast that could succeed | `test_one_refusal_from_before_the_opening_does_not_end_a_cast_after_it`, `test_refusal_from_before_the_cast_does_not_confirm_a_later_one` and its twin |
| 2 | Accomplices bar every honest coordinator | Delays are bounded | `test_accomplices_cannot_steer_each_roster_to_a_malicious_coordinator` |
| 3 | Accomplices choose the coordinator's region | Delays are bounded | `test_lobby_avoids_the_coordinator_that_drops_its_rosters` |
| 4 | A new cast reports a dropped ballot as counted | No such report after a recovery | None; the claim was corrected |
| 5 | A recovery that drops the close leaves no result | The result is obtainable | None; the claim was corrected |

The figures are single simulated runs, with one malicious server of five or two of nine.

### 1. Outdated refusals

Before the opening, the device's clock confirms one gateway's `not_open`. A Python client without the election key kept that status, and
it ended a cast ten minutes after the opening. Both devices also kept an honest server's earlier refusal, which then confirmed `f` lies.

A cast now forgets all earlier agreement, and leaves a gateway that has refused. That also ends the fifth review's suspicion about receipts, for casts.
Our first fix only ignored the status. An honest refusal then took 45 s on a device with a fast clock.

### 2. Barred coordinators

A lobby avoided every coordinator that any member bars. Accomplices with two absences ride along in each roster, about four at a time, and
each bars `f` servers. So the malicious coordinator got every roster and dropped it, which raises no score. The script injected their failed
reservations, and used 60 new accomplices every 50 s, since a penalty expires. 200 voters cast within 400 s:

| Ballots after 200 s | 5 servers | 9 servers |
| --- | --- | --- |
| The same accomplices without bars | 60 | Not run |
| With bars | 0 | 0 |
| With bars, after the fix | 80 | 80 |

Voting resumed within the next 100 s. A lobby now avoids barred servers only if more than `2f` candidates remain.

### 3. The coordinator's region

**The design assumed that a failing coordinator is suspended.** But the coordinator comes from the region with the most members, and a roster that
never opens raises no score and records no absence. A gateway submitted 40 tickets a second, from the same 200 accomplices, and its region's
coordinators dropped the rosters. 100 voters cast within 200 s:

| After 500 s | Saved, with 5 and 9 servers | Exposed | Suspended |
| --- | --- | --- | --- |
| Today | 53, 59 | 0 | None |
| A random coordinator from any region | 74, 78 | 18 | Two honest servers |

The script removed the budget of absences, as a large roll does. With eight servers, the region's honest server was suspended, and the attack then continued.
By reading, a region with more than about `3f` servers keeps an honest one, whose clusters record the absences.

| Option | Assessment |
| --- | --- |
| A random coordinator | It uses up the accomplices, but exposes voters, and adds a distant hop to ordinary casts. |
| The same, only after a lost roster | Not built. By reading, a rejected `cluster_opened` makes the lobby forget the roster, and so evades it. |
| A score for a roster that never opens | Not built. It would remove the cause, but only the lobby witnesses it. |

**Fixed afterwards.** For one turn of the root, a lobby avoids the last `f` coordinators that lost, cancelled or failed to open one of its
rosters. The same script then saved 66, 84 and 90 of 100 casts with 5, 8 and 9 servers. The accomplices now reach honest coordinators, which
record their absences. They stall those clusters first, and so exposed 37, 10 and 10 voters, and had up to four honest servers suspended.
Most of the exposed ones found too few companions in that traffic of 30 casts a minute.

### 4 and 5. Recoveries

- A running client that had dealt or saved its ballot 200 s earlier answered a new cast with `already_voted`, on one gateway's word or none. After
  290 s it did not. [That is by design](../decisions/voter-outcomes.md#receipts-that-a-recovery-dropped), but the claim had no exception.
- All five servers signed the closing root, and were then recovered from backups. After 400 s there was no result. The key directories must forbid a second total.
- A malicious server submitted a dropped opening and subtotal again. The 12 ballots counted, and no server had their evidence. This breaks no claim.

The threat model now lists these, and the case that the fifth review left.

### Tried without breaking a claim

| Attempt | Result |
| --- | --- |
| Two servers forge poll answers to a successor, after an honest coordinator's crash at the deals, confirmations or releases | Of 27 clusters, 11 finished, 7 dissolved and 9 exposed their members; without forgeries all 9 finished. Every member had a receipt once more voters came, and each count was exact. The threat model admitted stalls, and now names this one. |
| `f` of 9 to 17 servers replay mutated peer messages, while coordinators crash and restart from snapshots | 39 elections with over 6,000 replays each passed the monitors and the final checks, 15 of them with signature previews. One counted 159 of its 160 voters; we did not trace it. |
| 3,046 single edits of a record's result, checkpoint, manifest, ledger and evidence, some with recomputed hashes | 3,044 were refused. Two lowered the result's `version`, and gave the same certificate. |
| A successor's attestation raises an exception in a timer | By reading: only message handlers attest. |
| The page's stored receipt answers a look-up after a recovery | By reading: the page deletes it once it is shown. |

### Suspected, by reading

- A candidate can collect signed `recovered` entries for several indexes. An offer counts those that the ledger rejected, so a later recovery may prefer that log.
- A gateway can keep an open page on "not open" after the opening, until the voter tries again.

### Not covered

No attack used real processes, a browser or more than 17 servers, and none ran two recoveries. The fuzzer's servers mutate messages, but pursue no
joint plan, and none was a malicious leader by design. Not read: `crypto/`, the view change, the officer's commands, TLS and the HTTP server.

## Seventh review

This reviewer, also a model, wrote none of the code. It read consensus with the view change and the lock transfer, the ledger rules, the close and the
Python device. It found no fork, wrong count, second total, leaked ballot or crash. It reproduced five faults, each with one malicious server.

| | Fault | Claim | Test that failed before |
| --- | --- | --- | --- |
| 1 | A follower keeps the grace open | The deadline | `test_follower_cannot_delay_the_end_with_reports_of_one_more_millisecond` |
| 2 | A leader pauses the grace while voting continues | It delays the end only until it is deposed | `test_leader_that_keeps_pausing_the_grace_is_deposed` |
| 3 | A former leader uses up an honest server's lock transfers | A recovery keeps what a running honest server holds | `test_former_leader_cannot_use_up_the_lock_transfers_of_an_honest_server`, `test_leader_that_replaces_fetched_entries_uses_up_no_transfer_of_their_source` |
| 4 | A former leader hides an honest server's lock | The same | `test_former_leader_cannot_hide_a_lock_by_replacing_its_entries` |
| 5 | A leader records a recovery that never happened | The record shows the recoveries | `test_leader_cannot_record_a_second_recovery_behind_a_rejected_term_started` |

### 1 and 2. Downtime reports

**The design assumed that a majority's reports show a ledger that was down.** But a leader of eight servers can omit four honest ones from their
own live lists. Their outage reports are one too few to depose it, and with its own report they are a majority. These are single runs with a
grace of 30 s. We stopped 244 s after the closing time, and 24 voters with slow clocks began after 120 s:

| The malicious server | The ledger's end of the grace | `grace_ended` | Late ballots counted |
| --- | --- | --- | --- |
| Omits them for 10 s, and reports nothing | 30 s | After 31 s | None cast |
| Omits them throughout, and reports nothing | 30 s | After 64 s, under a new leader | None cast |
| Omits them for 10 s, and as a follower reports 1 ms more in each entry | 30.8 s | None | 15 |
| Omits them for 11 s in every 12 s, and reports all of that time | 253 s | None | 24 |

Each millisecond changed the end, and so voided the statements on it. Honest leaders were deposed for that. By reading, any real downtime of
`majority - f` servers serves as well. A version 3 manifest now rounds the pause up to whole seconds, which is longer than a new attempt takes.

The second attack lasts for the hour that pauses may take. Servers now depose a leader under which the pause has twice grown by 5 s within one interval of
the leader monitor. A higher threshold for an outage was not built: with 200 servers it would exceed `Q`, so a bare quorum could record none.

**Not fixed.** Each malicious leader still gets two pauses, and smaller ones can lengthen the grace by half. A follower that spreads a long real
downtime over several intervals can have honest leaders deposed. Both are by reading.

### 3 and 4. The lock transfer

**The transfer assumed that no leader acts before the recovery.** But the last leader's view stays valid, also for restored servers.
In both attacks three of five servers had backups, one honest server had 24 receipted ballots, and the malicious recovery dropped them.

- A server ignores fetched slices while it has a leader. The former leader sent a heartbeat just after each poll, and stepped down before the next. After four
  timeouts each server gave up the honest source. An ignored reply now restarts the timeout, and a transfer whose entries a leader has replaced starts again.
- A restart can lose the last commit, so that a receipted subtotal is only locked. One conflicting round replaced it in the log, and the server offered no lock.
  It now serves the lock from the copy that it keeps of replaced entries.

Refusing that conflicting round would not suffice: a follower cannot tell whether a later view's base contains its lock.

### 5. False recovery

The third review rejected `recovered` once a later term has started. But the leader began the real recovery with a version 1 `term_started`, which the state
machine rejects. The consents from its earlier candidacy then stayed valid. A server now signs no view that begins with such an entry.

### Each claim

In the *joint runs*, 1 to 3 of 5 to 13 servers shared their keys, led, withheld and spliced branches, reused records, lied to devices and withheld their statements.
Disks were lost twice in a row. All 46 runs passed the monitors and the final checks; 18 recorded a recovery, 11 of those several, and in the others cold starts sufficed.

| Claim | Tried | Result |
| --- | --- | --- |
| P1; a receipt is final | Joint runs. By reading: two views in one term, a base from the view's own term, and a lock that is truncated repeatedly. | Held, short of a recovery |
| P2; who can read a ballot | The privacy monitor in the joint runs, and no attack of our own | Held |
| P3, P6, P7; the count is exact | Joint runs. By reading: a verdict that depends on endorsements, and entries of older versions. | Held |
| P4; no wrong outcome | Joint runs with lying gateways. By reading: the Python device's agreement, and the read barrier. | Held |
| P5; one total, after the close | Joint runs with forged transitions. By reading: statements reused across an extension or a recovery. | Held |
| P8 | Joint runs. By reading: a replayed `rejoined`, and a candidate whose base is below its commit. | Held |
| The result is obtainable | Joint runs. By reading: an abort too large to submit, and abort requests that displace the closing statements. | Held |
| Recoveries | Scripts 3 to 5, and joint runs | Broken, and fixed |
| The deadline | Scripts 1 and 2 | Broken, and fixed |

### Suspected

- If a recovery's first round is locked on a base that contradicts a needed server's commit, and its leader then crashes, the recovery may never finish.
  We saw that once for 60 s, before the fix of fault 3.
- By reading, a former leader and a malicious source can together delay a recovery, since an ignored reply now restarts the timeout.

### Not covered

No attack used real processes, a browser or more than 13 servers. The exposure figures were not recomputed. The sixth review's lobby fixes were only read, and its
suspicion about rejected `recovered` entries in an offer was not scripted. Not read: `crypto/`, the coordinator's rounds, the page, the audit, the officer's commands, TLS and the HTTP server.

## Eighth review

This reviewer, also a model, wrote none of the code, and had about 15 minutes. It read TLS, the peer handshake, the public port, the HTTP routes, the
amendments with the officer's commands, and both API clients' agreement. It found no fork, wrong count, second total or leaked ballot.
It reproduced three faults, each with one malicious server of five.

| | Fault | Claim | Test that failed before |
| --- | --- | --- | --- |
| 1 | One operator's certificate disconnects or crashes every honest server | The result is obtainable | `test_certificate_with_additional_content_is_refused`, `test_certificate_that_openssl_cannot_parse_is_refused` |
| 2 | `ruvera result --all-servers` prints one server's invented result | `ruvera result` needs `f + 1` servers | `test_comparison_of_all_servers_needs_agreement` |
| 3 | One server denies a reissued code in `ruvera receipt` | No wrong outcome | `test_one_server_cannot_present_a_replaced_key_as_current` |

### 1. Certificates

**The design assumed that a server turns malicious only after the manifest is made.** But its operator writes its `certificate`. `manifest create`
checked the first PEM block, and peers trust all blocks. OpenSSL selects the first trusted certificate that has the peer's subject and is valid at that time.

Server 0 appended a certificate with each honest server's subject, valid from 6 s later. On loopback, the four honest servers first had three peers each.
After that time and a restart they had none; with clean certificates they had three again. So the fault can begin after ballots are cast, and the manifest cannot change.

Text before the block was accepted too, and raised `ValueError` at an honest server's start. Of 2,776 single-bit changes of a certificate, seven passed
the check although OpenSSL cannot load them.

`manifest create` now requires exactly one canonical block that OpenSSL loads; none of those seven passes. **Not fixed:** a server does not repeat
this check, so a manifest that was created earlier is not protected.

### 2. All servers

The option failed only if two results differed. While the honest servers had no result, it printed the malicious one's counts and decision,
with "1 of 5 servers" on stderr and exit status 0. The officer's guide uses this command. It now needs `f + 1` results.

### 3. Replaced keys

`is_on_roll` accepted one server's proof, and a replaced key's proof still verifies. `ruvera receipt` would thus tell the holder of the
new code that it is not on the roll, even with a counted ballot. The test shows the client's wrong answer; the command's message is by reading.
The key now needs `f + 1` servers.

### Tried without breaking a claim

| Attempt | Result |
| --- | --- |
| 3,699 mutated HTTP requests, amendments and WebSocket frame sequences, to one loopback server | No abort, status 500 or logged error. None was a valid join. |
| MessagePack headers that announce 2^32 - 1 items | Refused as truncated, under a memory limit of 2 GiB. |
| A result with counts of 4,300 digits | The client ignored it, and returned the agreed one. |
| A single certificate with another server's subject | By reading: `manifest create` compares the subject with the name, and names differ in more than case. |
| One server counts twice toward an agreement | By reading: both clients exclude a server once it has answered. |
| A replayed amendment or resumption over HTTP | By reading: only what the ledger would accept is submitted. |

### Not covered

No attack used separate processes, a browser or more than five servers. The peer handshake, the restoration of amendments and the seventh review's
fixes to the lock transfer and the grace were only read; its fix of the false recovery was not. Other inputs that an operator supplies before
the manifest, such as the signing key, were not attacked. Not read: `crypto/`, the codes files, admission control and `/v1/status`.
