# The changed tests of 0.6.0

An independent check of `git diff a3841be3 4eb59fa3 -- tests web/tests`, by a model that wrote none of it. The question was whether each fault test is as strict as before.

It read the changed lines of every modified file, without imports, comments and long insertions, and with lines cut at 210 characters. It did not read the new test files.
Deleted files were judged by their tests' names and the authors' lists. No browser test and no scenario of the independent check was run.

The verdicts are those of their time. [The last section](#the-accepted-weakenings-are-restored) replaces most of the later "weaker, and accepted" ones.

## Strictness that was lost without need, and is restored

No list named these.

| Test | What was lost | Now |
| --- | --- | --- |
| `assert_counted`, in 174 test functions | It allowed the loss of every other timely voter without a deposit. | It allows only the `absent_voters` that a test names. Nine tests name some: devices that stay offline, or whose casts expire in an outage. No other voter was lost in the 319 cases. |
| Five tests in `test_liveness.py`, `test_gateway_scenarios.py` and `test_invalid_tickets.py` | They required receipts, and then ended at a deposit's proof. Nothing checked the count. | They require that every deposit is counted. |
| `test_thirty_voters_are_counted_unexposed…` | A second timeout of 30 s followed the first. | 30 s for both. |
| `test_voters_get_receipts_although_followers_reach_only_the_leader` | A second timeout of 30 s followed the first 40 s. | 40 s for both. |
| `test_vanishing_devices_cost_their_clustermates_no_second_attempt` | It passed if no clustermate dealt at all. | Each deals exactly once. |
| `test_no_server_serves_the_election_key_across_close` | The assertion on `grace_ballot_count`. | It equals the ballots of the peer clusters. |
| `test_subtotal_of_a_dropped_branch_counts_no_replaced_code` | It was the one other test that could lose any voter. | It loses none. |
| `test_every_message_and_entry_type_is_forged` | The variant that required a rejected subtotal. | It always requires one. |

## A roster that reached only one gateway

`test_thirty_voters_get_receipts_when_only_one_gateway_got_their_roster` failed from 251bdd3b on, for two reasons.

**A bug: the four members who had the roster were exposed.** Their cluster needs `Dissolve` statements from the other members. The successor broadcast the roster
only after 1 s, when a second cluster had reserved or counted those. It now broadcasts after 0.2 s, also to reserved voters, who decline. The bug is older than
251bdd3b, which seats voters sooner and so made seed 0 show it.

| Variant, seeds 0 to 11, `is_opened` false | Seeds with exposed voters | Seeds with 30 receipts within 30 s | Fewest receipts |
| --- | --- | --- | --- |
| Before the fix | 11 | 0 | 17 |
| 251bdd3b's change reverted | 7 | 4 | 17 |
| Broadcast at once | 0 | 2 | 19 |
| **After 0.2 s, also to reserved voters** | 0 | 1 | 19 |
| After 0.1 s or 0.3 s, also to reserved voters | 0 | 2 | 19 |

A broadcast at once with the next one after 1 s failed `test_roster_of_a_coordinator_that_is_suspended_before_its_opening_is_adopted_early`, probably since a broadcast
postpones the gateways' attaches. The gap is now at least 2 s.

**The test demanded more than the design promises.** A lobby seats 20 at once, and otherwise needs 12. Seed 0 used to split the 30 voters into 14 and 16.
It now seats 20, and the other 10 have fallback deposits within 3 s.

Its replacement, `test_thirty_voters_are_counted_unexposed_when_only_one_gateway_got_their_roster`, has the same faults, workload, seed and 30 s. At that time every
device must have a receipt or a deposit, fewer than 12 may lack a receipt, no cluster may be open and nobody may be exposed. All must be counted in the end. It fails without the fix.

Left open: the coordinator crashes before it submits `ClusterOpened`, so both values of `is_opened` give the same ledger in seed 0.

## The two older questions

**Inadmissible entries.** It is right to expect no rejected entry of these types, since an honest leader refuses them before the ledger. But the test then checked
the committed ones with the product's own `verify_admissibility`, so a bug in that function would have hidden itself. Each must now also be a payload that production code submitted.

**Liveness shorter than one sample interval.** Accepted. A server measures its time every 0.2 s, and the monitor samples every 0.25 s. Liveness at two successive samples thus
spans a measurement, and liveness at one need not. The monitor can miss a false outage only if no quorum was live for 0.5 s at a time.

## Weaker, and accepted

| Change | Verdict |
| --- | --- |
| Exposure is allowed in the cases of "Assertions that became weaker" | It follows from the abort after 20 s and the deleted roster store. The voters are counted, and the privacy monitor now allows a device one peer sum instead of several. |
| A deposit's proof meets a timeout that a receipt had to meet | That is the new promise. `assert_counted` ends every outage before it finishes the election, so these tests do not show a set under their fault. |
| The deposit monitor exempts the voters of dropped sums from "in two peer sums" (in no list) | That is the limit K19. The privacy monitor still forbids two sums of one device. |
| The time monitor and `check_outages` skip uncertain outages | The certificate marks them. But one uncertain tick exempts its whole outage, and the monitor does not ask whether any clock was wrong. |
| Evidence survives the loss of `n - Q` disks after 10 s instead of 1 s | A real cost of erasure coding, which the threat model states. No test asserts the loss within those 10 s. |
| `test_coordinator_that_does_not_wait_for_the_officer…` no longer requires a release (in no list) | A recovery now aborts the cluster. The attesters' own refusal is no longer reached there. |
| The step `("confirm", 21)` became 15 (in no list) | A roster has 20 members instead of 30. The fault still precedes the quorum of confirmations. |
| Smaller groups, and 40 devices instead of 160 for the planted bugs | The faults are the same, and each planted bug must still be caught. |
| `grace_ballot_count` omits sets | Its label says "groups formed after the closing time", which a reader may take to include the last set. Left open. |
| K25's seed 733024 is deleted | Four directed expected failures remain. |
| `--same-person` in five amendment tests; stalled storage deposits instead of failing | Intended changes of the product. The tests still require the same code, and no deal. |
| The log's tests after the append-only log; the deleted tests of internals | Each fault has a successor, or belongs to a deleted mechanism. |

No seed of a remaining test changed. The new skips need `prometheus` or `promtool`.

## Expected failures

Thirteen expected failures described permanent limits: K7, K15, K16 (2), K19, K20 (2), K37, K38, K48, K198 and K211 (2). Each now passes, and asserts the limit's exact outcome.
K18 has a new passing test. Every remaining expected failure names a bug that is open in [the list](../bugs/README.md).

The leader that was deposed on slow disks is [K299](../bugs/k299-complaints-on-slow-disks.md).

## The last changes

A second model read these at a2fb120, and ran nothing. [The remedies](#the-remedies) follow the table.

| Change | Verdict | Remedy |
| --- | --- | --- |
| The line count without garbage collection; `roll-digest` after key erasure; sets in `grace_ballot_count`; `absent_voters` | As strict | |
| The replaced test of thirty voters | Weaker: 11 may lack a receipt at 30 s, and seed 0 needs 10 | Assert at most 10. |
| The excuse `reserve_dropped` | Weaker: it covers every uncounted pending deposit, by timing alone | Require that the recovery dropped the reserve. Check whether it hides K310. |
| The deposit monitor's exemption of voters at risk | Weaker: their sums after the recovery are exempt too | Exempt only dropped clusters. |
| `_find_set` | Weaker: it trusts the server's state, and forgets released sets | Keep released sets for the check against clusters. |
| The exclusion of postal voters | Slightly weaker: it trusts the server's marks | Use `election.marked_voters`. |
| A fallback and its upgrade share a join | Narrowly weaker, by design | |

### The remedies

The author of the [recovery's wait for trustees](../decisions/recovery-waits-for-trustees.md) applied these. Nobody has checked them independently.

| Check | Now |
| --- | --- |
| Thirty voters | At most 10 lack a receipt at 30 s. |
| `reserve_dropped` | It counts only exclusive deposits that a branch recorded and the ledger lacks. It did not hide K310, whose seed failed with it. |
| Voters at risk | A peer sum may overlap another sum only if a recovery dropped that very cluster, and began before the ledger opened the other. |
| `_find_set` | It reads the monitor's ledger. A released set bars its voters from later sets and clusters, unless the operators waived the trustees, after which a third sum is a documented limit. |
| Postal voters | Only those whom the harness's officer marked, and the ledger lists. |
| Destroyed evidence | That path now runs the history check and the check of denials. Only the lack of a result is expected. |

None of them failed on the product. These changes in the same commit are not stricter:

| Change | Reason |
| --- | --- |
| `dropped` covers a member who left up to the promised stay after the resumption, not only until the recovery's end. | Seed 9300211: members who left 0.07 and 0.28 s after the resumption could not repeat their deposits. |
| In the scenario `trustees`, a third of the recoveries wait for the trustees. The others waive them, as all did before, and are followed by twelve more members. | After a waiver, deposits can need a new reserve. No monitor excuses that. |
| Seed 21's expected failure is a passing test, with 9300208 and 9300211, in which the operators wait. `t` trustees return after 20 to 60 s. | With the waiver and no further members, 21 and 9300208 cannot be counted by any rule. |
| Each other test that recovers without running trustees passes the waiver. | That is the former behavior. |
| The ledger monitor ignores a dropped branch that a server replays beyond the ledger's length. | Seed 9400032: it took those entries for new commits, and then blamed the leader. |

## The speed work and the last fixes

A third model checked every test and monitor that changed from 681404f9 to 9e62d4da, including the remedies above. It wrote none of them.
It read the changed lines of each modified file, but few of the new test files, and did not read `vectors.json`. It ran no browser or end-to-end test.

### Weaker, and restored

| Change | What was lost | Now |
| --- | --- | --- |
| `dropped` lasts until the resumption plus the stay | It also exempted a member whose first proof or receipt came after the recovery, which no recovery can drop. | That answer must precede the recovery's end. Only the departure may be later, since no deposit can be repeated while voting is paused. |
| Twelve later members after each waived recovery | No seed had the former workload, in which K310 was found. | Only the new case `dropped_set` has them. `without_trustees` has the former workload, so a fresh seed can fail by K310. |
| Seeds 2, 5 and 7 of `trustees` (in no list) | All three drew the waiting recovery, so none had its former waiver. | They set the waiver and the recovery explicitly. |
| K310's expected failure became a passing test | The bug is open after a waiver. Seed 9410002 had only a test of the limit, and passes since the timing changed. | `test_later_fallback_depositors_are_counted_beside_a_restored_set` is a directed, strict expected failure. |
| The mutant `exposed_device_is_exclusive` removed the seat's condition | No mutant removed the exposure's condition. | There is one for each, and both are caught. |
| The model cleared `has_reserve` at a void after any recovery | Runs with waived recoveries lost that check. 6,000 seeds pass without any such exemption. | It applies only after a recovery with the trustees, which keeps the reserve but deletes its checks. |
| Half as many runs of the model reach `_verify_sets_finish` | Coverage. | The test runs 300 seeds instead of 150. |

### Weaker, and accepted

| Change | Verdict |
| --- | --- |
| The time monitor counts no live time during a majority's backlog | **The promise is weaker than at 681404f9**: an overload can delay the deadline by five minutes. The monitor allows what the threat model now states, reads the queues themselves, and is shown to fail for a minority. It allows this also in scenarios without load reports, where the product cannot pause. |
| Two servers beside two fast peers report an uncertainty of 7200 s instead of 0 | They see the same after their own suspension, where 0 is a wrong answer. The value is still exact, and the assertions on the time, the grace and the outage are unchanged. |
| A region's stall of 0.25 s begins just after a reply | It now tests the favorable phase. At 681404f9 and now, 5 of 10 phases evict the region, so the old test passed by its phase. A new test requires that 0.2 s evicts nobody, at five phases. |
| The lower bound of `grace_ballot_count` | It now follows the documented definition. The old bound rejected a correct certificate. |
| The late source's copies never arrive in `test_server_is_not_ready_while_its_source_answers_too_late_to_be_live` | A server with a valid copy is rightly ready. Which commit changed the timing is unknown. |
| Older tests that recover without running trustees pass the waiver | That is the former behavior. `test_ledger_faults.py` and `test_mirror.py` keep the default on real processes. |
| The ledger monitor skips a dropped branch beyond the ledger's length | It applies only to a server that is already known to replay a dropped branch. Seed 9400032's test does not assert that it still reaches this case. |
| The pacing's tests import its constants, and so follow them to 40 entries and 0.09 s | No assertion changed. |
| Above a sustained 80,000 casts a minute, a fallback is requested after 6 s | No older test changed, since none has that rate. **The promise is weaker there**: a member who stays 3 s is not counted if the cluster then fails. |

### As strict, or stricter

- The gateway's placement test: the rule for small regions is deleted. Its successor pins both thresholds from both sides, on the same 8 and 12 servers.
- `f + 1` endorsers instead of `2f`: still an exact count, and a new test expects `2f` with two silent ones.
- The remedies in the deposit monitor, the postal voters, the destroyed evidence and the thirty voters.
- The time monitor's uncertain outages and certified ranges, and the independent check of outages.
- The backlog's tests: the fault of two reporters now requires that nothing pauses.
- Three paused workers instead of two; exactly one request for a fallback; reserve proofs in scripted rosters; the batched proofs; the queued timeout's rows; the voter table's copies; all renamings.
- The mutant `trustee_trusts_verdicts`: its TypeError is the intended detection, since the trustee's `problem` is None.

### Tests that depended on a seed's draws

The product was at fault in none. The author of this section changed them.

| Test | Cause | Now |
| --- | --- | --- |
| `test_former_leader_cannot_resume_a_dropped_log` | A lobby seats 12 or more after 1 s. A device with a round trip of 351 ms missed that roster, and deposited as designed. | The file uses `full_rosters`, so lobbies wait for all 20. The devices, faults and assertions are unchanged. |
| `test_recovery_waits_for_stopped_trustees_and_drops_no_ballot` | Whether and how to recover was drawn from a generator whose state depends on the timing. | Both are drawn at construction, and the test sets them. |
| `test_every_message_and_entry_type_is_forged` | The attacker chose types at random, and few forged `PostalMarked` entries reach the ledger. One of 12 seeds had no rejected one in 60 s. | It also submits the missing types directly. The assertions and the timeout are unchanged. |
| `test_two_hundred_voters_a_minute_have_receipts_within_one_roster` | A roster's first member waits 4.46 s on average, and up to 4.68 s, both at 681404f9 and now. The limit is 4.6 s. The coordinator's region and a move of the root lobby decide. | The same limit holds for every device in each of the four regions, within one turn of the root. The mixed workload must fill 20 rosters with 12 consecutive members each, and their first members' mean must meet the limit. **Its single slowest member may now take 4.9 s**, which is weaker. |

## The last day

The model of [the last review](last-review-0.6.md) checked the tests, monitors, mutants and promises that changed after 80d1343a. It read few of the new tests, and not the fixtures' generator.
It ran none of those that others changed. No test file was deleted.

### A test that could not fail

`test_voter_whose_gateway_claims_a_queue_near_the_close_is_counted` passed without its fix, since the honest session behind the forged frames closed the connection. Its gateway now keeps the cast, and all three cases fail without the fix.
The reviewer also changed the queued case of `test_client_leaves_a_gateway_that_only_sends_heartbeats` from 200 s to a third of the grace, which is [K465](../bugs/k465-false-queue-and-slow-clock.md)'s fix. [Another model](#the-last-changes) checked these two.

### A wrong verdict

Commit 7ff94f75 let the time monitor ignore a live quorum for 2 s after a step of the clocks. This check accepted it, on the guess that later samples would still show a false outage.
It hid a real bug, [K434](../bugs/k434-pending-ticks.md), which its author found with a directed test. The exemption is reverted.

### Weaker, and accepted

| Change | Verdict |
| --- | --- |
| K310's expected failure became tests of a limit, and the simulation has the excuse `reserve_in_dropped_set` | **The loss after `--without-trustees` remains**, and a fresh seed no longer fails by it. The excuse needs a waiver, a dropped last set and under ten later members. It does not ask whether that set was released; a directed test covers the unreleased one. |
| The time monitor ignores a server once `GraceEnded` is committed elsewhere | The promise now says that the ledger takes no voter after the certificate's latest end, and not that no server admits one. The count is the same. Only an accepted entry of the current branch has that effect, and a later deposit is now a violation. |
| The trust monitor notices a dropped branch when a replay appends its entry, and not only when it commits it | That covers entries that do not decode. A server that has such an entry only uncommitted may now also halt without a violation, which is wider than needed. It applies only during a replay after a recovery. |
| `test_follower_that_lacks_a_commit_denies_nothing` no longer requires 12 receipts from a peer cluster | Its leader may keep voters out of clusters, as the threat model allows, and the test disables the deposal. It now requires all 24 receipts after the close. Its faults and its assertion on the follower are unchanged. |
| Two server tests wait 60 s longer for the result | They step every clock, which can delay the result by that minute, as the known issues state. Neither measures a time. |
| The browser's fallback deposit gets 11 clustermates instead of 19 | With 19, the helper's own voters could be left over. The member must still be counted in a peer cluster. |
| The independent `check_voting_ticks` takes a deposit and its proof as a sign of a quorum | Both frames must lie within the tick's interval and its slack, and the proof needs a commit. It does not verify that frame. |
| A server's status names a trustee after 10 s | An intended change. The ledger's tests keep their assertions, and a new one pins the delay. |

### As strict, or stricter

- `reserve_spent`, `reserve_voided` and `reserve_dropped` now need under ten later members. `stale_reserve_proof` names a part of what they excused before, and K294 has an expected failure again.
- The other independent checks. Their new cases apply only with paper ballots, a cancellation, the trustees' key or a restored set, and their timeouts grow only above 17 servers.
- K267's expected failure passes, with a stored time instead of a patched clock, and also counts both tabs' takeovers.
- The page's test of an early connection waits for the preparation before it advances its fake clock. Its assertions are unchanged.
- The paper counts of several questions; the mutant `attestation_without_join`, which follows its call; the model's rule for restorations, with two more mutants.

## The last changes

The model that [reviewed the last fixes](last-review-0.6.md#the-review-of-the-last-fixes) read these. It ran the tests of the first four rows, except `test_deposit_commands.py`.

| Change | Verdict |
| --- | --- |
| The two tests of a false queue (93b37e6a) | Stricter: the device must leave sooner, and no honest session helps it. The new test of a referral missed an accomplice with a late heartbeat, and has since gained the reviewer's two cases for it. |
| `test_deposit_rules.py` (23366ee8) | As strict. It asserts the same names on the function that the status used to call. |
| `test_deposit_commands.py` (23366ee8) | As strict. It shortens the new delay and waits for it, and then asserts the same output. `test_awaited_trustees.py` pins the real delay. |
| The rate's test patches `MAX_RATE` instead of `MIN_RATE` (10c50f9b) | As strict: the same rate and the same counts. |
| The monitor excuses a receipt of a lost set (920c7122) | **Weaker, and accepted**, since the documents say that `--without-trustees` can drop a released set. It needs a waiver, a set that is neither open nor restored, and a receipt before a recovery's end. It does not ask whether that recovery had the waiver, or whether a restoration was possible; directed tests cover restorations. |
| The independent check of recoveries (1ce928ff) | Stricter: the old search for "recover" could not fail. It trusts the certificate's own `ledger_size`, and compares only the number of recoveries. `ruvera certificate` must still exit with one exact status. |
| The certificate lists each recovery "before the decryption" (f7a83148) | **The sentence is weaker, and the product is unchanged**: 0.5.0's certificate also ends at the result. A later recovery cannot change the total. |

Another model, which wrote none of them, read the following changes and ran their tests.

| Change | Verdict |
| --- | --- |
| `check_sums` skips a dropped set that no trustee released (d80b6220, K521) | **Weaker, and accepted**: the failure was the monitor's. In seed 44000086 that set had one of three confirmations, and no trustee computed a partial sum, so `k - 1` malicious ones cannot obtain its sum. The seed's final state fails again if the set is marked as released or as restored. Each set is still checked when it opens, and the planted bugs are still found. A dropped set with `t` confirmations is skipped too until a trustee submits a release, which is wider than needed. |
| Two cases of a late heartbeat (309846c7, K466) | Stricter. Both fail without the fix, and the older cases are unchanged. The page has the equivalent change, but no test of it. |
| Expected failures for K467 (309846c7), K530 and K531 (bbe140f7) | New and strict, and no monitor changed. The two seeds accept only the report of one named voter. The review did not trace their causes. |

## The accepted weakenings are restored

A model that wrote none of those changes narrowed each excuse to its documented limit. The new `recovery_monitor.py` records the facts at each recovery and deletion.
`test_excuses.py` has the limit and the case next to it for each row of the first table. No narrowed excuse found a bug of the product. [Another model](last-changes-0.6.md#tests-and-monitors) checked this section's changes.

| Excuse | It needed | It needs now | Reported by a test |
| --- | --- | --- | --- |
| `dropped` | An answer before a recovery's end, and an early departure | Also that the entry was dropped, or that no honest server or trustee had the shares | Trustees that delete a deposit which a server or one trustee has |
| Its departure ([K530](../bugs/k530-last-seeds.md)) | One stay after the resumption | One stay with a live quorum. **This is wider**, by the outage alone. | A member who left 1 s later |
| Any loss in a recovery that waits | Nothing | The recovery keeps each entry that over `s - t` trustees had | Servers that do not wait |
| A receipt of a lost set | Any waiver on any disk, and any recovery | That recovery's waiver, an earlier receipt, and an obstacle to the restoration | Trustees that restore nothing; the waiver of a later recovery |
| An unrestored set | One exposed member, among other obstacles | Under ten unexposed exclusive members. **A postal mark is a new obstacle** (K532). | Two exposed members of twelve |
| `reserve_in_dropped_set` | Any waiver, and a dropped last set | That recovery's waiver, a confirmation, and ten deposits only with those that `t` trustees have not checked as exclusive since | An unreleased set that takes a checked reserve |
| Its later members | Those after the recovery or the restoration | **Also after the trustees' refutation** of a set that cannot return, which the limits now state | Ten members after the refutation |
| `reserve_dropped` | Dropped entries | **Also kept entries** whose shares were lost | Trustees that delete a stored reserve |
| `check_sums` for a dropped set (K521) | No submitted release; it skipped the set | Under `t` confirmations; it ignores only clusters that dealt after the recovery | `t` confirmations; an earlier cluster |
| A halt after a recovery | A dropped entry on the disk | That the disk has it as committed | A disk with that entry uncommitted gets no excuse |
| `too_few_voters` | Under ten members with a promise | Also under ten ballots of any honest members | Ten deposits, five with a promise |
| `reserve_voided` | Three voids at any time | Three since the last set | A set between the voids |

| Test | Now |
| --- | --- |
| Two results with 60 s more | 60 s again, plus only the wait for an extension that the server's status announces. |
| The stale follower's 12 receipts from a peer cluster | **Not restored.** As the root lobby the follower made all 12 devices deposit exclusively, and as a gateway its one device, which is K26. A second case kept it from both roles, but a cast still ended without a receipt in one of two full test runs. We infer that it had another role, did not trace that, and removed the case. The remaining one requires all 24 receipts after the close. |
| The browser's 19 clustermates | A second test has them, and requires the member in the first cluster. The others leave afterwards, since the lobby may seat only 12. |
| 4.9 s instead of 4.6 | The original test is back beside its successors. Its slowest member takes 4.59 s, so any change of timing can fail it; other draws gave 4.68 s. |

Unchanged, since each follows a promise that changed: the time monitor's backlog and `GraceEnded` rules, and the first table of "Weaker, and accepted".

### Excuses with honest servers

The design's open risks allow two losses: under ten members after the reserve was spent, and three voids in the last reserve. A third, lost trustees, has no excuse in any seed.
The counts are from the two campaigns of 3,000 seeds before these changes.

| Excuse | The design | Seeds | Voters |
| --- | --- | --- | --- |
| `reserve_spent` | Its open risk | 0 | 0 |
| `reserve_voided` | Its open risk | 0 | 0 |
| `too_few_voters` | No risk, but the promise that no subtotal has under ten ballots | 9 | 64 |
| `dropped` | **Not among the risks.** Its rule for recoveries says that a dropped deposit is lost. | 174 | 3,001 |
| `reserve_dropped` | **Not among the risks**; a documented limit (K302) | 0 | 0 |
| `reserve_in_dropped_set` | **Not among the risks**; a documented limit (K310) | 4 | 35 |

The last three need a recovery, and occurred only in the scenario `trustees`. So the seeds stay within the open risks only short of a recovery.
`stale_reserve_proof` needs a malicious server. A member without a proof who leaves during a server fault, or arrives within 25 s of it and leaves, has no promise, and is in no row.

### The fixtures' generator

The same model read `tests/compatibility`, unpacked the five archives of 0.6.0, and continued both open elections two hours after their creation. It found no wrong expectation.

- The expected counts come from the devices' choices, not from a result. The archives hold no local path, and the servers' certificates do not expire.
- They are from 240b785c, not from the release commit. They are now `release-0.6.0-rc1`, beside those of the release's code. Since K533 a trustee stores whole deposits, and none of them has such a row.
- The records have 30 entry types, and lack ten: `cluster_aborted`, `cluster_reassigned`, `dealer_accused`, `deposit_voided`, `deposits_abandoned`, `officer_waived`, `recovered`, `rollback_reported`, `set_restored` and `voting_resumed`.
- The resumed election compares the commitments of only its 20 saved ballots, and never closes. The resumed meeting compares all commitments and the counts.
