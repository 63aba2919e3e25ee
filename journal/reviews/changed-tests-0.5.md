# Review of the tests that 0.5.0 changed

A fault test may be replaced only by one as strict, and someone who did not write the change must check it. A model that
had written none of the fixes read every change to a test of 0.4.0, and to `docs/`. It ran the old form of the three
tests below against the new product. The other verdicts rest on reading. Times are virtual.

## Weaker, and restored

Each of these had lost its old workload. None hid a lost ballot.

| Test | Change | Finding | Now |
| --- | --- | --- | --- |
| `test_successor_proposes_no_second_set_if_a_member_has_confirmed` | Round trips of 10 and 300 ms, not 70 | The old form fails with 2 of 8 seeds. A successor resumes once a dissolve quorum has denied a confirmation, so the test required the winner of a race. Only the device's refusal of a second set protects secrecy. | A second test has the old round trips, and a slower confirming member. The cluster must end in the same 4 s, with everyone counted and nobody exposed. |
| `test_roster_with_half_of_its_members_on_a_failed_gateway_is_seated_again` | The coordinator always survives. | The old form fails with 2 of 8 seeds, only in its count of cancellations. With `SCENARIO_SEED=7` the new one does too, so the crashed coordinator is not the only cause. | Also with a crashed coordinator, and the same timeout |
| `test_cold_start_by_three_quarters_waits_for_a_server_with_a_higher_lock` | It drops the holders' offers too. | With offers, the others fetch the lock and start, which loses nothing. | Both workloads |

## Weaker, because the product changed

| Test | What the product lost |
| --- | --- |
| `test_peer_that_does_not_prove_its_offer_delays_the_recovery_for_a_bounded_time` | A peer with a valid certificate now blocks a recovery until `Q` operators give its entries up. The old timeout dropped receipts. A forged offer keeps a limit of 30 s. |
| `test_grace_pauses_while_the_ledger_is_down`, `test_bare_majority_does_not_close`, `test_follower_cannot_delay_the_end_with_reports_of_one_more_millisecond`, `test_recovered_close.py`, the upgraded elections | The close comes up to 60 s later after an outage, so that an extension can commit. The end of admission keeps its old time and tolerance. |
| `tests/independent/upgrade.py` | An older client cannot read the new device state, so devices no longer go back a release. Servers still do. |
| `test_unproven_refusal_needs_more_servers_than_may_lie`, the tests of stored receipts | An offline device no longer says "saved", and `wrong_election` needs more servers. Both refuse more. |
| `shared-device.test.ts`, a minimized state | A shared device keeps that an uncounted member began in time. The code and the choice are still cleared. |

## As strict

| Test | Check |
| --- | --- |
| `test_slow_disk.py`, `server_launcher.py` | Stricter: the fsync of 2.5 s is back, and the patched deal timeout is gone. The status of a disk that is too slow needs a slower one. |
| `test_one_servers_report_does_not_shorten_the_downtime_of_an_empty_disk`, deleted | It required an outage since the opening, which was the bug. Its successor has a lying witness and requires the true interval. |
| `test_recovery_does_not_resume_a_log_that_restored_backups_dropped`, `test_older_logs_yield_a_second_total_only_if_no_key_directory_has_the_close`, `test_officer_restores_a_replaced_code_that_a_recovery_dropped` | Each also rolls back what key directories now keep. The fault is larger, and the assertions are the same. |
| `test_malicious_simulation.py` | Its operators recover by the same rule, but a detected rollback no longer counts as data. |
| `test_quorum.py`, the model | They follow the rule for consenting voters. No stored schedule was removed. |
| `test_second_init_is_refused_even_after_the_disk_is_lost` | The server now runs first. A new test has the old steps, after which the first start needs all servers. |
| `test_roster_that_arrives_during_a_leader_election_is_not_lost` | 10 ms instead of 1 ms, for a new fsync. It now asserts what the short time implied: the ledger is still down. |
| `test_amending.py` | Each case has a successor that runs the commands. A slower command's history is tested under the lock. |
| The simulation's stored live time | Without it, the backdated opening would be an outage in every run, and excuse more. |
| The attack seeds, `test_outcomes.py`, rounded and case-sensitive IDs, one gateway's receipt, a watching tab | Stricter |
| The device vectors | A clock that is 20 s slow no longer proves a timely start. There are vectors on both sides of the tolerance. |
| The page's retry intervals | Probes count as attempts, with the same bounds and the same 10 s to reconnect. |
| `test_stale_follower.py` | Stricter: the follower can no longer pass by leaving its leader. |
| `tests/compatibility`, `rules.test.ts`, mocks and versions | Mechanical. A manifest of 0.4.0 is current, so `init` refuses it for another reason. No old fixture changed. |

