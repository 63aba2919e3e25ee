# Review of the tests that 0.4.0 changed

A fault test may be replaced only by one as strict, and someone who did not write the change must check it.
This review read every change to a test of 0.3.0. Where a new limit or workload was in doubt, we put the old one back
and ran it against the new product. A change stays only for a reason that the design states.
Times are virtual.

## Weaker without need, and restored

The product passes every restored test, so none of these changes hid a bug.

| Test | Change | Finding | Now |
| --- | --- | --- | --- |
| `test_one_candidate_replaces_a_lost_region_of_200_servers_within_2_s` | 0.3 to 0.45 s for the first commit | It takes 0.274 s. | 0.3 s |
| `test_entries_submitted_on_any_server_commit_on_all` | 0.3 to 0.45 s | At most 0.262 s. | 0.3 s |
| `test_each_round_prepares_entries_and_commits_earlier_ones_under_steady_load` | 88 to 84 of 100 entries | 88 commit. | 88 |
| `test_thirty_voters_get_receipts_when_only_one_gateway_got_their_roster` | 30 to 45 s | 30 s suffice, with the hold too. | 30 s |
| `test_repeated_bursts_have_receipts_within_ten_seconds` | 10 to 11 s | 10 s suffice. | 10 s |
| `test_burst_has_receipts_within_ten_seconds` | 10 to 11 s from the first arrival | The burst takes up to 10.2 s, and a voter up to 9.93 s. | Also 10 s for each voter |
| `test_slow_server_stays_live_if_the_quorum_needs_it` | An fsync of 1.65 instead of 2.5 s | See below. | Also 2.3 s |
| `test_passive_servers_sign_as_soon_as_a_checkpoint_is_overdue` | `>` to `>=` | It passed without its mechanism: it crashed the signers during a round that every server signs anyway, and the periodic full round also completed the quorum. | `>`, a later crash and no periodic round. It fails without the mechanism. |
| `test_claims_hold_under_random_attacks` | No count needed after `lose_disks` | That name is also recorded for a loss before the close. `finish_election` still required the result. | A count in every seed, and no other count afterwards |
| `check_evidence` | Skipped for any subtotal without a copy, after any recovery | A subtotal from after the recovery has no such excuse. | Skipped only if dealt before a recovery ended. 19 seeds with a forced recovery pass. |

## Required by the design

