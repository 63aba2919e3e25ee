# Outside check of release 0.6.0

A model that wrote none of the product ran these elections on real processes, and judged what the clients sent and received. This is no expert audit.
The machine was shared, so counts and answers were judged, and no latency. Each election had four trustees, of whom three are needed.

**No run found a fault of the product.** None lost a receipted ballot or a proven deposit, except as documented for a recovery or rollback to old disks and for a close without the officer.
None counted a member twice, reported a wrong total, or left a cast without an answer for five minutes.

## Promises and their checks

The checks are in `tests/independent`, and import no product code. The devices are the production client. Bold checks are new.

| Promise | Source | Check |
| --- | --- | --- |
| A receipted ballot is durable on a quorum, and counted once | README, P1 | `check_receipts`, `check_lookups`, `check_durability` |
| No server has a share; a ballot is in one peer sum at most; no release before `t` confirmations | README, P2 | `check_share_storage`, `check_exposure`, `check_peer_sums`, `check_releases` |
| Subtotals are disjoint, with ten ballots or more | P3 | `check_subtotals`, `check_reservations`, `check_sets` |
| A true answer within five minutes | README, P4 | `check_answers` |
| No count before the close, and only one total | README, P5 | `check_result_secrecy`, `check_one_total` |
| Every server reports the sum of the choices, and the outcome of the rules | P6, P7 | `check_tally`, `check_agreement`, `check_ballots`, `check_decryption`, `check_outcomes` |
| A restarted server catches up before it answers | P8 | `check_catch_up` |
| A member who stays, or has a deposit's proof, is counted | The deadline | `check_timely_voters`, `check_deposits` |
| Outages move the grace, and are on the certificate | The deadline | `check_deadline`, `check_grace_ticks`, `check_voting_ticks` |
| Recoveries and rollbacks are public, and only the officer resumes voting | Operator's guide | `check_recovery`, `check_resumption`, `check_rollback_reports` |
| Amendments last, and never change a counted member | Officer's guide | `check_amendments` |
| A set has exactly the deposits that the rules select; the certificate lists the uncounted ones | Auditor's guide | **`check_selection`** |
| A dropped set is restored only with a quorum's proof | Standing cluster | `check_sets`, extended |
| Every server stores a correct fragment of all evidence | Threat model | **`check_segments`** |
| A member votes online or on paper; no paper sum of 1 to 9 is public | Postal votes | **`check_postal_marks`**, **`check_paper_ballots`** |
| Only the officer and a quorum cancel, and nothing is then decrypted, even after a recovery | Cancelling | **`check_cancellation`** |
| Nothing is decrypted before `t` trustees endorse the total | Key part | **`check_trustee_key`** |

`planted_faults.py` corrupts each passing history, and each new check must detect its faults. The test suite does so only for sets and segments, with its existing election.

## 200 server processes

Ten casts a second, and three more a second by members who leave after 3 s. The trustees are paused, killed, wiped and restored in the first scenario, and one is wiped in the second.

| Scenario | Faults | Commit | Casts | Counted | Longest cast | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `fail_regions_of_200_servers` | The leader's region is killed, and returns with 15 empty and 10 old disks. The next leader's region is cut off for 18 s. 41 servers pause. The leader is wiped at the close. | 80d1343a | 1,496 | 1,246 | 171 s | Pass |
| | | 7ff94f75 | 1,402 | 1,374 | 70 s | Pass |
| | | b131d98f | 1,469 | 1,440 | 89 s | Pass |
| `recover_200_servers_across_close` | All are killed 8 s before the closing time. 120 recover, and 80 never return. | f884ef06 | 534 | 503 | 154 s | Pass |
| | | 7ff94f75 | 530 | 494 | 147 s | Pass |

Casts include second devices, and 3% that vanish inside a cluster. In the first run the driver competed with the servers for cores: proofs took 5 to 18 s, and about 200 members
left without one, uncounted. It had its own core afterwards. In the second run, all 98 members who left after 3 s without a receipt were counted, and the median cast took 1 to 2 s,
but 9 to 11 s while 50 servers restarted on 12 cores. In the third, 106 of 109 such members were counted. The other three cast during that restart, and left before their devices had sent a deposit.

