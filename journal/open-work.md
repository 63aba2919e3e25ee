# Open work

Every known bug, by id. K1 to K103 were known at 0.4.0. Model testers found the rest, several of them in the fixes.
"xfail" is a strict expected failure. A test without a directory is in `tests/simulation`, or beside the preceding one.

## Next, worst first

1. K19: a new device escapes the exposure bound beyond a coordinator's budget. That needs a new entry version.
2. K8: cut-off holders still send a dropped receipt. K98: an outage can start too early.
3. K1: clusters in which nobody released are still aborted with exposure. One random run across the close lost 16 of 45 voters that way, on 0.4.0 too, and is not traced.
   The fix of K19 widened K1 to 20 companions after two aborts.
4. K2: a longer hold would count the last voters of short elections, and delay receipts by up to 260 s. It is not in the code.
5. K22, K23, K25, K28, K43, K44 and K114's remainder have had no new attempt. With a grace of 30 s, K23 lost 108 voters in 136 attack seeds, against 55 at 0.4.0; the cause is not traced.
6. These open parts have no expected failure of their own: K3's 2.5 s, K4 in heavy traffic, K46, and the minor parts of K20, K29 and K33. No test can show K51.
7. Before the release: a checked history with 72 or more servers after the last fix, 3,000 fresh seeds, and a reading of the guides against the product.
   No tester has tried the commits after eaeb3d5. Those of K17, K33, K129, K132 and K136 were only read, and their first reproductions rerun where they have one.

## Leads that nobody has tried

- **Ledger.** A receipted entry that is held only above a lock. An empty server whose key directory proves a dropped branch may block cold starts. Lock offers among 200 servers.
  A leader with 30% packet loss. With four empty consenting servers, status does not name the holder that has not consented. Errors at start-up are not JSON.
- **Lobby.** One ticket that fails verification drops the rest of a handover, and a handover can exceed the peer frame. A partial network loss may suspend honest servers.
  `_serve_queued_cast` does not authenticate the `Hello` again.
- **Clients.** `minimizeStates` can delete a receipt's state before its sum is counted. `vote --resume --output` writes a receipt that servers deny. The page's probe has a reader's
  priority under overload. A silent resolver may hold `ruvera vote` beyond 5 minutes. A damaged state restarts at an exposure count of 2. A CORS preflight gets 405.
- **Officer.** The title `Sorted by,ID,` becomes the header under `--eligible all`, with exit status 0 (seen once). A copy that lacks a re-addition calls the member removed, and can print a
  replaced code (both seen). Another copy cannot recognize an addition with a random first code. A history of 0.4.0 has no recovery IDs. `chown` may fail with ENOTSUP.
  `delete_extension_files` can unlink a restaged extension.
- **Evidence.** Repair and export on slow links. A wiped substitute is ready before its 60 s timer. The first scan of 100,000 subtotals with a cold cache.

## All bugs