| Cause | Tests | Check |
| --- | --- | --- |
| The quorum is 4 of 5 | Those that lose two servers use six or eight: duplicate processes, incessant candidates, minorities, slow clocks, isolated gateways, repeated leader changes, the ring of one-way cuts, the opening, the independent scenarios. Dead relays are 10 of 25, not 12. | Each still loses all that the quorum allows, or the same two servers. We ran the ring and the leader changes at five, and they stall. |
| The quorum is 4 of 5 | `test_bare_majority_does_not_close` waits for a cold start and the rest of the grace. | Three servers no longer commit. The blocker's text is asserted in another test. |
| The second phase | `test_rounds_are_pipelined` counts rounds, not checkpoints. A stale acknowledgement must not even prepare. The planted `acknowledge_before_fsync` gets unequal disks. | As strict. |
| Endorsers and the new quorum | The seeded ledger runs have other sizes. | The 30 seeds that changed also pass at their old sizes. |
| No forks | `test_forks.py`, `may_fork` and the scenarios of a split | Stricter: the monitors no longer switch off for a lying server, and no receipt may be dropped outside a recovery. The tests of `Commit` and `ForkNotice` have successors for certificates and `CommitProof`. |
| No vetoes | Three tests of vetoes are replaced by one of a bounded wait. A recovery waits 60 s, not 120 s. | A weaker guarantee, by design: a proved veto never expired. It matters only with more stale servers than `docs/ledger.md` allows. |
| A cold start tolerates `Q + V - n - f - 1` stale servers | The random attacks inject no more than that. | They now also wipe disks beside malicious servers, and recover. |
| Malicious signers may keep no copy | The durability check counts them toward `Q`. | Without them it needs `Q` disks, not a majority. |
| One closing root | The tests of locks and of two closing phases | Stricter: no later certificate overrides a root. |
| The hold after a fault | Five tests use `fault_hold_s`. | Sound: `no_hold` keeps the old limit and workload, and `hold` adds the hold. One also adds a root's turn: its forced coordinator cannot reach the next root, so a second cluster fails, and it takes 56 s. |
| The lobby's rule | 200 voters a minute: 10.38 s, was under 10 s. Devices that fail over: back in 9 s, then the hold. The reserve at the close, the lost roster, and rosters of 12. Two tests add 32 voters, not 20. | We ran all but the lost roster and the roster size in the old form, and they fail. Failover misses 10 s even without the fault's hold. |
| No exposure counts in the ledger | `test_roster_rules.py`, `TOO_FEW_UNEXPOSED`, the tests of second devices, and the privacy monitor, which ignores another device's sums | The claim is unchanged, and the monitor still checks it. See below. |
| A forged opening is rejected | A leader that invents clusters is no longer deposed within 30 s. | Its forgeries reserve nobody, and the voters' receipts are still required. |
| Failover after 0.15 s | The client's limits fell, from 0.6 to 0.36 s and from 1.78 to 1.54 s. The late answer that keeps its connection comes after 0.2 s, not 0.4 s. | At 0.4 s the device now fails over. `gateway-failover.md` measures the false failovers. |
| `TCP_DEFER_ACCEPT` | Two tests of the public port send one byte first. | A new test covers connections without data. |
| One CPU budget for readers | `/v1/status` may wait behind up to three pages. | Every endpoint is now tested against the budget. |
| Pages | A reload asks whose code it is. The status page's backoff in an outage ends at 10 s, and it asks every server. | The old assertions follow the question. The backoff now has an upper bound too. |
| Formats and wording | Versions, 16-byte digests, texts, options, one entry less in a record, and a summary of extra columns | Mechanical. The five cases of eligibility columns gave way to a rule that needs a statement. |

`tests/end_to_end/test_malicious_server.py` is deleted. Its successor in `tests/independent` is stricter: the
malicious server leads, it also invents clusters, and every connected voter needs a receipt, not half of them.

## What the product lost

- **Five servers, one down and one with an fsync of 2.5 s, commit nothing.** In 0.3.0 the other three did. A disk
  that the quorum needs has the same limit in both releases: 2.3 s works, and at 2.5 s nothing commits in 120 s.
  A commit then takes three fsyncs instead of one. The status blames the network.
- **With honest servers, 0.3.0 balanced a set for a voter's second device, and 0.4.0 does not.** The threat model's
  bound never covered such a voter, so the design allowed the removal.

## A wrong guess

The trust monitor still requires only a majority of voters for a leader. We raised that to the quorum, and took it
back: the planted `commit_with_majority` was then caught at its election, and so no longer showed that the monitor
detects a replaced commit. The monitor of the bare replicas requires the quorum.

## The changes after b97b78c

A model that had written none of them reviewed these in the same way.

### Weaker without need, and restored