## Round 2, on the frozen product

b90216fc differs from 7ff94f75 by two lines of the ticker. "Left" counts the members who left without a receipt after about 3 s: all, those with a proof, and those counted.
The `chaos` scripts were temporary. They ran on 8 servers in a network namespace, where nftables dropped all packets of a process, to devices too.
Up to two servers and two trustees at a time were cut off, paused, killed, wiped or restored at random, half of the server faults on the leader, and in the first three until after the grace.

| Scenario | Commit | Casts | Counted online | Left | Verdict |
| --- | --- | --- | --- | --- | --- |
| `chaos`, 8 casts a second | 7ff94f75 | 509 | 491 | 47, 38, 41 | Pass |
| `chaos`, the reference ballot, workers and the trustees' key part | 7ff94f75 | 184 | 182 | 32, 30, 32 | Pass |
| `chaos`, 0.7 casts a second | 7ff94f75 | 31 | 31 | 30, 30, 30 | Pass |
| `chaos`, then three lost disks and a recovery with two trustees cut off | 7ff94f75 | 436 | 386 | 58, 17, 17 | Pass |
| `cancel_and_recover_older_disks` | 7ff94f75 | 305 | Cancelled | | Pass |
| `encrypt_paper_with_trustee_key` | 7ff94f75 | 210 | 154 | 30, 30, 30 | Pass |
| `leave_beside_faulty_servers_and_trustees` | 7ff94f75 | 229 | 214 | 145, 130, 130 | Pass |
| `leave_beside_faulty_trustees` | 7ff94f75 | 102 | 102 | 101, 101, 101 | Pass |
| `publish_paper_after_recovery` | 7ff94f75 | 306 | 256 | 16, 13, 13 | Pass |
| `recover_with_pending_deposits` | 7ff94f75 | 33 | 29 | 32, 28, 28 | Pass |
| `restore_sets_after_recovery` | 7ff94f75 | 192 | 169 | 42, 42, 24 | Pass |
| `waive_paper_across_restart` | 7ff94f75 | 306 | 262 | 24, 23, 24 | Pass |
| `amend_under_faults` | b90216fc | 1,175 | 1,113 | | Pass |
| `kill_all_across_close` | b90216fc | 717 | 699 | | Pass |
| `kill_and_pause_leaders` | b90216fc | 717 | 701 | | Pass |
| `kill_and_pause_workers` | b90216fc | 125 | 122 | | Pass |
| `kill_random_processes` | b90216fc | 422 | 415 | 33, 33, 33 | Pass |
| `lose_all_disks_with_pending_deposits` | b90216fc | 31 | 31 | 30, 30, 30 | Pass |
| `lose_disks` | b90216fc | 717 | 701 | | Pass |
| `partition_across_close_and_grace` | b90216fc | 717 | 699 | | Pass |
| `pause_all_across_close` | b90216fc | 307 | 300 | | Pass |
| `recover_and_drop_receipts` | b90216fc | 151 | 81 | | Pass |
| `recover_bare_majority_after_close` | b90216fc | 717 | 699 | | Pass |
| `recover_old_disks_after_result` | b90216fc | 361 | 354 | | Harness error 3 |
| `recover_while_open` | b90216fc | 717 | 700 | | Pass |
| `replace_every_disk_with_pending_deposits` | b90216fc | 21 | 21 | 20, 20, 20 | Pass |
| `report_rollback_by_mirror` | b90216fc | 242 | 192 | | Pass |
| `restore_all_across_recovery` | b90216fc | 506 | 495 | | Pass |
| `restore_all_after_members_left` | b90216fc | 43 | 43 | 42, 42, 42 | Pass |
| `run_equivocating_leader` | b90216fc | 717 | 701 | | Pass |
| `run_forging_follower` | b90216fc | 717 | 701 | | Pass |
| `skew_clocks` | b90216fc | 929 | 701 | | Pass |
| `cut_links_between_followers` | b90216fc | 717 | 699 | | Pass |
| `cut_links_of_leader` | b90216fc | 717 | 699 | | Pass |
| `damage_stored_files` | b90216fc | 307 | 300 | | Pass |
| `drop_frames_one_way` | b90216fc | 717 | 699 | | Pass |
| `duplicate_identity` | b90216fc | 717 | 701 | | Pass |
| `duplicate_identity_with_two_quorums` | b90216fc | 717 | 701 | | Pass |
| `fail_writes` | b90216fc | 307 | 300 | | Pass |
| `flood_reports_and_uploads` | b90216fc | 406 | 397 | | Pass |
| `leave_majority_without_quorum` | b90216fc | 717 | 701 | | Pass |
| `recover_old_disks_after_result` | b90216fc | 361 | 354 | | Pass |
| `replace_every_disk` | b90216fc | 200 | 197 | | Pass |
| `report_rollback_in_grace` | b90216fc | 30 | 30 | | Pass |
| `restart_with_two_slow_clocks` | b90216fc | 85 | 82 | | Pass |
| `restore_all_beside_faulty_mirror` | b90216fc | 307 | 300 | | Pass |
| `restore_old_disk_beside_stale_servers` | b90216fc | 717 | 697 | | Pass |
| `return_to_stopped_mirror` | b90216fc | 59 | 58 | | Pass |
| `run_censoring_leader` | b90216fc | 717 | 699 | | Pass |
| `run_four_malicious_servers` | b90216fc | 717 | 701 | | Pass |
| `run_withholding_follower` | b90216fc | 717 | 700 | | Pass |