## Adapted reproduction scripts

| Script | Verdict |
| --- | --- |
| `damaged_state`, `empty_host_label`, three with longer voting windows | Only the setup changed. |
| `suspended_reissue_appends_old_code` | The same final checks, and two more |
| `k09_stale_cold_start` | A refused start passes, but only if `ruvera status` reports it. |
| `slow_clock_moves_deadline` | It reads the result's counts, which is what it claims. |
| `stored_receipt_archived` | Weaker by design: offline, it requires a valid receipt file, not "saved". |

## The documents

No promise P1 to P8 changed. Three sentences say less:

- `ledger.md`: stale and unreachable servers may be any minority "without a loss". A detected rollback can now refuse a cold start that used to succeed.
- `ledger.md`: the wait for a proved commit has no timeout, as above.
- `lobby-and-close.md`: a recurring short fault extends the hold only once.

## The changes from d9fadde to 578c24f

| Test | Verdict |
| --- | --- |
| `recover_old_disks_after_result` | As strict. It required that the restored quorum serves nothing, which is now a fixed hang. It requires a longer ledger and the same counts, and the intact servers must still rejoin. It was changed only after the bug that it had found was fixed. |
| `test_invented_aborts_count_as_at_most_one_exposure` | Reversed, for secrecy: a second device now gets the ledger's whole count. Two invented aborts can therefore make a voter need 20 companions, not 4. |
| `readStoredStates` in the browser tests | Weaker: it skips the new count of sums, which stays after a receipt. `docs/voter-page.md` promises less too: a cleared browser now shows which roll indexes voted in it. |
| The damaged page state | Its case moved to two new tests, which require the strictest exposure count. |
| `test_cold_start_fetches_from_holders_behind_a_slow_link`, new in 0.5.0 | **Eased after it failed:** the link recovers once the transfer is done. The removed requirement is an expected failure beside it. The old form passes at 9fabea7. |
| `test_step_of_all_clocks_counts_within_four_fast_turns`, new in 0.5.0 | Weaker, so that a brief error of the clocks cannot close an election. The old limit is an expected failure. |
| `test_released_cluster_is_aborted_so_that_the_officer_can_restore_amendments`, new in 0.5.0 | The abort now needs a blocked amendment, and must come within 25 s, not 175 s. |