| Test | Change | Finding | Now |
| --- | --- | --- | --- |
| The attack seeds | `list_exposed_voters` gained the ledger's marks. | That excused every voter of an invented cluster, including those for whom seed 1481 had enlarged the bursts. | Only a voter's own join excuses it, and bursts have 22 voters again. 600 seeds pass. |
| The losses at the close | The same | The lobby obeys the marks, so they must excuse a loss. But no check bounded them, so a ledger that marked everyone would have excused everyone. | Each mark needs an undissolved abort that reserved the voter. The planted `expose_counted_voters` is caught. |
| `test_survivors_of_a_stalled_cluster_join_the_last_one` | All 20 are exposed, not the 11 survivors. | It no longer checked the devices' own counts. | Both |
| `test_failover.py`, `test_early_connection.py` | `f = 0` | Only the mock's receipt needed that, but it also lowered the refusals that end a cast. | The default `f`. Except in the tests of agreement, the device accepts one receipt, as after a recent deal. |
| The trust monitor | It took the entries under a snapshot on trust. | No seed or test ever ran that code: a snapshot needs 32,768 entries. | An honest server must have computed their verdicts. Half of the seeds now use an interval of 4; of ten such seeds, eight restored one. |
| The bare replicas | Any commit below the checkpoint during a replay | A replay could have ended short of it. | A slice ends at the latest appended entry, and a replay at the checkpoint. |
| `test_roster_that_arrives_during_a_leader_election_is_not_lost` | The roster's send time is refreshed. | A late roster takes the path with claims, which was not tested here. | Both paths |

### Accepted

| Test | Change | Check |
| --- | --- | --- |
| `test_leader_that_spoils_clusters_is_deposed` | Exposed voters vote again. | The old form fails with 7 of 8 seeds, for 1 to 16 of its 40 voters. Each had an exposed join, so the test now excuses only those, and not the ledger's marks. The deadline for the deposition is unchanged. |
| `test_voters_of_an_outage_wait_for_the_two_who_return_last` | 60 s instead of 30 s | **Weaker.** The hold's factor rose from 2 to 4, and the test takes 55 s instead of 28 s. The case with the old limit patches that factor. A reserve after slow arrivals waits twice as long, so that fewer last voters are stranded. |
| The `Hello` of a voter with an absence | Deleted | Slightly weaker: a replay is refused after two failed reservations, not one. The tests of the presence proof cover that, and the test of a replayed `Hello`'s outcome is unchanged. |
| A reported dealer's other device | Exempt in the attack seeds | It needs a device of that voter that really deals invalid shares, so a false report excuses nobody. |
| The monitor's exemptions of 683eb04 | Narrowed | Each is a subset of the old one. |
| `test_subtotals_raise_absence_counts_only_within_that_budget` | Other absent voters in each cluster | The old workload bars its coordinator after two clusters, before the budget matters. The budget is the same 40. |
| Two tests of second devices | 300 and 160 companions | The ledger's counts are back, and these voters need them. |
| `test_one_server_cannot_deny_a_receipt`, a stored receipt | A receipt needs `f + 1` servers. | A recovery may have dropped it. With three servers, a liar and a failed server now prevent a look-up. |
| The scripted recoveries, `test_fetched_lock_ends_a_campaign_and_never_replaces_a_commit` | They wait before the attack. | Consenting servers first collect locks. The attacks' rounds must still commit, and a new test attacks without the wait. |
| `test_recovery_waits_for_higher_locks_that_it_cannot_fetch`, `test_successor_without_the_roster_dissolves_at_once_if_no_set_was_confirmed` | They drop the new message. | The old assertions hold for that case. `test_lock_transfer.py` and `test_standby.py` require more for the other. |
| The ID `1,003`, a refusal by the preferred region | Replaced | Stricter: the duplicate cannot be kept, and the first cast succeeds. |
| `tests/crypto/test_tls.py` | Deleted with `prefer_x25519` | A new test reads the offered group. |

### A size for placement

Holders near the leader need 10 servers in a region, so every 100th seed now has 40 servers and `f = 2`. In eight such seeds,
40 of 42 clusters used that placement. Four of them took 7% of the CPU time of seeds 1300 to 1699. A second level of relays needs 18 servers in a region, so only the
scripted tests in `tests/consensus` have one.

With `f = 4`, seed 499 passed but took 297 s. Its attackers claimed later terms, and so had the honest leader elected again every 3 to 10 s.
The backoff for such claims is kept by each leader for each peer, so it grows slowly if there are many of both.