In `restore_sets_after_recovery`, a recovery without the trustees dropped two sets, and both were restored. The uncounted proofs there are of the dropped deposits that were in no set.

## Round 3, after the last change

b131d98f records fallback deposits at a higher rate (K520). These scenarios ran again on it, with new seeds; the other ones did not.

| Scenario | Casts | Counted online | Left | Verdict |
| --- | --- | --- | --- | --- |
| `chaos`, 8 casts a second | 432 | 424 | 36, 35, 36 | Pass |
| `chaos`, with a recovery | 413 | 388 | 47, 28, 28 | Pass |
| `chaos`, the reference ballot | 195 | 186 | 52, 42, 49 | Pass |
| `chaos`, 0.7 casts a second | 47 | 46 | 44, 42, 43 | Pass |
| `kill_random_processes` | 413 | 406 | 14, 14, 14 | Pass |
| `leave_beside_faulty_servers_and_trustees` | 225 | 218 | 155, 148, 148 | Pass |
| `leave_beside_faulty_trustees` | 116 | 116 | 103, 103, 103 | Pass |
| `recover_with_pending_deposits` | 54 | 44 | 51, 40, 41 | Pass |
| `restore_sets_after_recovery` | 208 | 180 | 60, 60, 35 | Pass |
| `kill_all_across_close` | 692 | 671 | | Pass |
| `kill_and_pause_leaders` | 692 | 670 | | Pass |
| `recover_bare_majority_after_close` | 692 | 676 | | Pass |
| `recover_while_open` | 692 | 674 | | Pass |
| `amend_under_faults` | 1,164 | 1,103 | | Pass |
| `cancel_and_recover_older_disks` | 289 | Cancelled | | Pass |
| `encrypt_paper_with_trustee_key` | 190 | 136 | 29, 29, 29 | Pass |
| `kill_and_pause_workers` | 107 | 107 | | Pass |
| `lose_all_disks_with_pending_deposits` | 42 | 42 | 41, 41, 41 | Pass |
| `lose_disks` | 723 | 707 | | Pass |
| `partition_across_close_and_grace` | 723 | 707 | | Pass |
| `pause_all_across_close` | 279 | 276 | | Pass |
| `publish_paper_after_recovery` | 278 | 222 | 15, 12, 12 | Pass |
| `recover_and_drop_receipts` | 145 | 79 | | Pass |
| `recover_old_disks_after_result` | 343 | 337 | | Pass |
| `replace_every_disk_with_pending_deposits` | 32 | 32 | 31, 31, 31 | Pass |
| `restore_all_after_members_left` | 65 | 65 | 64, 64, 64 | Pass |
| `run_equivocating_leader` | 723 | 707 | | Pass |
| `waive_paper_across_restart` | 278 | 227 | 16, 16, 16 | Pass |