`docs/performance.md` now reports 7 of 121 runs with a lost voter at 6 casts a minute, not 0. [0.4.0 has the same](../bugs/k2-last-voters.md#the-sweeps).

The reviewer's own changes, for K43 to K49, narrow excuses and add cases. They add one excuse, for a
dropped receipt, which can occur only in seeds that required no excuse before.
A second model read them, and found one check weaker: a recovery excused a voter by a clustermate's deal. It needs the voter's own again.

`test_every_message_and_entry_type_is_forged` failed after d6df5c6 shifted its seed: the malicious server coordinated the only cluster, so no subtotal existed to replay.
A model that did not write the change read it. The old workload no longer requires a rejected subtotal if none committed, which is weaker alone. A second case waits for
every receipt, and keeps all the old assertions.

## The changes after bf7642c

A model that wrote none of them read each change to an existing test, checker or excuse. It ran the old form of 13 test files against the new product.

| Test | Verdict |
| --- | --- |
| `test_voters_who_cast_together_in_an_outage_are_not_held_for_close`, `election.test.ts` and two others | **Retimed for a hold of 240 s, and restored.** With that hold, an outage of 15 s ended 30 of 30 timely casts without a receipt. It is undone. |
| A latency test, the small tally and others | **Eased, and restored.** They switched off a rule that required proved rosters. With that rule, a malicious coordinator's sum exposed nobody. It is undone. |
| `test_reserve_waits_for_the_members_of_an_open_cluster`, `test_cluster_whose_members_never_return_is_aborted` | **Weaker:** the abort may take 135 s and 170 s, not 20 s and 30 s, because the early one stranded returning members. The old limits hold in a short grace. With the default one, they [demand the loss](../bugs/k1-exposed-voters.md#the-loss-of-16-of-45-voters). |
| `test_linear_algebra.py` | It waits for those later aborts. The assertions are the same. |
| `test_second_devices_are_counted_once_after_their_first_clusters_stalled` | More companions. The old 300 sufficed only because exposures went uncounted, and now leave voters without a receipt. It also checks each set's balance. |
| The recovery tests and simulations | **Weaker in availability:** operators pass `--discard-unavailable-commits` if a server is down or malicious. Without it the recovery now waits. The assertions are the same. |
| `test_each_aborted_cluster_of_one_coordinator_exposes_its_voters`, deleted | It was an expected failure, and required marks without any roster. Its successors use real clusters. |
| `test_leader_whose_link_cannot_carry_its_heartbeats_is_replaced` | The product did not change. The expected failure used bare replicas; whole servers pass with the same timeout. |
| Receipts without a quorum, one gateway's late refusal, a malformed device state, a wait after a short outage | Reversed, since each required the bug. |
| The evidence tests | As strict. Two switch off the new further copies, and one deletes them. |
| The excuses and checkers | Stricter. Attack seeds had no check of lost voters, and their new excuses apply to no honest seed. |
| `test_leader_that_resumes_without_its_quorum_makes_no_receipt_current` | Eased, and restored to its 2 s. It now also allows `Waiting` frames before the redirect. |
| `test_superseded_process_does_not_rejoin_in_a_cold_start` | It checks every peer, not only the leader. The old process now stops before a leader is elected. |
| The page's three refusals | They are injected after the join, and `not_open` without a `Welcome`. The assertions are the same. |
| Three new tests in `test_returning_members.py` | Their cases long before the close passed, and are expected failures since that part of the fix was undone. |
| The expected failures that now pass; mocks, versions and counts | The same workloads, or harder ones; mechanical |

Each Python expected failure was run without its mark, and fails at the check that its reason concerns. Of 14 that were also run without their stated cause, 13 then pass.
The other, receipts 10 s after a failover, has a second cause, which its reason now names.
`test_evidence_survives_a_recovery_from_any_one_disk` only counts copies, and runs no recovery.

## The strict forms after 3c110ef

### Scripts

Six scripts of 0.4.0 recover while a server is down, which now [waits](../bugs/k181-unanswered-holder.md): `addition_before_resume_gives_two_codes`, `added_index_belongs_to_another_member`,
`upgrade_reuses_terms`, `reissue_repeats_replaced_code`, `recover_becomes_cold_start` and `upgrade_recovery_skips_officer`. Their copies differ only in passing `--discard-unavailable-commits` to every
`ruvera recover`. A model that did not write them compared them with the originals.

- **Five are as strict.** They drop those commits on purpose, and their faults and checks are the same.
- **`upgrade_reuses_terms` was weaker.** Its second recovery has every server, and must finish without the option. The copy passed it there too, which could hide a hang.

Stricter copies first recover without the option. If a server is down, they require that every status names the option, and that no server is ready for 20 s. Only then do they pass it.
All six pass at 3c110ef, in one run each.

`damaged_roll_accepted` stops at `init`, which now refuses the roll. Its copy flips the same bit, and requires that `init` and `server` each exit with 1 and name the roll. After the repair, it requires the same 60 receipts.

### Tests

Each of these runs beside the changed test. None found a fault in the product.

| Changed test | Strict form |
| --- | --- |
| The recovery tests that pass the option | `test_recovery_without_discarding.py` has their three kinds of loss without it: empty disks, restored backups, and a forged offer. For 120 s nothing may recover, and each status must name exactly the missing servers. One returning holder must then save every commit, within the old timeout. All 10 cases fail without the fix of K181. |
| The simulation's operators | `test_silent_server_blocks_a_recovery_only_if_no_other_has_the_commits` runs whole servers without the option. The random attack seeds still always pass it. |
| The second devices' companions | `test_second_devices_without_enough_companions_enter_no_sum_and_are_counted_later` has the old 300. The old assertion cannot hold, since 80 exposed voters need 320. All 300 and 67 of the 80 are counted, of a possible 75: each full roster has 18 companions for 4. The test requires 60. The others must enter no sum, be told why, and count once more voters come. |
| The leader with a saturated link | `test_saturated_leader.py` has the old replicas, link and timeout, and adds only the servers' `OutageMonitor`. So the moved test does not pass merely through other traffic. |

## Changes from 3c110ef to 7a4e1e4

A model that had written none of these changes read each one. The verdicts rest on reading, unless a row names a run.
`excuses.py` is unchanged, and `privacy_monitor.py` is the only monitor that changed.

| Test | Change | As strict? |
| --- | --- | --- |
| Random seeds, and the unchanged simulation scenarios | None reaches `PROVED_BALLOT_COUNT`, so every cluster now needs a proved roster. | **No.** They no longer run the exposure budget, which applies after 1,000 ballots. `--large-election` does (seeds 0 to 7 pass). Since 4b179f7 the attack seeds run under both rules; the other scenarios do not. |
| `schedule.test.ts`, an extension in the grace | Timeout of 300 s, not 180 s | **No**, in the timeout only. The test took up to 174 s, because of K203's hold. |
| `test_skipped_proofs.py` | The attacker sends its draft. One passing case and three expected failures now require zero releases. | Yes. Without the holders' check of coverage, 12 of 18 cases fail; without their check of the set, 6. |
| `test_second_devices.py`, `test_surplus_reservations.py`, `test_exposure_proofs.py` | `PROVED_BALLOT_COUNT` is 0. | Yes. That keeps their old code path. |
| `privacy_monitor.py` | Accepts a `Dissolve` of a roster that no device has received, formerly a `KeyError` | Yes. A later deal, confirmation or release of that voter in it fails. |
| `record_two_absences`, `invent_cluster` | `treat_as_real` | Yes. The lobby would otherwise ignore these clusters. New tests cover invented ones. |
| K22's marks and K30's reports, in `test_unavoidable_losses.py` | One passing case and one expected failure each | Yes. The failures remain, after 1,000 ballots and with a grace of 30 s. |
| K12 in `test_evidence_repair.py` | A recovery replaces the count of copies. | Yes. It is still an expected failure, now with a control. |
| `wrong-owner.test.ts` | Was `test.fails` on a heading | Yes. An empty or wrong suffix must open no ballot, and the right one must. |
| Other browser tests | They type the suffix; a mock sets `election_time_s`. | Yes |
| `clusters.py`, `test_confirmation_macs.py`, `vectors.json` | Certificates have valid permits. | Yes. Forgeries must still fail on the signature. No named vector was removed. |
| `operation-order.test.ts`, `test_coordinator_rules.py`, `generate.py`, `small_pools` | Padded integers, a new argument, a wait for the key, a further small pool | Yes |
| `test_operation_order.py` | A real `Device`, with 2, 3 and 8 options | Stricter |
| `test_every_message_and_entry_type_is_forged` | No filter of invented reservations | Stricter |
| Expected failures of K128 and K187 | The error must name line 3; three seeds must pass. | Stricter for a fix |
| Tests of K1, K4, K8, K22's reports, K26, K38, K110 and K194 to K197 | No longer expected failures, with the old workloads | Stricter |

## From e7a1833 to d4b1825

A model reviewer who wrote none of these changes read them, and ran nothing.

| Test | Change | As strict? |
| --- | --- | --- |
| `attack_record.py`, `excuses.py` | The corrections of [K265](../bugs/k265-checker-errors.md) | **No.** 4df35a1 applies the reviewer's two remedies. |
| `election.py` | The step to the close includes the stored medians (K258). | Yes |
| K237's case in `test_skipped_proofs.py` | A ledger without entries of version 4; it also requires receipts and the result. | Yes |
| `test_downtime.py`, `test_public_port.py`, `closing.test.ts` | Former expected failures, and further checks | Stricter |
| `test_dropped_voters.py`, `test_http_api.py`, `exposure.test.ts`, `test_second_devices.py` | Setup and mocks | Yes |
| 260 exposure and secrecy cases | They run under both exposure rules. | Stricter |

Of the adapted reproductions, another model found two less strict: K8's fails only on a false "saved", and two of K9's do not check the restored ballots. The logs of those two showed no such loss.