| Id | State | Tests | Journal |
| --- | --- | --- | --- |
| K1 | avoidable parts fixed (K85, K4); no fix possible for the rest (xfail). Its script still exits 1, but shows K2: its cluster commits | test_survivors_of_a_cluster_that_lost_nine_of_twenty_are_counted | [k1-exposed-voters](k1-exposed-voters.md) |
| K2 | no fix possible if the previous voters cast over 240 s before the close; open otherwise, which is the script's case (2 xfail). A one-line hold made the script pass, but delays receipts by up to 260 s in short elections and breaks other scripts' setup, so it is not landed | test_five_voters_after_a_pause_in_the_traffic_are_counted | [k2-last-voters](k2-last-voters.md) |
| K3 | fixed in 10098b6 for stalls up to 10 s (20 s in the grace); open: still 2.5 s with over an hour and over 500 members left; no fix for arbitrary stalls (xfail) | test_last_roster.py::test_last_roster_waits_for_a_member_who_is_briefly_offline | [k3-slow-device](k3-slow-device.md) |
| K4 | fixed in 94575e5 for crashes outside heavy traffic; open: members who dealt elsewhere first (xfail), and crashes in heavy traffic or whose coordinator stays down | test_returning_members.py::test_roster_that_reached_half_of_its_members_outlasts_the_crash_of_all_servers | [k4-lost-rosters](k4-lost-rosters.md) |
| K5 | fixed in fd31acb for the reproduced cause; the second-roster cause is K4's open part | as K85 | [k85-returning-members](k85-returning-members.md) |
| K6 | not reproduced (12 simulated surges, no CPU limit) | none | [k6-surge-and-region-loss](k6-surge-and-region-loss.md) |
| K7 | 2.5 s fsync fixed in 1e2bad5; restart in a bare quorum: no fix possible | tests/consensus/test_slow_disk.py::test_slow_server_stays_live_if_the_quorum_needs_it; xfail tests/consensus/test_returning_region.py::test_bare_quorum_resumes_after_one_restart | [k7-slow-disk-and-bare-quorum](k7-slow-disk-and-bare-quorum.md) |
| K8 | clients' claims fixed in 4d853a5, d993082, 4c932a0; open: holders that run on, cut off; no fix possible once every copy is gone | tests/client/test_receipt_command.py::test_file_is_compared_with_the_ledger; xfail tests/simulation/test_held_casts.py::test_gateway_without_a_quorum_sends_a_seated_device_no_receipt; tests/consensus/test_rollback.py::test_recovery_keeps_commits_that_no_disk_holds | [k08-dropped-receipts-in-clients](k08-dropped-receipts-in-clients.md), [k8-lost-commits](k8-lost-commits.md) |
| K9 | fixed in 00c48fb (restored data, `--copy`, `--init`); `--snapshot`: no fix possible (xfail) | tests/consensus/test_rollback.py::test_restored_data_directories_carry_only_a_recovery, ::test_snapshots_of_both_directories_carry_no_cold_start | [k9-rolled-back-directories](k9-rolled-back-directories.md) |
| K10 | fixed in ea0dedd; open (no fix possible, xfail) if every log ends over 4,096 entries before the close, or under Q key directories survive | tests/node/test_recovered_close.py::test_one_key_directory_restores_the_close_to_older_logs, ::test_logs_that_end_before_the_stored_close_yield_a_result | [k10-close-in-key-directory](k10-close-in-key-directory.md) |
| K11 | fixed in 00c48fb | tests/consensus/test_rollback.py::test_second_recovery_prefers_the_recovered_log_to_a_dropped_one_of_a_later_term | [k56-recovery-outranks-dropped-log](k56-recovery-outranks-dropped-log.md) |
| K12 | erasure fixed in 6f12824; open: all holders lost (xfail) | tests/audit/test_key_erasure.py; tests/node/test_evidence_repair.py | [k12-lost-evidence](k12-lost-evidence.md) |
| K13 | open (xfail) | tests/node/test_evidence_after_recovery.py | [k13-resubmitted-subtotal](k13-resubmitted-subtotal.md) |
| K14 | fixed in 03c61d4, 84a595f | tests/node/test_evidence_after_recovery.py; tests/admin/test_malicious_server.py | [k14-dropped-grant-and-checkpoint](k14-dropped-grant-and-checkpoint.md) |
| K15 | false reason and status fixed in ea0dedd (status shows no count of waivers); the pause: no fix possible (xfail), so its script still exits 1 | tests/simulation/test_recovery_scenarios.py::test_voters_who_wait_for_a_waived_officer_are_told_that_voting_has_closed, tests/node/test_officer_waiver.py::test_voting_resumes_without_the_officers_key | [k15-lost-officer-key](k15-lost-officer-key.md) |
| K16 | open; no fix possible for a key majority; no fix built for f + 1 forgers | xfail tests/privacy/test_forged_subtotal.py | [k16-more-than-f-servers](k16-more-than-f-servers.md) |
| K17 | poisoned keys fixed in 410ba7d. open: the fork (no fix that keeps issued receipts valid) | tests/server/test_peers.py::test_one_servers_keys_in_an_old_manifest_disconnect_no_other; tests/election/test_old_manifests.py (one xfail) | [k17-old-manifests](k17-old-manifests.md) |
| K18 | no fix possible | xfail tests/simulation/test_open_attacks.py::test_result_does_not_reveal_the_ballots_of_one_unanimous_cluster | [k18-minimum-tally](k18-minimum-tally.md) |
| K19 | partly fixed: ledger's cap (6b08586), the page after a replaced code or a recovery (723051a), or both (e2219be). open: a new device beyond the coordinator's budget (needs a new entry version); a new device after a recovery, and the second sum itself (no fix possible) | tests/simulation/test_second_devices.py::test_new_device_after_two_sums_gets_twenty_companions; web/tests/browser/exposure.test.ts; web/tests/unit/exposure-history.test.ts; xfail test_second_devices.py::test_second_devices_get_companions_after_a_recovery_dropped_their_sum, tests/ledger/test_cluster_rules.py::test_each_aborted_cluster_of_one_coordinator_exposes_its_voters | [k19-uncounted-exposures](k19-uncounted-exposures.md) |
| K20 | order of operations fixed in e0f9a2a (Python), not reproduced in TypeScript. open: stored state with the code, integer timing, a wrong "yes" | tests/privacy/test_operation_order.py; web/tests/unit/operation-order.test.ts; xfail tests/privacy/test_stored_state.py::test_state_before_the_deal_and_the_code_do_not_yield_the_ballot | [k20-operation-order](k20-operation-order.md) |
| K21 | open: the ledger's growth, reproduced; one attempt failed. The rest is bounded, by reading | xfail test_open_attacks.py::test_ledger_does_not_grow_with_one_servers_malformed_entries | [k21-ledger-growth](k21-ledger-growth.md) |
| K22 | open; no new fix attempted (xfail) | test_voters_of_an_invented_cluster_are_counted | [k22-attacked-voters](k22-attacked-voters.md) |
| K23 | open (xfail). 136 attack seeds: 108 voters in 4 seeds with their 30 s grace (55 in 4 at 2123dab), none with 300 s; not traced by voter | test_last_voters_are_counted_although_one_root_forms_no_roster | [k22-attacked-voters](k22-attacked-voters.md) |
| K24 | 265 to 270 s fixed in 4c932a0; open: 270 to 275 s (xfail) | tests/protocol/test_outcomes.py::test_too_few_voters_needs_an_honest_gateway_while_the_cast_can_succeed | [k24-late-single-refusal](k24-late-single-refusal.md) |
| K25 | blocking holder and slow source fixed in 00c48fb; open: forcing a recovery (xfail), halting one server, forcing a second consent (these two: no attempt; xfails in test_proved_commits.py) | tests/consensus/test_lock_transfer.py::test_peer_that_does_not_prove_its_offer_delays_the_recovery_for_a_bounded_time, test_rollback.py::test_cold_start_with_one_empty_disk_needs_no_malicious_server | [k25-malicious-holder](k25-malicious-holder.md) |
| K26 | open after one failed attempt, reproduced | xfail test_open_attacks.py::test_lobby_that_drops_tickets_loses_the_root_after_its_turn | [k26-leaders-lists](k26-leaders-lists.md) |
| K27 | open after one failed attempt, reproduced | xfail test_open_attacks.py::test_chosen_voter_is_counted_within_a_minute_in_steady_traffic | [k27-chosen-voter](k27-chosen-voter.md) |
| K28 | forged releases fixed in af386cc; open: forged denials (needs signed Progress, not attempted; xfail in the same file) | test_forged_progress.py | [k28-forged-progress](k28-forged-progress.md) |
| K29 | small pauses fixed in aa599de; open: two pauses for each malicious leader, withheld reports in a bare quorum, modified clients | tests/simulation/test_false_pauses.py::test_leader_that_pauses_the_grace_in_small_steps_is_deposed; xfail ::test_leader_cannot_pause_the_grace_while_servers_admit_voters | [k29-false-pauses](k29-false-pauses.md) |
| K30 | fixed in 0c53e21 for one false claim after a restart or short outage; no fix: a wait within a long outage, a reserve that leaves; open: false reports (3 xfail) | test_lapsed_tickets.py::test_restart_or_earlier_outage_does_not_explain_an_overstated_wait | [k30-overstated-wait](k30-overstated-wait.md) |
| K31 | spread downtime fixed in aa599de; term claims reduced in a0e262c, but open; one honest preemption reproduced and fixed in 34a9ed4 | tests/simulation/test_leader_monitor.py::test_one_honest_preemption_does_not_let_a_follower_depose_the_leader; tests/simulation/test_false_pauses.py::test_follower_that_reports_an_old_downtime_in_parts_deposes_no_leader; tests/consensus/test_false_messages.py::test_claims_of_several_servers_share_one_limit (case 0 xfail) | [k31-forced-elections](k31-forced-elections.md) |
| K32 | open after one failed attempt, reproduced (surplus reservations only) | xfail tests/ledger/test_suspension_rules.py::test_coordinator_that_keeps_reserving_surplus_voters_is_suspended | [k32-unscored-sabotage](k32-unscored-sabotage.md) |
| K33 | forged confirmation fixed in 58b8e56. open: a server down until the opening, bias, delay | tests/node/test_key_generation.py::test_server_accuses_a_dealer_that_forged_its_confirmation; xfail ::test_server_that_was_down_until_the_opening_has_a_valid_key_share | [k33-forged-confirmation](k33-forged-confirmation.md) |
| K34 | not reproduced | tests/consensus/test_recovery_simulation.py | [k25-malicious-holder](k25-malicious-holder.md) |
| K35 | not reproduced | tests/consensus/test_recovery_simulation.py | [k25-malicious-holder](k25-malicious-holder.md) |
| K36 | fixed in 4d853a5, d993082, 4c932a0 | tests/client/test_interrupted_casts.py::test_device_leaves_a_gateway_that_withholds_the_opening; web/tests/unit/schedule.test.ts | [k36-one-servers-schedule](k36-one-servers-schedule.md) |
| K37 | no fix possible | xfail tests/admin/test_malicious_server.py::test_receipt_is_found_if_one_server_denies_it_and_one_has_it | [k37-too-few-honest-answers](k37-too-few-honest-answers.md) |
| K38 | median, period and admission fixed in aa599de, 424aef9, 07608c5; b45e0d9 restores 0.4.0's `3n` to `4n` s for both grace entries, so the delayed close is open by choice; a restarted server's own wrong clock until it has read half of all: no fix possible | tests/node/test_election_clock.py::test_step_of_all_clocks_ends_admission_within_one_fast_turn, ::test_clocks_that_are_wrong_for_under_three_regular_turns_do_not_close; xfail ::test_step_of_all_clocks_closes_within_four_fast_turns, ::test_restarted_server_corrects_its_clock_with_a_minority_of_readings | [k38-clock-steps](k38-clock-steps.md) |
| K39 | fixed in ea0dedd | tests/node/test_recovered_close.py::test_recovery_from_logs_before_the_opening_keeps_the_election_key | [k10-close-in-key-directory](k10-close-in-key-directory.md) |
| K40 | open (delay only). No crash in one overload run; memory not measured. The cold-start part is not in the code | xfail tests/server/test_public_port.py::test_firefox_readers_leave_a_device_its_handshake_in_an_overload | [k40-overload](k40-overload.md) |
| K41 | the `Welcome` is harmless; the false absences are not reproduced; the 5.58 s are not traced | none | [k41-mutated-welcome](k41-mutated-welcome.md), [k110-earlier-absences](k110-earlier-absences.md) |
| K42 | server count fixed in 00c48fb, "1 votes" in 6f12824; of two duplicate processes the later one still wins, by design | tests/election/test_result_wording.py; tests/consensus/test_rollback.py::test_start_with_a_quorum_of_consents_is_a_recovery | [k101-certificate-rows](k101-certificate-rows.md), [k103-duplicate-and-init](k103-duplicate-and-init.md) |
| K43 | partly fixed in ee432bd (each lost voter gets a proved cause; enforced without malicious servers, and for all with `--strict`). Open: 6 of 80 attack seeds fail `--strict` (K22, K23); no product fix attempted | xfail test_voters_of_a_gateway_that_withholds_their_tickets_are_counted | [k43-attack-seeds](k43-attack-seeds.md) |
| K44 | excuse narrowed in ee432bd (no test of its own). Open: `no_receipt` instead of `too_few_voters` after an outage; no product fix attempted | xfail test_voters_who_never_dealt_are_told_not_saved_after_an_outage | [k44-timeout-after-outage](k44-timeout-after-outage.md) |
| K45 | fixed in ee432bd | test_excuses.py; test_random_faults.py::test_promises_hold_without_further_voters | [k45-proved-excuses](k45-proved-excuses.md) |
| K46 | excuses fixed in f478a18. Open: shallow P2 and P5 checks, and a fleet's merge accepts any outage (no xfail) | tests/simulator/test_uncounted.py | [k46-simulate-excuses](k46-simulate-excuses.md) |
| K47 | fixed in ee432bd; no fix possible for receipts that no disk has | test_excuses.py::test_recovery_excuses_only_the_receipts_from_before_it; xfail test_receipts_outlast_a_recovery_from_older_disks | [k47-recovery-excuses](k47-recovery-excuses.md) |
| K48 | 3 of 7 old forms hold (ee432bd). Open: 30 s after an outage, 10 s failover, Hello after one absence. No fix possible: 3 of 5 servers with f = 1 | test_strict_forms.py (4 xfail) | [k48-weakened-tests](k48-weakened-tests.md) |
| K49 | partly fixed (per-voter rule, `--strict`, three regions). Open: 10% tolerance with malicious servers by default; no scenario drops receipts | tests/independent/test_independent_check.py; K43's xfail | [k49-independent-check](k49-independent-check.md) |
| K50 | benchmark hang reproduced, and fixed in 8819ccc (no test); Firefox and WebKitGTK not reproduced in 11 runs each; the short grace is open as K23 | K23's xfail in test_unavoidable_losses.py | [k50-flaky-tests](k50-flaky-tests.md) |
| K51 | open (coverage; no test can show it) | none | [k51-coverage](k51-coverage.md) |
| K52 | fixed in 00c48fb | tests/consensus/test_proved_commits.py::test_cold_start_fetches_from_holders_behind_a_slow_link | [k52-slow-cold-start](k52-slow-cold-start.md) |
| K53 | fixed in 00c48fb | tests/consensus/test_proved_commits.py::test_recovery_fetches_each_entry_once_over_a_slow_link | [k53-transfer-without-timeout](k53-transfer-without-timeout.md) |
| K54 | fixed in 00c48fb, 750e6a7 | tests/consensus/test_rollback.py::test_start_with_a_quorum_of_consents_is_a_recovery; tests/admin/test_restoration.py::test_resume_compares_its_history_although_no_recovery_awaits | [k54-recovery-is-recorded](k54-recovery-is-recorded.md), [k54-resume-compares-history](k54-resume-compares-history.md) |
| K55 | fixed in 00c48fb | tests/consensus/test_upgrade.py::test_recovery_fetches_an_old_log_from_a_server_without_consent | [k55-old-log-is-fetched](k55-old-log-is-fetched.md) |
| K56 | fixed in 00c48fb | tests/consensus/test_upgrade.py::test_first_commit_of_the_upgrade_stores_its_term_with_the_keys | [k56-recovery-outranks-dropped-log](k56-recovery-outranks-dropped-log.md) |
| K57 | fixed in 00c48fb | tests/consensus/test_upgrade.py::test_recovery_of_an_old_log_waits_for_the_officer | [k57-upgrade-recovery-waits](k57-upgrade-recovery-waits.md) |
| K58 | fixed in 424aef9, f8cd85c, 750e6a7 | tests/client/test_amendment_submission.py::test_returned_servers_are_asked_again_while_another_stays_silent; tests/node/test_election_clock.py::test_extension_can_commit_after_an_outage_that_outlasts_the_pause | [k58-extension-attempts](k58-extension-attempts.md), [k58-extension-window](k58-extension-window.md) |
| K59 | fixed in 598d2cb | tests/node/test_evidence_repair.py | [k59-evidence-on-substitutes](k59-evidence-on-substitutes.md) |
| K60 | fixed in 598d2cb | tests/node/test_evidence_repair.py | [k60-evidence-regions](k60-evidence-regions.md) |
| K61 | fixed in 4d853a5 | tests/client/test_terminal.py::test_documented_commands_work_on_a_terminal | [k61-prompt-crash](k61-prompt-crash.md) |
| K62 | fixed in d993082 | web/tests/browser/recovery.test.ts "a tab that is reloaded while its choice waits"; random-actions.test.ts | [k62-saved-for-another-choice](k62-saved-for-another-choice.md) |
| K63 | fixed in d993082 | web/tests/browser/recovery.test.ts "a reconnection does not show the ballot" | [k63-queued-choice](k63-queued-choice.md) |
| K64 | fixed in d993082 | web/tests/browser/shared-device.test.ts "a cast that ends after the next member's link", "a link that is declined" | [k64-shared-phone](k64-shared-phone.md) |
| K65 | fixed in 4d853a5, d993082 | tests/client/test_receipt_command.py::test_replaced_code_gets_no_receipt | [k65-replaced-code-receipt](k65-replaced-code-receipt.md) |
| K66 | fixed in 4d853a5, d993082 | tests/client/test_api.py::test_denial_for_another_election_is_ignored | [k66-other-election-answers](k66-other-election-answers.md) |
| K67 | fixed in 4d853a5 | tests/simulation/test_held_casts.py::test_restarted_gateway_sends_no_counted_voter_to_the_lobby | [k67-held-cast-of-counted-voter](k67-held-cast-of-counted-voter.md) |
| K68 | fixed in d993082 | tests/client/test_interrupted_casts.py::test_clock_step_does_not_change_the_stated_wait | [k68-clock-step-during-cast](k68-clock-step-during-cast.md) |
| K69 | fixed in d993082 | tests/protocol/test_begin_time.py | [k69-began-in-time](k69-began-in-time.md) |
| K70 | fixed in 4d853a5 | tests/client/test_api.py::test_address_that_drops_packets_does_not_hide_the_next | [k70-first-address-drops-packets](k70-first-address-drops-packets.md) |
| K71 | fixed in d993082 (page), 4d853a5 (command); open: the library blocks on a stalled store | web/tests/browser/pages.test.ts "stalled storage is reported" | [k71-stalled-storage-and-lock](k71-stalled-storage-and-lock.md) |
| K72 | fixed in d993082 | web/tests/browser/shared-device.test.ts "with a full localStorage"; tests/protocol/test_begin_time.py | [k72-unproven-statements](k72-unproven-statements.md) |
| K73 | fixed in d993082 | tests/client/test_state_store.py::test_damaged_copy_is_never_returned | [k73-damaged-device-state](k73-damaged-device-state.md) |
| K74 | fixed in 4d853a5 | tests/client/test_api.py::test_look_up_finds_the_only_servers_that_answer | [k74-silent-servers](k74-silent-servers.md) |
| K75 | fixed in 4d853a5 | tests/client/test_api.py::test_host_with_an_invalid_label_is_refused_and_skipped, ::test_pinned_certificate_is_valid_by_any_clock | [k75-host-labels-and-old-clocks](k75-host-labels-and-old-clocks.md) |
| K76 | fixed in 750e6a7; open part: offline `roll lookup` in a second election on one roll (xfail) | tests/admin/test_restoration.py::test_voter_index_of_a_dropped_addition_may_belong_to_another_member | [k76-voter-index-of-another-member](k76-voter-index-of-another-member.md) |
| K77 | fixed in 750e6a7 | tests/admin/test_doubtful_rows.py::test_duplicate_of_a_skipped_duplicate_does_not_replace_it | [k77-skipped-duplicate](k77-skipped-duplicate.md) |
| K78 | fixed in 750e6a7 | tests/admin/test_amending.py::test_addition_is_checked_again_after_a_concurrent_one | [k78-second-addition](k78-second-addition.md) |
| K79 | fixed in 750e6a7 | tests/admin/test_amending.py::test_case_sensitive_id_selects_no_other_member | [k79-wrong-row](k79-wrong-row.md) |
| K80 | fixed in 750e6a7 | tests/admin/test_amending.py::test_full_disk_stops_a_command_before_its_commit | [k80-commit-without-history](k80-commit-without-history.md) |
| K81 | fixed in 750e6a7 and 3a6e434; open part: with two computers, some grants are listed instead of restored (xfail) | tests/admin/test_restoration.py::test_reissue_is_not_restored_over_a_later_one | [k81-replaced-code](k81-replaced-code.md) |
| K82 | fixed in 750e6a7 | tests/admin/test_amending.py::test_lock_is_held_during_the_commit_and_does_not_delay_an_extension | [k82-codes-file](k82-codes-file.md) |
| K83 | fixed in 750e6a7 | tests/admin/test_roll_commands.py::test_header_is_the_first_record_that_is_no_data | [k83-misread-lists](k83-misread-lists.md) |
| K84 | fixed in 750e6a7 | tests/admin/test_doubtful_rows.py::test_decision_on_a_duplicate_spares_the_identical_original | [k84-dropped-members](k84-dropped-members.md) |
| K85 | fixed in fd31acb (members back within 150 s) | test_returning_members.py::test_members_who_missed_the_roster_get_it_when_they_return | [k85-returning-members](k85-returning-members.md) |
| K86 | fixed in 1e2bad5 | tests/consensus/test_slow_disk.py::test_quorum_with_slow_disks_elects_a_leader | [k86-slow-fsync-election](k86-slow-fsync-election.md) |
| K87 | fixed in 0c53e21 | test_lapsed_tickets.py::test_reserve_that_lost_its_network_is_not_split | [k87-lapsed-tickets](k87-lapsed-tickets.md) |
| K88 | fixed in 0c53e21 for both scripts; open: 10 to 19 casts that expire one after another (xfail) | test_lapsed_tickets.py::test_casts_that_grew_old_in_an_outage_join_the_last_cluster | [k88-expiring-casts](k88-expiring-casts.md) |
| K89 | fixed in a0e262c, 960e4ac | tests/consensus/test_leader_links.py::test_follower_with_a_broken_link_is_neither_live_nor_a_relay | [k89-relayed-follower](k89-relayed-follower.md) |
| K90 | fixed in 424aef9, aa599de; open: the boot clocks of all but f servers stop | tests/server/test_timers.py::test_monotonic_time_includes_a_suspension; tests/node/test_downtime.py::test_outage_of_machines_whose_clocks_stop_pauses_the_grace (last case xfail) | [k90-suspended-machines](k90-suspended-machines.md) |
| K91 | fixed in 424aef9, f8cd85c | tests/simulation/test_deadline.py::test_slow_clock_and_unread_clock_count_only_the_timely_voters | [k91-slow-clock-deadline](k91-slow-clock-deadline.md) |
| K92 | fixed in 3dd3bc8 | tests/server/test_commands.py::test_roll_with_a_flipped_bit_is_refused | [k92-damaged-roll](k92-damaged-roll.md) |
| K93 | fixed in 1e2bad5, 0c53e21, 4eb42e2, 051c337 | test_lapsed_tickets.py::test_repeated_short_outages_neither_hold_nor_split_the_reserve; tests/consensus/test_slow_disk.py::test_ledger_stays_live_without_interruption_on_a_slow_disk | [k93-lobby-holds](k93-lobby-holds.md), [k93-flapping-ledger](k93-flapping-ledger.md) |
| K94 | fixed in a0e262c | tests/simulation/test_routed_barrier.py::test_first_barrier_passes_across_broken_links | [k94-routed-read-barrier](k94-routed-read-barrier.md) |
| K95 | fixed in 10098b6; open: every coordinator barred and no time for a second roster (xfail) | test_last_roster.py::test_last_roster_counts_the_members_who_bar_coordinators | [k95-barred-coordinator](k95-barred-coordinator.md) |
| K96 | fixed in cd4c43d | tests/server/test_request_limits.py | [k96-request-limit](k96-request-limit.md) |
| K97 | fixed in cd4c43d, 607c54c, 424aef9 | tests/server/test_request_limits.py; tests/server/test_logs.py; tests/node/test_downtime.py::test_outage_during_key_generation_adds_no_rejected_report | [k97-unmetered-requests](k97-unmetered-requests.md), [k97-rejected-downtime-reports](k97-rejected-downtime-reports.md) |
| K98 | fixed in 424aef9; open: a recovery that leaves at most f current disks and an older one | tests/node/test_downtime.py::test_lost_disks_do_not_turn_one_servers_downtime_into_an_outage; xfail ::test_outage_starts_at_the_failure_if_one_of_two_surviving_disks_is_old | [k98-false-outages](k98-false-outages.md) |
| K99 | fixed in fa2147e, 3dd3bc8 | web/tests/browser/status-page.test.ts; tests/server/test_commands.py | [k99-stale-status](k99-stale-status.md) |
| K100 | fixed in 6f12824 | tests/audit/test_tampering.py | [k100-verify-digests](k100-verify-digests.md) |
| K101 | fixed in 3655c34, fa2147e | tests/audit/test_certificate.py | [k101-certificate-rows](k101-certificate-rows.md) |
| K102 | fixed in 3dd3bc8 | tests/server/test_commands.py::test_every_server_warns_of_evidence_that_one_holder_lacks | [k102-missing-evidence-warning](k102-missing-evidence-warning.md) |
| K103 | fixed in 00c48fb (init) and ea0dedd (duplicate) | tests/server/test_commands.py::test_repeated_or_late_init_needs_all_servers_at_the_first_start, tests/server/test_peers.py::test_superseded_process_is_told_on_its_older_connection | [k103-duplicate-and-init](k103-duplicate-and-init.md) |
| K104 | fixed in d993082 | web/tests/browser/closing.test.ts | [k104-final-site-and-next-election](k104-final-site-and-next-election.md) |
| K105 | fixed in 424aef9 | tests/node/test_downtime.py::test_late_key_generation_is_an_outage_that_pauses_the_grace | [k105-late-key-generation](k105-late-key-generation.md) |
| K106 | fixed in 607c54c | tests/server/test_stale_follower.py | [k106-stale-subtotal-denial](k106-stale-subtotal-denial.md) |
| K107 | fixed in 598d2cb | tests/node/test_evidence_repair.py | [k107-export-with-silent-holders](k107-export-with-silent-holders.md) |
| K108 | fixed in 598d2cb, 607c54c | tests/node/test_evidence_repair.py | [k108-ready-without-evidence](k108-ready-without-evidence.md) |
| K109 | fixed in fb822d2 | tests/server/test_sockets.py | [k109-abort-after-peer-loss](k109-abort-after-peer-loss.md) |
| K110 | fixed in f79016d | test_last_roster.py::test_last_roster_counts_the_voters_who_missed_two_earlier_ones | [k110-earlier-absences](k110-earlier-absences.md) |
| K111 | fixed in 0c53e21, 051c337 (both devices) | tests/client/test_failover.py::test_admission_to_the_lobby_resets_the_backoff | [k111-gateway-change](k111-gateway-change.md) |
| K112 | fixed in 07608c5 | tests/node/test_downtime.py::test_servers_that_boot_with_wrong_clocks_report_the_true_downtime | [k112-boot-clock](k112-boot-clock.md) |
| K113 | fixed in ea0dedd | tests/election/test_closing_record.py::test_registration_creates_a_file_that_every_release_reads | [k113-key-record-version](k113-key-record-version.md) |
| K114 | fixed in 00c48fb; open (xfail, simulation only, predates these fixes, no attempt): a leader whose uplink cannot carry its heartbeats stays leader | tests/consensus/test_proved_commits.py::test_empty_servers_on_slow_links_report_their_transfer_before_any_election | [k114-empty-disks-on-slow-link](k114-empty-disks-on-slow-link.md) |
| K115 | fixed in e353b57 | web/tests/unit/voter.test.ts "an outage does not raise Firefox's delay" | [k115-firefox-reconnect-delay](k115-firefox-reconnect-delay.md) |
| K116 | fixed in c6203b9 | tests/client/test_failover.py::test_hedges_of_a_slow_link_skip_no_region | [k116-hedges-skip-regions](k116-hedges-skip-regions.md) |
| K117 | fixed in 512aa76, 0da995d: the cluster stays open until the resume, unless it blocks an amendment. By reading, no release commits from a stored completion; a takeover needs the members' releases again | test_recovered_clusters.py::test_open_cluster_is_counted_only_after_the_officer_resumes | [k117-reopened-cluster](k117-reopened-cluster.md) |
| K118 | fixed in c6203b9 | tests/client/test_interrupted_casts.py::test_repeated_cast_without_servers_keeps_the_stored_receipt | [k118-repeated-vote-hides-receipt](k118-repeated-vote-hides-receipt.md) |
| K119 | fixed in c6203b9, f7d6bc4 | web/tests/unit/voter.test.ts "a damaged state is replaced"; web/tests/unit/client.test.ts | [k119-damaged-page-state](k119-damaged-page-state.md) |
| K120 | fixed in cd32b01 | test_last_roster.py::test_absences_delay_no_cast_after_two_minutes | [k110-earlier-absences](k110-earlier-absences.md) |
| K121 | fixed in 84a595f | tests/audit | [k121-record-tool-errors](k121-record-tool-errors.md) |
| K122 | fixed in 1478395 (an empty server fetched a dropped log) | tests/consensus/test_rollback.py::test_wiped_server_of_the_recovered_ledger_fetches_no_dropped_log | [k123-recorded-commit](k123-recorded-commit.md) |
| K123 | fixed in 1478395 | tests/consensus/test_rollback.py::test_commit_in_one_key_directory_prevents_a_start_without_it, ::test_wiped_server_of_the_recovered_ledger_fetches_no_dropped_log | [k123-recorded-commit](k123-recorded-commit.md) |
| K124 | fixed in cd32b01, 3cf2281 | test_last_roster.py::test_wait_for_dropouts_leaves_a_short_grace_the_time_for_a_second_roster | [k124-deal-timeout](k124-deal-timeout.md) |
| K125 | fixed in 8c202e2: only a roster that the server built from verified joins is stored | test_returning_members.py::test_frame_that_a_peer_calls_a_roster_reaches_no_disk | [k125-share-on-disk](k125-share-on-disk.md) |
| K126 | fixed in ee71ed5 | web/tests/browser/recovery.test.ts "opened again during the cast" | [k126-same-link-during-cast](k126-same-link-during-cast.md) |
| K127 | fixed in 21ed7de | tests/admin/test_amending.py | [k127-addition-without-import-options](k127-addition-without-import-options.md) |
| K128 | fixed in 21ed7de, 8425f5e; no fix possible: a row that shifts into an omitted named column (xfail) | tests/admin/test_roll_commands.py | [k128-title-lines-and-shifted-rows](k128-title-lines-and-shifted-rows.md) |
| K129 | fixed in 21ed7de | tests/admin/test_amending.py | [k129-batch-stops-at-outage](k129-batch-stops-at-outage.md) |
| K130 | fixed in 84f20a6 | tests/protocol/test_begin_time.py::test_join_in_a_state_of_an_earlier_release_shows_a_timely_beginning | [k130-old-state-loses-timely-begin](k130-old-state-loses-timely-begin.md) |
| K131 | fixed in 84f20a6 | tests/client/test_interrupted_casts.py::test_replaced_code_does_not_resume_to_the_receipt_of_the_new_code | [k131-replaced-code-exports-receipt](k131-replaced-code-exports-receipt.md) |
| K132 | fixed in bee81c5 | tests/server/test_request_limits.py | [k132-connect-body](k132-connect-body.md) |
| K133 | fixed in bee81c5 | tests/admin/test_amending.py | [k133-amendments-file-mode](k133-amendments-file-mode.md) |
| K134 | fixed in d6df5c6 | tests/node/test_downtime.py::test_disk_stalls_that_prevent_commits_pause_the_grace, ::test_slow_disks_that_complete_their_writes_are_no_outage | [k134-disk-stalls](k134-disk-stalls.md) |
| K135 | both leads reproduced (simulator only) and fixed in 0345d73 | tests/consensus/test_false_messages.py::test_interval_between_reelections_shrinks_while_no_later_term_is_claimed; tests/node/test_closing.py::test_server_with_a_hung_key_directory_neither_signs_nor_decrypts | [k135-reelection-interval-and-closing-writes](k135-reelection-interval-and-closing-writes.md) |
| K136 | fixed in cb895db | tests/audit/test_export.py | [k136-slow-export-of-lost-evidence](k136-slow-export-of-lost-evidence.md) |
| K137 | fixed in 86d683f; by reading, companions in about the grace's last 3 s still miss the abort (open; xfail in the same file). Two related leads: fixed in 3cf2281, 86d683f | test_returning_members.py::test_companions_in_the_last_seconds_of_the_grace_end_the_wait_for_members | [k137-late-companions](k137-late-companions.md) |
| K138 | fixed in cd03295 | tests/node/test_recovered_close.py::test_intact_servers_rejoin_a_ledger_that_was_recovered_after_the_result | [k10-close-in-key-directory](k10-close-in-key-directory.md) |