## Round 1

| Commit | Elections | Outcome |
| --- | --- | --- |
| 80d1343a | 13 existing scenarios, the four of postal votes and cancelling, the four `chaos` scripts, and one of 200 servers | Passed, two of them after script errors 1 and 2 below |
| f884ef06 | One of 200 servers; the test suite's two; a close by `recover --without-officer` with the trustees' key part | Passed. The last abandoned 20 deposits, as documented, which three older checks do not allow for. The certificate and the endorsements listed exactly those. |
| 035f6a93 | 25 existing scenarios, and two `chaos` scripts with another seed | Passed, except for harness error 1 |
| 740af813 | `restore_sets_after_recovery` | Passed after harness error 2 |
| 0318f201 | The four remaining scenarios | Passed |

## Errors of the checker and the scripts

| Error | Cause | Change |
| --- | --- | --- |
| Harness 1 | `report_rollback_by_mirror` saw a receipt during the pause. It was a second device's, of a ballot from before the report, and in the final ledger. | `count_receipts` counts each ballot once. |
| Harness 2 | `check_sets` did not know `set_restored`. | It accepts those deposits, and verifies the entry's proof. |
| Harness 3 | With lost evidence, the harness expected the exit status 3 from `ruvera certificate`. Only `ruvera verify` has it, as `tests/audit` requires. The last set's five holders had returned to old disks before it had fragments, which is a known limit. | It expects 0. The scenario then passed with the same seed. |
| Harness 4 | `check_recovery` searched the output of `ruvera verify` for "recover", which "Recoveries: none" contains. | It compares the certificate with the ledger. The recoveries of round 2 that had run by then were judged again, but those of 200 servers only by their certificates. |
| Harness 5 | `check_voting_ticks` took only a status response as a sign of a quorum, and so failed on starved servers in an earlier check. | A deposit and its proof within the interval count too. |
| Script 1 | It ran `postal count` before the last set was counted. The command refused, correctly. | It waits for `online_ballot_count`. |
| Script 2 | It expected the recovery in the output of a cancelled election. | No such check there. |
| Script 3 | Two versions of `restore_sets_after_recovery` formed no set before the recovery: outside the last minute, a set waits for a deposit of 150 s. | The members vote in the last minute. |
| New check | `check_segments` required fragments while the only holder of some evidence was stopped. | It requires them only after 30 s without a start. |

## Where the documents were not enough

The first version of each new check agreed with the product's entries. `docs/formats.md` was wrong in two places, and left four things to a guess. All are corrected:

- A slot decrypts to `count * G_1`, not `count * G`. `segment_encoded` is accepted after a cancellation.
- It did not state which deposits are numbered, what "exclusive" means where no field is named, the record and tree of a segment, or how the uncounted voters enter an endorsement.

The threat model said that the certificate lists each recovery, and is corrected. The certificate omits one after the decryption, which cannot change the result.

## Not checked

- Power loss, separate machines, network latency, browsers, and the peak rate. The 200 servers had 780 casts a minute, one question, no workers and no malicious server.
- Malicious trustees and devices. Only the `chaos` scripts cut off trustees.
- No run had a void, an unusable deposit, `deposits_abandoned`, a selection that reaches `M`, or the paper status `too_few`, so the checker's rules for those never ran.
- A fragment's stored Merkle proof, and decoding from fragments. The checker only encodes.
- A cancellation or paper totals that a recovery drops while no trustee has them, and a reissue that clears a mark.
- A member who leaves without a proof is not required to be counted while servers fail.
- Rounds 2 and 3 ran each scenario once, and left the test suite's malicious leader to the test suite.
