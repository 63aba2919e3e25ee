# Bugs

Every known bug, by id. K1 to K103 were known at 0.4.0. Model testers found the rest, several of them in the fixes.
"xfail" is a strict expected failure, which marks an open bug. A passing test asserts each limit.
"Fixed by deposits" means that the fault remains in the test, and a [set](../decisions/standing-lobby.md) or a later cluster counts the voter. A test without a directory is in `tests/simulation`, or beside the preceding one.
The bugs' own pages name the tests of their time. [The old lobby's list](../reviews/old-lobby-tests.md) has most later names.

| Id | State | Tests | Journal |
| --- | --- | --- | --- |
| K1 | fixed by deposits | test_voters_without_a_cluster.py::test_survivors_of_a_cluster_that_lost_nine_of_twenty_are_counted; test_returning_members.py::test_members_who_return_after_an_abort_are_counted | [k1-exposed-voters](k1-exposed-voters.md) |
| K2 | fixed by deposits | test_voters_without_a_cluster.py::test_five_voters_after_a_pause_in_the_traffic_are_counted | [k2-last-voters](k2-last-voters.md) |
| K3 | fixed by deposits | test_voters_without_a_cluster.py::test_member_who_is_offline_for_a_minute_in_the_last_cluster_is_counted, ::test_member_who_is_offline_for_five_seconds_early_in_the_election_is_counted | [k3-slow-device](k3-slow-device.md) |
| K4 | fixed by deposits | test_voters_without_a_cluster.py::test_members_of_a_roster_that_another_has_overtaken_are_counted; test_returning_members.py::test_members_of_a_partly_sent_roster_are_counted_after_the_crash_of_all_servers; test_second_rosters.py; tests/protocol/test_decline.py | [k4-lost-rosters](k4-lost-rosters.md) |
| K5 | fixed in fd31acb, and its second-roster cause in 66adac0 | as K85 and K4 | [k5-region-loss-stalls-roster](k5-region-loss-stalls-roster.md) |
| K6 | not reproduced (12 simulated surges, no CPU limit) | none | [k6-surge-and-region-loss](k6-surge-and-region-loss.md) |
| K7 | 2.5 s fsync fixed in 1e2bad5; a restart in a bare quorum is a limit | tests/consensus/test_slow_disk.py::test_slow_server_stays_live_if_the_quorum_needs_it; tests/consensus/test_returning_region.py::test_bare_quorum_resumes_after_one_restart_only_with_another_server | [k7-slow-disk-and-bare-quorum](k7-slow-disk-and-bare-quorum.md) |
| K8 | fixed by a mirror; a limit without one | tests/trustee/test_repair.py; test_strict_forms.py::test_receipts_outlast_a_recovery_from_older_disks_only_with_a_mirror | [k08-dropped-receipts-in-clients](k08-dropped-receipts-in-clients.md), [k8-lost-commits](k8-lost-commits.md), [mirror](../decisions/mirror.md) |
| K9 | fixed: reported, and prevented by a running mirror | tests/end_to_end/test_rollback.py; test_rollbacks.py | [k9-rolled-back-directories](k9-rolled-back-directories.md), [rollback-reports](../decisions/rollback-reports.md) |
| K10 | short logs fixed by a mirror; lost key directories are a limit | tests/node/test_recovered_close.py | [k10-close-in-key-directory](k10-close-in-key-directory.md), [mirror](../decisions/mirror.md) |
| K11 | fixed in 00c48fb | tests/consensus/test_rollback.py::test_second_recovery_prefers_the_recovered_log_to_a_dropped_one_of_a_later_term | [k11-empty-server-adopts-dropped-log](k11-empty-server-adopts-dropped-log.md) |
| K12 | fixed by a mirror; a limit without one | tests/node/test_evidence_after_recovery.py | [k12-lost-evidence](k12-lost-evidence.md), [mirror](../decisions/mirror.md) |
| K13 | fixed by a mirror; a limit without one | tests/node/test_evidence_after_recovery.py | [k13-resubmitted-subtotal](k13-resubmitted-subtotal.md), [mirror](../decisions/mirror.md) |
| K14 | fixed in 03c61d4, 84a595f | tests/node/test_evidence_after_recovery.py; tests/admin/test_malicious_server.py | [k14-dropped-grant-and-checkpoint](k14-dropped-grant-and-checkpoint.md) |
| K15 | false reason and status fixed in ea0dedd (status shows no count of waivers); the pause is a limit | tests/simulation/test_recovery_scenarios.py::test_voters_who_wait_for_a_waived_officer_are_told_that_voting_has_closed, tests/node/test_officer_waiver.py::test_voting_does_not_resume_without_the_officers_key | [k15-lost-officer-key](k15-lost-officer-key.md) |
| K16 | a limit: a key majority, or `2Q - n` servers (`f + 1` or `f + 2`). One attempt (`Q` attesters) failed | tests/privacy/test_forged_subtotal.py (two tests) | [k16-more-than-f-servers](k16-more-than-f-servers.md) |
| K17 | a limit of old records | tests/archive/test_forgeries.py | [k17-old-manifests](k17-old-manifests.md), [archive](../decisions/archive.md) |
| K18 | the attack is fixed by deposits. A limit if the other members leave without a proof | test_open_attacks.py::test_result_does_not_reveal_the_ballots_of_one_unanimous_cluster; tests/privacy/test_forged_subtotal.py::test_result_of_one_unanimous_subtotal_reveals_its_ballots | [k18-minimum-tally](k18-minimum-tally.md) |
| K19 | fixed: an exposed voter enters no second peer sum. Limits: new devices after a recovery, and an aborted sum beside the members' sets | test_second_devices.py::test_new_devices_of_one_voter_enter_one_peer_sum, ::test_second_devices_enter_a_peer_sum_after_a_recovery_dropped_their_first; test_unreserved_sums.py; tests/ledger/test_exposure.py; tests/privacy/test_differencing.py; web/tests/browser/exposure.test.ts | [k19-uncounted-exposures](k19-uncounted-exposures.md) |
| K20 | order of operations fixed in e0f9a2a, integer sizes in dd474f1, a wrong "yes" in 9781572. Limits: stored state with the code, and arithmetic that is not constant-time | tests/privacy/test_operation_order.py::test_choice_selects_the_address_of_a_point; tests/privacy/test_stored_state.py::test_state_before_the_deal_and_the_code_yield_the_ballot; web/tests/unit/operation-order.test.ts; web/tests/browser/wrong-owner.test.ts | [k20-operation-order](k20-operation-order.md) |
| K21 | malformed submissions fixed in 4cdd8d1. open (xfail, one failed attempt: a quota deposed honest leaders): well-formed entries, and a malicious leader's. The rest is bounded, by reading | test_open_attacks.py::test_ledger_does_not_grow_with_one_servers_malformed_entries; xfail ::test_ledger_does_not_grow_with_one_servers_valid_entries | [k21-ledger-growth](k21-ledger-growth.md) |
| K22 | fixed by deposits | test_invented_clusters.py; test_voters_without_a_cluster.py::test_voters_of_an_invented_cluster_are_counted | [k22-attacked-voters](k22-attacked-voters.md) |
| K23 | fixed by deposits | test_lying_gateway.py; test_omission_watch.py; test_voters_without_a_cluster.py::test_last_voters_are_counted_although_one_root_forms_no_roster | [k22-attacked-voters](k22-attacked-voters.md) |
| K24 | fixed in 46bff6f; its refusal no longer exists | tests/protocol/test_outcomes.py::test_refusal_needs_an_honest_gateway_at_any_age_of_the_cast; test_outcomes.py::test_late_refusal_of_one_gateway_does_not_cost_the_vote | [k24-late-single-refusal](k24-late-single-refusal.md) |
| K25 | blocking holder and slow source fixed in 00c48fb; open (xfail): forcing a recovery, halting one server and forcing a second consent. Both attempts risked ballots | tests/consensus/test_lock_transfer.py::test_peer_that_does_not_prove_its_offer_delays_the_recovery_for_a_bounded_time; xfail test_rollback.py::test_cold_start_with_one_empty_disk_needs_no_malicious_server, two in test_proved_commits.py, and test_repeated_recovery.py | [k25-malicious-holder](k25-malicious-holder.md) |
| K26 | both reproduced attacks fixed in cc6d48b and 78b9bcf, and unequal lists by deposits. Open (xfail): a voter who reaches only a server that the leader omits | test_omission_watch.py; xfail ::test_voter_whose_only_gateway_the_leader_omits_is_counted | [k26-leaders-lists](k26-leaders-lists.md) |
| K27 | fixed by deposits. A gateway that also withholds the deposit delays its voters until they move | test_open_attacks.py::test_chosen_voter_is_counted_in_steady_traffic; test_invented_clusters.py; test_lying_gateway.py::test_voter_whose_gateway_withholds_its_ticket_is_counted | [k27-chosen-voter](k27-chosen-voter.md) |
| K28 | forged releases fixed in af386cc, forged denials in f3ff63a. The members' own gateway can still split their cluster, and a set counts them | test_forged_progress.py::test_forged_answers_do_not_split_a_cluster_in_which_half_have_released, ::test_members_are_counted_although_their_gateway_splits_their_cluster | [k28-forged-progress](k28-forged-progress.md) |
| K29 | pauses fixed; modified clients are a limit; the certificate's latest end covers a malicious leader | test_false_pauses.py | [k29-false-pauses](k29-false-pauses.md), [time-bounds](../decisions/time-bounds.md) |
| K30 | fixed by deposits; reports no longer exist | test_lapsed_tickets.py::test_overstated_wait_after_a_restart_strands_nobody; test_voters_without_a_cluster.py::test_wait_that_is_overstated_after_a_long_outage_strands_nobody, ::test_voters_after_a_group_that_has_left_are_counted | [k30-overstated-wait](k30-overstated-wait.md) |
| K31 | spread downtime fixed in aa599de; one honest preemption in 34a9ed4; term claims reduced in a0e262c, and open: ignoring them excluded an honest server | tests/simulation/test_leader_monitor.py::test_one_honest_preemption_does_not_let_a_follower_depose_the_leader; test_false_pauses.py::test_follower_that_states_an_old_pause_in_parts_deposes_no_leader; tests/consensus/test_false_messages.py::test_claims_of_several_servers_share_one_limit (case 0 xfail) | [k31-forced-elections](k31-forced-elections.md) |
| K32 | the voters are counted, by deposits. Open: no server is suspended for subtotals that omit voters (xfail), or for dropped tickets and rosters | test_surplus_reservations.py; test_unscored_sabotage.py; xfail tests/ledger/test_suspension_rules.py::test_coordinator_that_keeps_reserving_surplus_voters_is_suspended | [k32-unscored-sabotage](k32-unscored-sabotage.md) |
| K33 | forged confirmation fixed in 58b8e56, the absent server's share in d2c3af5. open: bias (two local changes failed in a prototype; a threshold coin works, but needs a new round, not built), delay (no fix is known) | tests/node/test_key_generation.py::test_server_accuses_a_dealer_that_forged_its_confirmation, ::test_server_that_was_down_until_the_opening_has_a_valid_key_share; xfail ::test_last_dealer_cannot_choose_a_bit_of_the_election_key, ::test_leader_cannot_delay_the_election_key | [k33-forged-confirmation](k33-forged-confirmation.md) |
| K34 | not reproduced | tests/consensus/test_recovery_simulation.py | [k34-recovery-locks-a-wrong-base](k34-recovery-locks-a-wrong-base.md) |
| K35 | not reproduced | tests/consensus/test_recovery_simulation.py | [k35-lock-of-a-dropped-branch](k35-lock-of-a-dropped-branch.md) |
| K36 | fixed in 4d853a5, d993082, 4c932a0 | tests/client/test_interrupted_casts.py::test_device_leaves_a_gateway_that_withholds_the_opening; web/tests/unit/schedule.test.ts | [k36-one-servers-schedule](k36-one-servers-schedule.md) |
| K37 | a limit | tests/admin/test_malicious_server.py::test_look_up_fails_if_one_server_denies_the_receipt_and_one_has_it | [k37-too-few-honest-answers](k37-too-few-honest-answers.md) |
| K38 | median, period and admission fixed in aa599de, 424aef9, 07608c5; a restarted server with a minority of readings in 448e534; the delay is a limit, since a faster close would also follow a brief clock error | tests/node/test_election_clock.py::test_step_of_all_clocks_counts_as_an_outage_within_one_fast_turn, ::test_clocks_that_are_wrong_for_under_three_regular_turns_do_not_close, ::test_restarted_server_corrects_its_clock_with_a_minority_of_readings; ::test_step_of_all_clocks_does_not_close_within_four_fast_turns | [k38-clock-steps](k38-clock-steps.md) |
| K39 | fixed in ea0dedd | tests/node/test_recovered_close.py::test_recovery_from_logs_before_the_opening_keeps_the_election_key | [k39-new-election-key](k39-new-election-key.md) |
| K40 | resets fixed; open as a delay of `status` and `amend extend` | tests/server/test_public_port.py::test_firefox_readers_leave_a_device_its_handshake_in_an_overload | [k40-overload](k40-overload.md) |
| K41 | no change needed: the `Welcome` is harmless; the false absences are not reproduced; the 5.58 s are one roster that was lost with the leader, a bounded delay | none | [k41-mutated-welcome](k41-mutated-welcome.md), [k110-earlier-absences](k110-earlier-absences.md) |
| K42 | server count fixed in 00c48fb, "1 votes" in 6f12824; of two duplicate processes the later one still wins, by design | tests/election/test_result.py; tests/consensus/test_rollback.py::test_start_with_a_quorum_of_consents_is_a_recovery | [k42-cosmetic-statements](k42-cosmetic-statements.md) |
| K43 | fixed by deposits; no seed has an excuse for a malicious server | test_strict_forms.py::test_voters_of_a_gateway_that_withholds_their_tickets_are_counted; test_malicious_servers.py | [k43-attack-seeds](k43-attack-seeds.md) |
| K44 | fixed by deposits | test_strict_forms.py::test_voters_who_never_dealt_are_told_of_their_deposits_after_an_outage | [k44-timeout-after-outage](k44-timeout-after-outage.md) |
| K45 | fixed in ee432bd; those excuses no longer exist | test_random_faults.py::test_promises_hold_without_further_voters | [k45-proved-excuses](k45-proved-excuses.md) |
| K46 | excuses fixed in f478a18; P2, P5 and the fleet's merge in b5a53b0. Open (xfails): shares in memory or other encodings; a fleet's hung servers | tests/end_to_end/test_secrecy_checks.py, tests/simulator/test_uncounted.py | [k46-simulate-excuses](k46-simulate-excuses.md) |
| K47 | fixed by a mirror; a limit without one | tests/trustee/test_repair.py; test_strict_forms.py::test_receipts_outlast_a_recovery_from_older_disks_only_with_a_mirror | [k47-recovery-excuses](k47-recovery-excuses.md), [mirror](../decisions/mirror.md) |
| K48 | both limits on latency hold, with a deposit's proof as the answer. A limit: three of five servers are no quorum with f = 1 | test_strict_forms.py::test_voters_of_an_outage_are_answered_3_s_after_the_last_return, ::test_devices_that_fail_over_delay_no_answer_beyond_ten_seconds, ::test_three_of_five_servers_issue_receipts_only_with_a_fault_limit_of_zero | [k48-weakened-tests](k48-weakened-tests.md) |
| K49 | fixed in 46680aa: the per-voter rule always applies, and a scenario drops receipts. run_four_malicious_servers was not repeated | tests/independent/test_independent_check.py; scenario recover_and_drop_receipts | [k49-independent-check](k49-independent-check.md) |
| K50 | benchmark hang fixed in 8819ccc, tested in b5a53b0; Firefox and WebKitGTK not reproduced in 11 runs each; the short grace is fixed with K23 | test_benchmarks.py::test_readers_benchmark_finishes_the_voters_whom_it_does_not_measure | [k50-flaky-tests](k50-flaky-tests.md) |
| K51 | open (coverage; no test can show it) | none | [k51-coverage](k51-coverage.md) |
| K52 | fixed in 00c48fb | tests/consensus/test_proved_commits.py::test_cold_start_fetches_from_holders_behind_a_slow_link | [k52-slow-cold-start](k52-slow-cold-start.md) |
| K53 | fixed in 00c48fb | tests/consensus/test_proved_commits.py::test_recovery_fetches_each_entry_once_over_a_slow_link | [k53-transfer-without-timeout](k53-transfer-without-timeout.md) |
| K54 | fixed in 00c48fb, 750e6a7 | tests/consensus/test_rollback.py::test_start_with_a_quorum_of_consents_is_a_recovery; tests/admin/test_restoration.py::test_resume_compares_its_history_although_no_recovery_awaits | [k54-recovery-is-recorded](k54-recovery-is-recorded.md), [k54-resume-compares-history](k54-resume-compares-history.md) |
| K55 | cannot occur: no election is upgraded while it runs | tests/compatibility/test_releases.py | [k55-old-log-is-fetched](k55-old-log-is-fetched.md) |
| K56 | cannot occur: no election is upgraded while it runs | tests/compatibility/test_releases.py | [k56-recovery-outranks-dropped-log](k56-recovery-outranks-dropped-log.md) |
| K57 | cannot occur: no election is upgraded while it runs | tests/compatibility/test_releases.py | [k57-upgrade-recovery-waits](k57-upgrade-recovery-waits.md), [archive](../decisions/archive.md) |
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
| K71 | fixed in d993082 (page), afeb906, a466bd0 (library and command) | web/tests/browser/pages.test.ts "stalled storage is reported"; tests/client/test_commands.py::test_library_cast_ends_while_a_write_of_its_state_stalls; tests/client/test_slow_storage.py | [k71-stalled-storage-and-lock](k71-stalled-storage-and-lock.md) |
| K72 | fixed in d993082 | web/tests/browser/shared-device.test.ts "with a full localStorage"; tests/protocol/test_begin_time.py | [k72-unproven-statements](k72-unproven-statements.md) |
| K73 | fixed in d993082 | tests/client/test_state_store.py::test_damaged_copy_is_never_returned | [k73-damaged-device-state](k73-damaged-device-state.md) |
| K74 | fixed in 4d853a5 | tests/client/test_api.py::test_look_up_finds_the_only_servers_that_answer | [k74-silent-servers](k74-silent-servers.md) |
| K75 | fixed in 4d853a5 | tests/client/test_api.py::test_host_with_an_invalid_label_is_refused_and_skipped, ::test_pinned_certificate_is_valid_by_any_clock; tests/server/test_tls.py::test_trailing_dot_does_not_change_the_certificate | [k75-host-labels-and-old-clocks](k75-host-labels-and-old-clocks.md) |
| K76 | fixed; limit: new server keys with an earlier copy of the election directory, or a false `--never-opened` | tests/server/test_election_id.py | [k76-voter-index-of-another-member](k76-voter-index-of-another-member.md), [election-id-and-amendment-chains](../decisions/election-id-and-amendment-chains.md) |
| K77 | fixed in 750e6a7 | tests/admin/test_doubtful_rows.py::test_duplicate_of_a_skipped_duplicate_does_not_replace_it | [k77-skipped-duplicate](k77-skipped-duplicate.md) |
| K78 | fixed in 750e6a7 | tests/admin/test_amending.py::test_addition_is_checked_again_after_a_concurrent_one | [k78-second-addition](k78-second-addition.md) |
| K79 | fixed in 750e6a7 | tests/admin/test_amending.py::test_case_sensitive_id_selects_no_other_member | [k79-wrong-row](k79-wrong-row.md) |
| K80 | fixed in 750e6a7 | tests/admin/test_amending.py::test_full_disk_stops_a_command_before_its_commit | [k80-commit-without-history](k80-commit-without-history.md) |
| K81 | fixed | tests/admin/test_restoration.py, test_amending.py, test_one_code_per_member.py | [k81-replaced-code](k81-replaced-code.md), [election-id-and-amendment-chains](../decisions/election-id-and-amendment-chains.md) |
| K82 | fixed in 750e6a7 | tests/admin/test_amending.py::test_lock_is_held_during_the_commit_and_does_not_delay_an_extension | [k82-codes-file](k82-codes-file.md) |
| K83 | fixed in 750e6a7 | tests/admin/test_roll_commands.py::test_header_is_the_first_record_that_is_no_data | [k83-misread-lists](k83-misread-lists.md) |
| K84 | fixed in 750e6a7 | tests/admin/test_doubtful_rows.py::test_decision_on_a_duplicate_spares_the_identical_original | [k84-dropped-members](k84-dropped-members.md) |
| K85 | fixed in fd31acb, and by deposits for members who are away for over 20 s | test_returning_members.py::test_members_who_missed_the_roster_are_counted | [k85-returning-members](k85-returning-members.md) |
| K86 | fixed in 1e2bad5 | tests/consensus/test_slow_disk.py::test_quorum_with_slow_disks_elects_a_leader | [k86-slow-fsync-election](k86-slow-fsync-election.md) |
| K87 | fixed in 0c53e21 | test_lapsed_tickets.py::test_voters_who_lost_their_network_are_counted | [k87-lapsed-tickets](k87-lapsed-tickets.md) |
| K88 | fixed by deposits | test_lapsed_tickets.py::test_casts_that_grew_old_in_an_outage_are_counted; test_voters_without_a_cluster.py::test_casts_that_expire_one_after_another_at_the_end_of_an_outage_are_counted | [k88-expiring-casts](k88-expiring-casts.md) |
| K89 | fixed in a0e262c, 960e4ac | tests/consensus/test_leader_links.py::test_follower_with_a_broken_link_is_neither_live_nor_a_relay | [k89-relayed-follower](k89-relayed-follower.md) |
| K90 | fixed | tests/node/test_ticks.py | [k90-suspended-machines](k90-suspended-machines.md), [ticks](../decisions/ticks.md) |
| K91 | fixed in 424aef9, f8cd85c | tests/simulation/test_deadline.py::test_slow_clock_and_unread_clock_count_only_the_timely_voters | [k91-slow-clock-deadline](k91-slow-clock-deadline.md) |
| K92 | fixed in 3dd3bc8 | tests/server/test_commands.py::test_roll_with_a_flipped_bit_is_refused | [k92-damaged-roll](k92-damaged-roll.md) |
| K93 | fixed in 1e2bad5, 0c53e21, 4eb42e2, 051c337 | test_lapsed_tickets.py::test_repeated_short_outages_strand_nobody; tests/consensus/test_slow_disk.py::test_ledger_stays_live_without_interruption_on_a_slow_disk | [k93-lobby-holds](k93-lobby-holds.md), [k93-flapping-ledger](k93-flapping-ledger.md) |
| K94 | fixed in a0e262c | tests/simulation/test_routed_barrier.py::test_first_barrier_passes_across_broken_links | [k94-routed-read-barrier](k94-routed-read-barrier.md) |
| K95 | fixed by deposits; no voter bars a coordinator | test_voters_without_a_cluster.py::test_members_with_two_failed_reservations_are_counted_in_a_short_grace | [k95-barred-coordinator](k95-barred-coordinator.md) |
| K96 | fixed in cd4c43d | tests/server/test_request_limits.py | [k96-request-limit](k96-request-limit.md) |
| K97 | fixed in cd4c43d, 607c54c, 424aef9 | tests/server/test_request_limits.py; tests/server/test_logs.py; tests/node/test_ticks.py::test_outage_during_key_generation_adds_no_rejected_tick | [k97-unmetered-requests](k97-unmetered-requests.md), [k97-rejected-downtime-reports](k97-rejected-downtime-reports.md) |
| K98 | fixed | tests/node/test_ticks.py | [k98-false-outages](k98-false-outages.md), [ticks](../decisions/ticks.md) |
| K99 | fixed in fa2147e, 3dd3bc8 | web/tests/browser/status-page.test.ts; tests/server/test_commands.py | [k99-stale-status](k99-stale-status.md) |
| K100 | fixed in 6f12824 | tests/audit/test_tampering.py | [k100-verify-digests](k100-verify-digests.md) |
| K101 | fixed in 3655c34, fa2147e | tests/audit/test_certificate.py | [k101-certificate-rows](k101-certificate-rows.md) |
| K102 | fixed in 3dd3bc8 | tests/server/test_commands.py::test_every_server_warns_of_evidence_that_one_holder_lacks | [k102-missing-evidence-warning](k102-missing-evidence-warning.md) |
| K103 | fixed in 00c48fb (init) and ea0dedd (duplicate) | tests/server/test_commands.py::test_repeated_or_late_init_needs_all_servers_at_the_first_start, tests/server/test_peers.py::test_superseded_process_is_told_on_its_older_connection | [k103-duplicate-and-init](k103-duplicate-and-init.md) |
| K104 | fixed in d993082 | web/tests/browser/closing.test.ts | [k104-final-site-and-next-election](k104-final-site-and-next-election.md) |
| K105 | fixed in 424aef9 | tests/node/test_ticks.py::test_late_key_generation_is_an_outage_that_pauses_the_grace | [k105-late-key-generation](k105-late-key-generation.md) |
| K106 | fixed in 607c54c | tests/server/test_stale_follower.py | [k106-stale-subtotal-denial](k106-stale-subtotal-denial.md) |
| K107 | fixed in 598d2cb | tests/node/test_evidence_repair.py | [k107-export-with-silent-holders](k107-export-with-silent-holders.md) |
| K108 | fixed in 598d2cb, 607c54c | tests/node/test_evidence_repair.py | [k108-ready-without-evidence](k108-ready-without-evidence.md) |
| K109 | fixed in fb822d2 | tests/server/test_sockets.py | [k109-abort-after-peer-loss](k109-abort-after-peer-loss.md) |
| K110 | fixed in f79016d, 2127ffe | test_last_roster.py::test_last_roster_counts_the_voters_who_missed_two_earlier_ones, test_last_roster.py | [k110-earlier-absences](k110-earlier-absences.md) |
| K111 | fixed in 0c53e21, 051c337 (both devices) | tests/client/test_failover.py::test_admission_to_the_lobby_resets_the_backoff | [k111-gateway-change](k111-gateway-change.md) |
| K112 | fixed | tests/node/test_ticks.py | [k112-boot-clock](k112-boot-clock.md), [ticks](../decisions/ticks.md) |
| K113 | cannot occur: no election is upgraded while it runs | tests/compatibility/test_releases.py | [k113-key-record-version](k113-key-record-version.md) |
| K114 | fixed in 00c48fb; the saturated leader is not reproduced on whole servers, which depose it | tests/consensus/test_proved_commits.py::test_empty_servers_on_slow_links_report_their_transfer_before_any_election; tests/simulation/test_live_list_monitor.py::test_leader_whose_link_cannot_carry_its_heartbeats_is_replaced | [k114-empty-disks-on-slow-link](k114-empty-disks-on-slow-link.md) |
| K115 | fixed in e353b57 | web/tests/unit/voter.test.ts "an outage does not raise Firefox's delay" | [k115-firefox-reconnect-delay](k115-firefox-reconnect-delay.md) |
| K116 | fixed in c6203b9 | tests/client/test_failover.py::test_hedges_of_a_slow_link_skip_no_region | [k116-hedges-skip-regions](k116-hedges-skip-regions.md) |
| K117 | fixed in 512aa76, 0da995d: the cluster waits for the resume, unless it blocks an amendment. By reading, no release commits from a stored completion; a takeover needs the members' releases again | test_recovered_clusters.py::test_members_of_an_open_cluster_are_counted_only_after_the_officer_resumes | [k117-reopened-cluster](k117-reopened-cluster.md) |
| K118 | fixed in c6203b9 | tests/client/test_interrupted_casts.py::test_repeated_cast_without_servers_keeps_the_stored_receipt | [k118-repeated-vote-hides-receipt](k118-repeated-vote-hides-receipt.md) |
| K119 | fixed in c6203b9, f7d6bc4 | web/tests/unit/voter.test.ts "a damaged state is replaced"; web/tests/unit/client.test.ts | [k119-damaged-page-state](k119-damaged-page-state.md) |
| K120 | fixed in cd32b01 | test_last_roster.py::test_voter_who_missed_four_rosters_is_counted | [k120-absences-never-expire](k120-absences-never-expire.md) |
| K121 | fixed in 84a595f | tests/audit | [k121-record-tool-errors](k121-record-tool-errors.md) |
| K122 | fixed in 1478395 (an empty server fetched a dropped log) | tests/consensus/test_rollback.py::test_wiped_server_of_the_recovered_ledger_fetches_no_dropped_log | [k122-wiped-server-fetches-dropped-log](k122-wiped-server-fetches-dropped-log.md) |
| K123 | fixed in 1478395 | tests/consensus/test_rollback.py::test_commit_in_one_key_directory_prevents_a_start_without_it | [k123-recorded-commit](k123-recorded-commit.md) |
| K124 | fixed in cd32b01, 3cf2281 | test_last_roster.py::test_clustermates_of_dropouts_are_counted_in_a_short_grace | [k124-deal-timeout](k124-deal-timeout.md) |
| K125 | cannot occur: no roster is stored | test_returning_members.py::test_frame_that_a_peer_calls_a_roster_reaches_no_disk | [k125-share-on-disk](k125-share-on-disk.md) |
| K126 | fixed in ee71ed5 | web/tests/browser/recovery.test.ts "opened again during the cast" | [k126-same-link-during-cast](k126-same-link-during-cast.md) |
| K127 | fixed in 21ed7de | tests/admin/test_amending.py | [k127-addition-without-import-options](k127-addition-without-import-options.md) |
| K128 | fixed; limit: an unquoted separator without a following space, under `--pad-short-rows` or in every row before an empty last cell | tests/admin/test_roll_commands.py | [k128-title-lines-and-shifted-rows](k128-title-lines-and-shifted-rows.md), [member-list-import](../decisions/member-list-import.md) |
| K129 | fixed in 21ed7de | tests/admin/test_amending.py | [k129-batch-stops-at-outage](k129-batch-stops-at-outage.md) |
| K130 | cannot occur: no election is upgraded while it runs | tests/compatibility/test_releases.py | [k130-old-state-loses-timely-begin](k130-old-state-loses-timely-begin.md), [archive](../decisions/archive.md) |
| K131 | fixed in 84f20a6 | tests/client/test_interrupted_casts.py::test_replaced_code_does_not_resume_to_the_receipt_of_the_new_code | [k131-replaced-code-exports-receipt](k131-replaced-code-exports-receipt.md) |
| K132 | fixed in bee81c5 | tests/server/test_request_limits.py | [k132-connect-body](k132-connect-body.md) |
| K133 | fixed in bee81c5 | tests/admin/test_amending.py | [k133-amendments-file-mode](k133-amendments-file-mode.md) |
| K134 | fixed in d6df5c6 | tests/node/test_ticks.py::test_disk_stalls_that_prevent_commits_pause_the_grace, ::test_slow_disks_that_complete_their_writes_are_no_outage | [k134-disk-stalls](k134-disk-stalls.md) |
| K135 | both leads reproduced (simulator only) and fixed in 0345d73 | tests/consensus/test_false_messages.py::test_interval_between_reelections_shrinks_while_no_later_term_is_claimed; tests/node/test_closing.py::test_server_with_a_hung_key_directory_neither_signs_nor_decrypts | [k135-reelection-interval-and-closing-writes](k135-reelection-interval-and-closing-writes.md) |
| K136 | fixed in cb895db | tests/audit/test_export.py | [k136-slow-export-of-lost-evidence](k136-slow-export-of-lost-evidence.md) |
| K137 | fixed by deposits | test_returning_members.py::test_survivors_and_voters_of_the_last_two_seconds_of_the_grace_are_counted | [k137-late-companions](k137-late-companions.md) |
| K138 | fixed in cd03295 | tests/node/test_recovered_close.py::test_intact_servers_rejoin_a_ledger_that_was_recovered_after_the_result | [k138-commits-after-the-close](k138-commits-after-the-close.md) |
| K139 | fixed | tests/admin/test_member_count.py, test_irregular_rows.py | [k139-title-as-header](k139-title-as-header.md), [member-list-import](../decisions/member-list-import.md) |
| K140 | fixed in 9221cd2, e18345e | tests/admin/test_amending.py::test_copy_that_lacks_a_second_addition_does_not_call_the_member_removed | [k140-stale-copy-calls-member-removed](k140-stale-copy-calls-member-removed.md) |
| K141 | fixed in 9221cd2 | tests/admin/test_restoration.py::test_extension_that_is_signed_again_outlasts_the_deletion_of_its_first_file | [k141-restaged-extension](k141-restaged-extension.md) |
| K142 | fixed in 9221cd2 | tests/admin/test_amending.py::test_file_system_without_groups_allows_amendments | [k142-chown-errors](k142-chown-errors.md) |
| K143 | fixed in 9221cd2 | tests/admin/test_amending.py::test_addition_of_a_similar_member_is_repeated_without_the_override | [k143-repeated-addition](k143-repeated-addition.md) |
| K144 | fixed in 4413333 | tests/consensus/test_rollback.py::test_cold_start_keeps_a_recorded_commit_that_is_above_every_lock, ::test_recovery_keeps_entries_above_a_lock_that_another_key_directory_proves | [k144-commit-above-every-lock](k144-commit-above-every-lock.md) |
| K145 | fixed in 4413333, bfc5450 | tests/consensus/test_rollback.py::test_status_names_the_holder_that_has_not_consented | [k145-recovery-status](k145-recovery-status.md) |
| K146 | fixed in a20cc1c | tests/server/test_commands.py::test_missing_roll_stops_the_server_with_a_json_line | [k146-start-up-errors](k146-start-up-errors.md) |
| K147 | fixed in bc76653 | tests/node/test_recovered_close.py::test_key_directories_alone_restore_the_result | [k147-recovery-without-data](k147-recovery-without-data.md) |
| K148 | fixed | tests/admin/test_member_count.py, test_irregular_rows.py | [k148-total-row](k148-total-row.md), [member-list-import](../decisions/member-list-import.md) |
| K149 | fixed in 76b6db6, cc83b85, 41c244c | tests/node/test_ticks.py::test_grace_stays_paused_while_restarted_servers_wait_for_their_clocks | [k149-withheld-reports](k149-withheld-reports.md) |
| K150 | fixed in 76b6db6 | as K149 | [k150-blocked-close](k150-blocked-close.md) |
| K151 | fixed in db57563 for one restoring server; see K271 for many | tests/node/test_evidence_repair.py::test_repair_over_slow_links_fetches_each_copy_once | [k151-repair-on-slow-links](k151-repair-on-slow-links.md) |
| K152 | fixed in db57563, faef0d4 | tests/node/test_evidence_repair.py::test_wiped_substitute_is_ready_only_with_its_copy | [k152-wiped-substitute](k152-wiped-substitute.md) |
| K153 | fixed in db57563 | tests/election/test_directories.py | [k153-two-exports](k153-two-exports.md) |
| K154 | fixed in db57563 | tests/node/test_evidence_repair.py::test_holder_in_a_crash_loop_gets_a_substitute | [k154-holder-in-crash-loop](k154-holder-in-crash-loop.md) |
| K155 | fixed in db57563 | tests/node/test_evidence_repair.py::test_scan_of_a_slow_disk_returns_to_the_event_loop | [k155-scan-of-a-cold-disk](k155-scan-of-a-cold-disk.md) |
| K156 | fixed in 2d25660 and 63836bc | tests/node/test_recovered_close.py::test_upgrade_after_the_result_stores_the_close, ::test_server_with_only_a_signed_root_admits_no_voter_to_a_reopened_ledger | [k156-upgrade-after-the-close](k156-upgrade-after-the-close.md) |
| K157 | fixed in db57563 | tests/server/test_commands.py::test_invalid_certificate_of_a_stopped_server_is_no_blocker | [k157-certificate-of-stopped-server](k157-certificate-of-stopped-server.md) |
| K158 | fixed in db57563 | tests/audit/test_key_erasure.py::test_terminated_proof_leaves_no_file | [k158-terminated-proof](k158-terminated-proof.md) |
| K159 | fixed in db57563 | tests/audit/test_export.py::test_export_adds_no_requests_while_the_answers_are_slow | [k159-export-on-slow-link](k159-export-on-slow-link.md) |
| K160 | fixed in 3f5cf71 | web/tests/browser/shared-device.test.ts "idle minutes" | [k160-idle-time-discarded](k160-idle-time-discarded.md) |
| K161 | fixed in 3f5cf71 | web/tests/unit/schedule.test.ts "cut-off servers" | [k161-cut-off-servers-undo-extension](k161-cut-off-servers-undo-extension.md) |
| K162 | fixed in 3f5cf71 | web/tests/browser/recovery.test.ts "a second tab says to vote again" | [k162-second-tab-without-answer](k162-second-tab-without-answer.md) |
| K163 | fixed in 3f5cf71 | web/tests/browser/shared-device.test.ts "under the next election" | [k163-receipt-under-next-election](k163-receipt-under-next-election.md) |
| K164 | fixed in 3f5cf71 | web/tests/browser/recovery.test.ts "the ballot replaces the refusal" | [k164-not-open-after-opening](k164-not-open-after-opening.md) |
| K165 | fixed in db57563 | tests/election/test_parallel.py | [k165-killed-worker](k165-killed-worker.md) |
| K166 | fixed in db57563, faef0d4 | tests/admin/test_roll_commands.py::test_stated_number_in_another_format_needs_its_own_statement | [k166-stated-number-in-another-format](k166-stated-number-in-another-format.md) |
| K167 | fixed in db57563 | tests/admin/test_roll_commands.py::test_byte_order_mark_contradicts_another_encoding | [k167-byte-order-mark-and-encoding](k167-byte-order-mark-and-encoding.md) |
| K168 | fixed in cc83b85 | tests/node/test_ticks.py::test_restarted_server_does_not_blame_the_leader_for_an_earlier_outage | [k168-pause-before-restart](k168-pause-before-restart.md) |
| K169 | fixed in 59b9281 | tests/consensus/test_rollback.py::test_damaged_commit_proof_names_its_file_and_the_remedy | [k169-damaged-commit-proof](k169-damaged-commit-proof.md) |
| K170 | fixed in b0cd982 | web/tests/unit/exposure-history.test.ts | [k170-page-loses-sums](k170-page-loses-sums.md) |
| K171 | fixed in b0cd982 | tests/client/test_interrupted_casts.py::test_truncated_state_without_a_checksum_states_an_exposure | [k171-damaged-old-state](k171-damaged-old-state.md) |
| K172 | fixed in 19d7c79 | tests/client/test_receipt_command.py::test_resume_saves_no_receipt_that_the_ledger_lacks | [k172-resume-saves-dropped-receipt](k172-resume-saves-dropped-receipt.md) |
| K173 | fixed in 19d7c79 | tests/client/test_commands.py::test_vote_exits_while_a_name_lookup_hangs | [k173-hung-resolver](k173-hung-resolver.md) |
| K174 | fixed in 05637f4 | web/tests/unit/voter.test.ts "another browser returns" | [k174-probe-delays-browsers](k174-probe-delays-browsers.md) |
| K175 | fixed in 05637f4 | web/tests/browser/pages.test.ts "a member who began in time" | [k175-no-ballot-in-paused-grace](k175-no-ballot-in-paused-grace.md) |
| K176 | fixed in 05637f4 | web/tests/browser/closing.test.ts, pages.test.ts | [k176-three-page-statements](k176-three-page-statements.md) |
| K177 | fixed in 19d7c79 | tests/admin/test_malicious_server.py::test_comparison_of_all_servers_fails_on_an_invalid_result | [k177-all-servers-invalid-result](k177-all-servers-invalid-result.md) |
| K178 | fixed in 4a0dfe1, 837da71 | tests/server/test_request_limits.py | [k178-http-preflight-and-errors](k178-http-preflight-and-errors.md) |
| K179 | fixed in 5404c08 | test_last_roster.py::test_failed_reservations_in_an_earlier_grace_cost_no_vote | [k179-reported-aborts](k179-reported-aborts.md) |
| K180 | fixed in 974ae55 | test_handover.py | [k180-lost-handovers](k180-lost-handovers.md) |
| K181 | fixed in bfc5450 | tests/consensus/test_rollback.py::test_recovery_that_lacks_a_recorded_commit_waits_for_every_server | [k181-unanswered-holder](k181-unanswered-holder.md) |
| K182 | fixed by deposits | test_lapsed_tickets.py::test_old_casts_that_resume_before_the_close_are_counted, ::test_old_casts_that_return_to_another_root_are_counted; tests/protocol/test_repeated_cast.py | [k182-resumed-casts](k182-resumed-casts.md) |
| K183 | fixed in 2d25660 | tests/node/test_recovered_close.py::test_upgrade_of_a_long_ledger_stores_the_opening | [k183-opening-of-a-long-ledger](k183-opening-of-a-long-ledger.md) |
| K184 | fixed in 358f543 | tests/client/test_early_connection.py, test_receipt_command.py; web/tests/unit/voter.test.ts | [k184-three-client-leads](k184-three-client-leads.md) |
| K185 | fixed in e18345e | tests/server/test_request_limits.py::test_target_with_an_invalid_host_closes_the_connection | [k185-invalid-host-in-target](k185-invalid-host-in-target.md) |
| K186 | fixed in e18345e | tests/admin/test_amending.py::test_amendment_needs_no_exclusive_lock_on_a_read_only_file | [k186-lock-on-nfs](k186-lock-on-nfs.md) |
| K187 | partly fixed in c1af1e6 (100 servers start at 2.5 Mbit/s); open for 200 at 10 Mbit/s (xfail); simulation only | tests/consensus/test_proved_commits.py::test_cold_start_uses_relays_after_a_first_round_that_saturated_the_uplink; xfail ::test_cold_start_finishes_on_links_that_carry_a_running_ledger | [k187-first-round-on-slow-links](k187-first-round-on-slow-links.md) |
| K188 | cannot occur: no election is upgraded while it runs | tests/compatibility/test_releases.py | [k188-upgrade-forgets-exposures](k188-upgrade-forgets-exposures.md), [archive](../decisions/archive.md) |
| K189 | cannot occur: every opening needs attestations | tests/simulation/test_unreserved_sums.py | [k189-skipped-proof](k189-skipped-proof.md) |
| K190 | fixed in 0542c7f, which undoes K2's hold | test_slow_traffic_scenarios.py::test_outage_in_the_grace_costs_no_cast_of_the_minutes_before_the_close | [k190-long-hold](k190-long-hold.md) |
| K191 | fixed in 791d4f2 | tests/node/test_ticks.py::test_restart_keeps_the_pause_of_an_outage_while_the_clocks_disagree | [k191-forgotten-pause](k191-forgotten-pause.md) |
| K192 | fixed | tests/node/test_ticks.py | [k192-evicted-outage](k192-evicted-outage.md), [ticks](../decisions/ticks.md) |
| K193 | fixed in 2cf0343, 06c10b1 | test_returning_members.py::test_survivors_and_voters_long_before_the_close_are_counted | [k193-late-abort](k193-late-abort.md) |
| K194 | fixed in 06c10b1, which replaces 4f11ff0 | test_lapsed_tickets.py::test_casts_are_counted_after_the_crash_of_their_root | [k194-root-crash](k194-root-crash.md) |
| K195 | fixed in 78b9bcf | test_omission_watch.py::test_voters_are_counted_although_only_the_last_root_of_the_grace_works | [k195-last-root](k195-last-root.md) |
| K196 | fixed in 06c10b1, 71a9b00 | test_returning_members.py::test_old_casts_and_returning_members_of_a_stalled_cluster_are_counted | [k196-old-cast-abort](k196-old-cast-abort.md) |
| K197 | fixed in 91ac81e | tests/simulation/test_slow_barrier.py | [k197-receipts-on-slow-disks](k197-receipts-on-slow-disks.md) |
| K198 | the missing blocker is fixed in 82185b5; the wait is a limit | tests/node/test_election_clock.py::test_close_that_waits_for_a_slow_clock_names_the_clocks, ::test_slow_clock_beside_a_stopped_server_delays_the_close | [k198-slow-clocks-block-the-close](k198-slow-clocks-block-the-close.md) |
| K199 | fixed | tests/node/test_ticks.py | [k199-live-time-as-outage](k199-live-time-as-outage.md), [ticks](../decisions/ticks.md) |
| K200 | a limit | tests/protocol/test_begin_time.py | [k200-delayed-welcome](k200-delayed-welcome.md), [ticks](../decisions/ticks.md) |
| K201 | cannot occur: no election is upgraded while it runs | tests/compatibility/test_releases.py | [k201-old-verdicts](k201-old-verdicts.md), [archive](../decisions/archive.md) |
| K202 | fixed in 222c8d7 | tests/node/test_evidence_repair.py::test_every_quorum_has_the_evidence_that_is_committed_while_a_region_is_down | [k202-archives-of-a-lost-region](k202-archives-of-a-lost-region.md) |
| K203 | fixed in 7351883 | test_slow_traffic_scenarios.py::test_voter_who_returns_during_the_cluster_that_it_missed_is_counted | [k203-returning-voter-hold](k203-returning-voter-hold.md) |
| K204 | fixed: `--resume` asks for the choice | tests/client/test_commands.py::test_resume_sends_no_choice_that_a_full_disk_failed_to_replace | [k204-resume-after-failed-write](k204-resume-after-failed-write.md), [questions-and-rules](../decisions/questions-and-rules.md) |
| K205 | fixed in 63ab68f | tests/server/test_status.py::test_election_time_ignores_one_wrong_clock; web/tests/browser/schedule.test.ts | [k205-grace-end-from-one-clock](k205-grace-end-from-one-clock.md) |
| K206 | fixed in 0518764 | tests/admin/test_irregular_rows.py::test_count_in_the_id_column_gets_no_code | [k206-labelled-totals](k206-labelled-totals.md) |
| K207 | fixed | tests/admin/test_member_count.py, test_irregular_rows.py | [k207-short-rows](k207-short-rows.md), [member-list-import](../decisions/member-list-import.md) |
| K208 | fixed in a4055ba | tests/admin/test_amending.py::test_addition_is_compared_by_the_name_in_the_columns, ::test_copy_doubts_the_namesake_of_a_member_whom_another_copy_reissued | [k208-similar-additions](k208-similar-additions.md) |
| K209 | fixed | tests/admin/test_restoration.py, test_amending.py, test_one_code_per_member.py | [k209-addition-between-recoveries](k209-addition-between-recoveries.md), [election-id-and-amendment-chains](../decisions/election-id-and-amendment-chains.md) |
| K210 | fixed in e85c42c | web/tests/browser/schedule.test.ts | [k210-cut-off-region-says-closed](k210-cut-off-region-says-closed.md) |
| K211 | fixed in ee2357d, and without a connection in 7e7839d; limit: a step while the device is stopped | tests/protocol/test_begin_time.py::test_restart_after_a_clock_step_keeps_the_casts_age, ::test_clock_step_while_the_device_is_stopped_shortens_the_casts_age; tests/client/test_failover.py::test_interrupted_cast_keeps_its_deadline_after_a_clock_step_without_a_gateway; web/tests/unit/voter.test.ts | [k211-reload-after-clock-step](k211-reload-after-clock-step.md) |
| K212 | fixed in 2127d58. Its script still exits with 1, since it expects JSON for an error | tests/client/test_slow_storage.py::test_write_that_failed_before_the_cast_does_not_end_it | [k212-write-failure-outcome](k212-write-failure-outcome.md) |
| K213 | fixed in 318cb7b | tests/node/test_election_clock.py::test_stopped_servers_clock_error_does_not_add_up_with_later_ones | [k213-stopped-servers-clock](k213-stopped-servers-clock.md) |
| K214 | fixed | tests/node/test_ticks.py | [k214-outages-after-a-recovery](k214-outages-after-a-recovery.md), [ticks](../decisions/ticks.md) |
| K215 | fixed in 7afa6de, e36c1bd | web/tests/unit/exposure-history.test.ts | [k215-timely-members-refused](k215-timely-members-refused.md) |
| K216 | fixed in 8655ba2, ee2357d | tests/protocol/test_begin_time.py::test_open_ballot_follows_a_dropped_extension_once_enough_servers_agree; tests/client/test_receipt_command.py | [k216-dropped-amendments](k216-dropped-amendments.md) |
| K217 | fixed in f95bef3 | web/tests/browser/status-page.test.ts | [k217-status-after-sleep](k217-status-after-sleep.md) |
| K218 | fixed: outages and the grace's end are certified as bounds | tests/node/test_ticks.py; test_clock_bounds.py | [k218-slow-witnesses](k218-slow-witnesses.md), [time-bounds](../decisions/time-bounds.md) |
| K219 | fixed in b3fd78e: a handover made a replayed ticket pass as its gateway's (seed 1100542) | test_replayed_joins.py::test_replay_through_the_gateways_own_lobby_does_not_cost_the_vote | [k219-replay-in-a-handover](k219-replay-in-a-handover.md) |
| K220 | fixed in 91ac81e, 3ec945e, c45ce7a | tests/server/test_officer_api.py::test_acceptable_amendment_is_submitted_without_a_read_barrier; tests/client/test_amendment_submission.py::test_slow_read_asks_each_server_once | [k220-extension-on-slow-disks](k220-extension-on-slow-disks.md) |
| K221 | fixed by deposits | test_dropped_voters.py | [k221-dropped-voters](k221-dropped-voters.md) |
| K222 | fixed | tests/node/test_ticks.py | [k222-future-outage](k222-future-outage.md), [ticks](../decisions/ticks.md) |
| K223 | fixed in 803f923 | tests/admin/test_command_messages.py::test_commit_is_reported_if_the_output_is_on_a_full_disk | [k223-unreported-commit](k223-unreported-commit.md) |
| K224 | fixed, except for the CPU of handshakes and valid WebSocket upgrades | tests/server/test_public_port.py::test_error_outside_the_routes_names_the_election, ::test_error_outside_the_routes_uses_the_budget | [k224-errors-outside-the-routes](k224-errors-outside-the-routes.md) |
| K225 | fixed in 404eee4 | tests/server/test_public_port.py::test_connections_with_large_buffers_evict_each_other | [k225-large-device-buffers](k225-large-device-buffers.md) |
| K226 | fixed: servers use the lower bound, and warn `time_unknown` | tests/node/test_ticks.py; tests/server/test_status.py | [k226-rebooted-fast-clocks](k226-rebooted-fast-clocks.md), [time-bounds](../decisions/time-bounds.md) |
| K227 | fixed in 803f923 | tests/admin/test_command_messages.py::test_reminder_list_notes_the_members_whom_another_copy_added | [k227-reminders-omit-added-members](k227-reminders-omit-added-members.md) |
| K228 | fixed in 803f923 | tests/admin/test_command_messages.py::test_damaged_code_of_the_import_is_neither_valid_nor_exported | [k228-damaged-code-is-valid](k228-damaged-code-is-valid.md) |
| K229 | fixed in 803f923 | tests/admin/test_command_messages.py::test_expired_grace_does_not_deny_the_time_for_an_extension | [k229-no-time-for-an-extension](k229-no-time-for-an-extension.md) |
| K230 | fixed in 803f923 | tests/audit/test_verify.py::test_missing_receipt_names_the_recorded_recovery | [k230-verify-omits-the-recovery](k230-verify-omits-the-recovery.md) |
| K231 | fixed in 803f923 | tests/page/test_site.py::test_printed_translation_escapes_control_characters | [k231-control-characters-in-translation](k231-control-characters-in-translation.md) |
| K232 | fixed in 803f923 | tests/page/test_site.py::test_abandoned_websocket_handshake_logs_no_error | [k232-abandoned-handshake](k232-abandoned-handshake.md) |
| K233 | fixed in 1ba1587 | tests/admin/test_command_messages.py::test_later_part_is_refused_as_the_codes_file | [k233-later-part-as-codes-file](k233-later-part-as-codes-file.md) |
| K234 | caused by 0518764, fixed in 1736a9c | tests/admin/test_irregular_rows.py::test_member_with_the_word_total_hides_no_total_row | [k234-member-named-total](k234-member-named-total.md) |
| K235 | fixed in 34fa9e3 | web/tests/browser/status-page.test.ts | [k235-status-page-after-the-grace](k235-status-page-after-the-grace.md) |
| K236 | fixed in 34fa9e3 | tests/node/test_key_generation.py::test_blocker_names_no_absent_server_once_all_have_confirmed | [k236-opening-waits-for-nobody](k236-opening-waits-for-nobody.md) |
| K237 | cannot occur: no election is upgraded while it runs | tests/compatibility/test_releases.py | [k237-upgrade-denies-permits](k237-upgrade-denies-permits.md), [archive](../decisions/archive.md) |
| K238 | fixed in 7c4aa8c (made likelier by 06c10b1) | test_returning_members.py::test_survivors_are_counted_after_a_restart_of_all_servers | [k238-restarted-root](k238-restarted-root.md) |
| K239 | caused by 318cb7b, fixed in e15f0d1 | tests/node/test_election_clock.py::test_stopped_server_does_not_keep_a_brief_error_of_the_median | [k239-stored-median](k239-stored-median.md) |
| K240 | caused by 404eee4, fixed in 6ced5cf | tests/server/test_public_port.py::test_large_buffers_evict_no_seated_device | [k240-seated-voters-evicted](k240-seated-voters-evicted.md) |
| K241 | caused by e85c42c, fixed in 637fccc | web/tests/browser/schedule.test.ts | [k241-ballot-hides-closing-time](k241-ballot-hides-closing-time.md) |
| K242 | fixed: `--resume` asks for the choice | tests/client/test_commands.py::test_resume_sends_no_choice_that_a_full_disk_failed_to_replace | [k242-prompt-erases-silently](k242-prompt-erases-silently.md), [questions-and-rules](../decisions/questions-and-rules.md) |
| K243 | fixed | tests/node/test_ticks.py | [k243-time-between-outages](k243-time-between-outages.md), [ticks](../decisions/ticks.md) |
| K244 | fixed by deposits | tests/simulation/test_slow_device_storage.py; tests/client/test_state_store.py::test_write_syncs_the_file_before_its_rename_and_the_directory_after; web/tests/unit/voter.test.ts "states the time of a slow write" | [k244-slow-device-storage](k244-slow-device-storage.md) |
| K245 | fixed | tests/admin/test_member_count.py, test_irregular_rows.py | [k245-unquoted-line-breaks](k245-unquoted-line-breaks.md), [member-list-import](../decisions/member-list-import.md) |
| K246 | fixed in e00cbde | tests/admin/test_amending.py::test_full_name_is_similar_beside_another_first_or_last_name | [k246-name-variants](k246-name-variants.md) |
| K247 | fixed in 4574d47 | tests/admin/test_restoration.py::test_missing_history_is_reported_until_voting_resumes | [k247-missing-history](k247-missing-history.md) |
| K248 | fixed in a3f193e | tests/client/test_commands.py::test_failed_output_does_not_hide_a_saved_ballot | [k248-failed-output](k248-failed-output.md) |
| K249 | fixed in 7ab6e02 | tests/client/test_receipt_command.py::test_record_does_not_advise_voting_again | [k249-advice-after-the-count](k249-advice-after-the-count.md) |
| K250 | fixed in a3f193e | tests/client/test_commands.py::test_vote_ends_while_a_read_of_its_state_stalls | [k250-stalled-read](k250-stalled-read.md) |
| K251 | fixed in 10fd998 | web/tests/browser/closing.test.ts | [k251-no-receipt-on-a-final-site](k251-no-receipt-on-a-final-site.md) |
| K252 | fixed by deposits | test_omission_watch.py::test_voters_are_counted_although_the_root_ignores_tickets_and_pings | [k252-root-ignores-pings](k252-root-ignores-pings.md) |
| K253 | fixed by deposits | test_short_grace.py::test_member_whose_seated_device_leaves_is_counted_on_the_waiting_one, ::test_second_device_does_not_cost_a_member_with_slow_storage_the_vote | [k253-second-device-in-a-short-grace](k253-second-device-in-a-short-grace.md) |
| K254 | fixed in 055ffaf; a voter is now exposed only once | test_invented_clusters.py::test_voters_of_two_invented_clusters_are_counted; tests/ledger/test_exposure.py::test_second_cluster_cannot_reserve_an_exposed_voter | [k254-second-invented-mark](k254-second-invented-mark.md) |
| K255 | fixed in 6274950; open: a disk that stays slow still pauses the ledger once for each 256 MiB of writes (xfail) | tests/server/test_storage.py::test_slow_disk_defers_wal_checkpoints_until_it_is_fast; xfail ::test_no_slow_commit_waits_for_the_checkpoint_at_the_wal_bound | [k255-wal-checkpoints](k255-wal-checkpoints.md) |
| K256 | fixed in 2726937, 24e3709 | tests/audit/test_verify.py::test_receipts_are_checked_in_a_record_without_a_result | [k256-receipts-without-a-result](k256-receipts-without-a-result.md) |
| K257 | fixed in 5f10e20 | tests/admin/test_irregular_rows.py::test_member_whose_id_is_a_count_hides_no_total_row | [k257-member-with-a-count-as-id](k257-member-with-a-count-as-id.md) |
| K258 | fixed in 7531ba2 (the simulation only) | test_world.py::test_partition_that_begins_with_the_step_to_the_close_leaves_every_server_the_time | [k258-simulated-clock-step](k258-simulated-clock-step.md) |
| K259 | fixed in 1a3ecd3 | tests/client/test_commands.py::test_prompt_says_that_a_dealt_ballot_may_still_count | [k259-dealt-ballot-notice](k259-dealt-ballot-notice.md) |
| K260 | fixed in 9a3cd59 | web/tests/browser/wrong-owner.test.ts | [k260-visible-suffix](k260-visible-suffix.md) |
| K261 | fixed in 1a3ecd3 | tests/client/test_commands.py::test_failed_output_does_not_hide_a_saved_ballot | [k261-unwritable-streams](k261-unwritable-streams.md) |
| K262 | fixed in e2999f4, bfd86cc | tests/audit/test_verify.py::test_decrypted_record_without_its_result_names_the_remedy | [k262-record-without-its-result](k262-record-without-its-result.md) |
| K263 | fixed by deposits | test_short_grace.py::test_invalid_dealer_and_a_dropout_in_a_late_roster_strand_nobody | [k263-invalid-dealer-in-a-short-grace](k263-invalid-dealer-in-a-short-grace.md) |
| K264 | fixed by deposits | test_last_roster.py::test_exposed_voters_are_counted_although_few_others_follow | [k264-reported-companion](k264-reported-companion.md) |
| K265 | cannot occur: the simulation's checks no longer have those excuses | none | [k265-checker-errors](k265-checker-errors.md) |
| K266 | fixed in 7d30d63 | tests/consensus/test_slow_disk.py::test_new_leader_keeps_its_role_on_equally_slow_disks, and the next | [k266-equally-slow-disks](k266-equally-slow-disks.md) |
| K267 | fixed: a tab that opened after the cast was 291 s old waited up to 285 s | web/tests/browser/recovery.test.ts | [k267-suspended-tab](k267-suspended-tab.md) |
| K268 | fixed in 7e7839d | web/tests/browser/pages.test.ts | [k268-vote-again-after-the-close](k268-vote-again-after-the-close.md) |
| K269 | fixed in 7e7839d | web/tests/browser/schedule.test.ts | [k269-end-of-the-first-grace](k269-end-of-the-first-grace.md) |
| K270 | fixed: only an operator declares a loss | tests/node/test_evidence_repair.py; tests/server/test_http_api.py | [k270-timeout-as-lost-evidence](k270-timeout-as-lost-evidence.md), [lost-evidence](../decisions/lost-evidence.md) |
| K271 | open (remainder of K151; two attempts failed) | xfail tests/node/test_evidence_repair.py::test_repair_from_one_source_leaves_a_bare_quorum_live[50000] | [k271-repair-saturates-uplink](k271-repair-saturates-uplink.md) |
| K272 | caused by K257's fix, fixed in 39ddb4f | tests/admin/test_irregular_rows.py::test_member_who_is_doubted_as_a_total_hides_no_subtotal | [k272-false-total-hides-a-subtotal](k272-false-total-hides-a-subtotal.md) |
| K273 | caused by K246's fix, fixed in 39ddb4f | tests/admin/test_irregular_rows.py::test_only_columns_of_names_make_relatives_similar | [k273-relatives-called-equal](k273-relatives-called-equal.md) |
| K274 | fixed by deposits | tests/simulation/test_missed_rosters.py | [k274-missed-rosters](k274-missed-rosters.md) |
| K275 | fixed by deposits | test_short_grace.py::test_voters_who_reach_a_cut_off_gateway_late_in_the_grace_are_counted | [k275-held-casts-in-a-short-grace](k275-held-casts-in-a-short-grace.md) |
| K276 | fixed in c9c0c73 | tests/simulation/test_lagging_routes.py | [k276-route-to-lagging-server](k276-route-to-lagging-server.md) |
| K277 | fixed: only an operator declares a loss | tests/node/test_evidence_repair.py; tests/server/test_http_api.py | [k277-late-denial-discarded](k277-late-denial-discarded.md), [lost-evidence](../decisions/lost-evidence.md) |
| K278 | fixed in eca69d5 | tests/simulation/test_live_list_monitor.py::test_first_leader_after_a_cold_start_on_slow_disks_is_not_deposed; tests/simulation/test_live_list_monitor.py::test_leader_that_lets_too_few_servers_be_live_is_deposed_on_slow_disks | [k278-cold-start-leader-deposed](k278-cold-start-leader-deposed.md) |
| K279 | fixed: only an operator declares a loss | tests/node/test_evidence_repair.py; tests/server/test_http_api.py | [k279-stale-denial](k279-stale-denial.md), [lost-evidence](../decisions/lost-evidence.md) |
| K280 | open (xfail), no attempt | `tests/simulation/test_lagging_routes.py::test_messages_to_a_lagging_server_avoid_a_relay_with_a_broken_link` | [k280-cut-off-relay](k280-cut-off-relay.md) |
| K281 | fixed | tests/client/test_api.py::test_timeout_names_the_error_of_a_server_that_answered | [k281-timeout-hides-answers](k281-timeout-hides-answers.md), [lost-evidence](../decisions/lost-evidence.md) |
| K282 | not seen in 96 fresh seeds of the standing cluster, which cannot rule out 1 in 450 | none: its seeds no longer show it | [k282-failing-seeds](k282-failing-seeds.md) |
| K287 to K290 | fixed before any release: a malicious server or trustee could block a set, delete its evidence or spend the reserve | test_standing_malicious_server.py; tests/ledger/test_deposit_rules.py | [standing-cluster](../reviews/standing-cluster.md) |
| K291 | fixed before any release: a recovery dropped a confirmed set. A limit once a member has changed | test_dropped_sets.py; tests/ledger/test_set_restoration.py | [restored-sets](../decisions/restored-sets.md) |
| K292 | fixed before any release: a deposit was lost with its holders, and still proven | test_lost_deposits.py | [restored-sets](../decisions/restored-sets.md) |
| K293 | fixed before any release: one unusable deposit cost the last set, and full sets exceeded evidence repair's limit | tests/ledger/test_set_restoration.py; tests/simulation/test_set_evidence_repair.py | [restored-sets](../decisions/restored-sets.md) |
| K294 | fixed by a reserve proof for each join: a gateway got only fallback deposits from its devices | test_fallback_requests.py::test_members_are_counted_although_their_gateway_has_the_proof_of_a_spent_reserve | [fallbacks-without-a-reserve](../decisions/fallbacks-without-a-reserve.md) |
| K295 | fixed: wrong answers about deposits, and one code for two persons | test_deleted_deposit.py; tests/server/test_deposit_commands.py; tests/admin/test_amending.py | [wrong-answers-about-deposits](wrong-answers-about-deposits.md) |
| K296 | fixed before any release: a candidate skipped its own wait for mirrors | tests/consensus/test_startup_mode.py | [mirror-wait](../reviews/mirror-wait.md) |
| K297 | fixed before any release: holders attested deposits after their own grace | test_deadline.py::test_slow_clock_and_unread_clock_count_only_the_timely_voters | [old-lobby-tests](../reviews/old-lobby-tests.md#a-bug-that-a-ported-test-found) |
| K298 | fixed before any release: the lobby ignored tickets that were repeated after a coordinator's crash | test_coordinator_timeouts.py::test_roster_of_a_failed_coordinator_is_formed_again_before_the_tickets_refresh | [standing-lobby](../decisions/standing-lobby.md) |
| K299 | fixed: on slow disks, a complaint about a committed entry made followers suspect an honest leader. Open (xfail): a false complaint still does | tests/consensus/test_censorship.py::test_complaint_makes_nobody_suspect_a_leader_with_slow_disks | [k299-complaints-on-slow-disks](k299-complaints-on-slow-disks.md) |
| K300 | fixed: an idle leader stepped down on a batch from before its disk became slow | tests/node/test_ticks.py | [slow-disks-on-an-idle-ledger](slow-disks-on-an-idle-ledger.md) |
| K301 | fixed before any release: a restored set blocked a dropped revocation or postal mark | tests/ledger/test_set_restoration.py | [restored-sets](../decisions/restored-sets.md) |
| K302 | fixed before any release for a connected device that has not dealt: it repeated its fallback after a recovery dropped the reserve | test_dropped_sets.py | [fallbacks-without-a-reserve](../decisions/fallbacks-without-a-reserve.md) |
| K303 | fixed before any release: any server could restore a set, which replaced newer deposits | tests/ledger/test_set_restoration.py; tests/simulation/test_dropped_sets.py | [restored-sets](../decisions/restored-sets.md) |
| K304 | fixed before any release: a suspension of all machines made the certified latest end of the grace too early | tests/node/test_clock_bounds.py | [rounds-sets-and-key-part](../reviews/rounds-sets-and-key-part.md) |
| K305 | fixed before any release: deposits kept an overload alive, and queued members who left were not counted | test_deposit_backlog.py | [deposit-feedback](../decisions/deposit-feedback.md) |
| K306 | fixed before any release: trustees could not send a request above 16 KiB, so a close hung | tests/server/test_trustee_api.py | [faults-on-the-new-storage](../reviews/faults-on-the-new-storage.md) |
| K307 | fixed before any release: `grace_ballot_count` omitted sets | tests/ledger/test_closing_rules.py | [faults-on-the-new-storage](../reviews/faults-on-the-new-storage.md) |
| K308 | fixed before any release: a tick proved a correct clock slow | test_clock_errors.py | [correct-clock-proved-slow](correct-clock-proved-slow.md) |
| K309 | fixed: one gateway could stall a cast for a whole short grace, also by claiming a queue | test_malicious_servers.py; test_lying_gateway.py | [stalled-cast-outlasts-a-short-grace](stalled-cast-outlasts-a-short-grace.md) |
| K310 | fixed for a set that was never released; a permanent limit after `--without-trustees`: a restored set took the reserve | test_dropped_sets.py; tests/ledger/test_restoration_reserve.py | [restoration-and-the-reserve](../decisions/restoration-and-the-reserve.md) |
| K311 | fixed: a cold start waited 60 s for a mirror's offer | tests/trustee/test_interrupted_offer.py::test_offered_commit_is_adopted_without_the_mirror_if_the_log_has_its_entries | [k311-withdrawn-mirror-offer](k311-withdrawn-mirror-offer.md) |
| K312 | fixed: members were exposed when a failed coordinator's roster had reached only them | test_server_scenarios.py | [changed-tests-0.6](../reviews/changed-tests-0.6.md) |
| K360 | fixed before any release: one server could make a successor keep a roster with an invalid reserve proof | test_roster_copies.py | [speed-changes-0.6](../reviews/speed-changes-0.6.md) |
| K361 | fixed before any release: a recovery dropped a counted set if the trustees stopped after showing their checkpoints | test_recovery_with_trustees.py | [speed-changes-0.6](../reviews/speed-changes-0.6.md) |
| K362 | fixed before any release: `f` malicious servers and one busy one could move the deadline by 300 s. A limit with a majority's overload | test_backlog_at_close.py::test_malicious_server_and_one_queue_admit_no_late_voter | [backlog-pause](../decisions/backlog-pause.md) |
| K363 | fixed before any release: a forged dissolve proof stopped mirrors and trustees | tests/trustee/test_verification_workers.py | [speed-changes-0.6](../reviews/speed-changes-0.6.md) |
| K380 | fixed before any release: a listener's append during a replay built a speculative state without the next committed entry | tests/ledger/test_machine.py::test_append_by_a_batch_listener_during_a_replay_follows_all_entries | [batch-application](../decisions/batch-application.md) |
| K390 | fixed: a peer's reset logged a harmless warning | tests/server/test_logs.py | |
| K430 | fixed, in the harness: the postal officer entered yes/no counts for any ballot | test_campaign.py | [standing-cluster-seeds](../reviews/standing-cluster-seeds.md) |
| K431 | fixed: a server's status named all trustees as awaited while a deposit was fresh | test_awaited_trustees.py | [standing-cluster-seeds](../reviews/standing-cluster-seeds.md) |
| K432 | fixed: a restarted server that had the result but could not rejoin kept its deposits | test_share_erasure.py | [standing-cluster-seeds](../reviews/standing-cluster-seeds.md) |
| K433 | fixed, in the monitor: a server that had yet to apply the end of the grace counted as admitting after it | test_planted_time_bugs.py | [standing-cluster-seeds](../reviews/standing-cluster-seeds.md) |
| K434 | fixed: a new leader left old ticks uncommitted, which put a false outage on the certificate | test_pending_ticks.py | [k434-pending-ticks](k434-pending-ticks.md) |
| K435 | fixed, in the monitor: it missed a restored disk whose dropped entries do not decode | seed 42000156 of `trustees` | [standing-cluster-seeds](../reviews/standing-cluster-seeds.md) |
| K436 | fixed: the grace ran while a malicious server of a bare quorum stored no deposit | test_withholding_quorum.py | [k436-too-few-holders](k436-too-few-holders.md) |
| K437 | no bug of the product: slow monotonic clocks add up to a pause, whose extension window exceeds the scenario's timeout | seed 42000872 of `honest --mirror` | [standing-cluster-seeds](../reviews/standing-cluster-seeds.md) |
| K438 | fixed, in the monitor: it did not allow for the receipt of a set that a waiver had lost | test_campaign.py | [standing-cluster-seeds](../reviews/standing-cluster-seeds.md) |
| K450 | fixed: three messages named `ruvera trustee` instead of `ruvera trustee run` | test_deposit_servers.py; test_recovery_with_trustees.py | [manual-against-the-product](../reviews/manual-against-the-product.md) |
| K451 | fixed: `cancel withdraw` read as if there had been no request | tests/admin/test_decision_commands.py | [manual-against-the-product](../reviews/manual-against-the-product.md) |
| K465, K466 | fixed before any release: a false queue outlasted the grace, on a device with a slow clock or after a referral to an accomplice | tests/simulation/test_lying_gateway.py | [k465-false-queue-and-slow-clock](k465-false-queue-and-slow-clock.md) |
| K467 | fixed: one follower could fill the leader's queue through relays or batchers, starve every entry and depose an honest leader | tests/consensus/test_censorship.py::test_flood_through_relays_starves_no_submission | [k467-flood-through-relays](k467-flood-through-relays.md) |
| K468 | a limit: a trustee whose restoration was refused cannot replace a lost one | test_dropped_sets.py::test_limit_trustee_whose_restoration_was_refused_cannot_replace_a_stopped_one | [restoration-and-the-reserve](../decisions/restoration-and-the-reserve.md) |
| K469 | fixed: the reserve omitted the fallbacks that congested gateways hold | test_deposit_backlog.py::test_members_of_a_queue_that_exceeds_one_set_at_the_end_of_the_grace_are_counted | [k469-held-fallbacks-and-the-reserve](k469-held-fallbacks-and-the-reserve.md) |
| K480 | fixed before any release: a double tap on the cast button could clear the page | web/tests/browser/many-questions.test.ts | [k480-double-tap-clears-the-page](k480-double-tap-clears-the-page.md) |
| K481 | fixed: a tab that opened late could report an internal error | web/tests/unit/voter.test.ts | [k267-suspended-tab](k267-suspended-tab.md) |
| K510 | gone with [the reserve's changing size](../decisions/constant-reserve.md) | none | [failover-waits](../decisions/failover-waits.md) |
| K511 | fixed: a restarted region fetched the ledger from the leader | tests/consensus/test_fetch_sources.py | [failover-waits](../decisions/failover-waits.md) |
| K512 | fixed: an adoption deposed a coordinator whose opening was uncommitted | test_standby.py | [failover-waits](../decisions/failover-waits.md) |
| K513 | fixed: each slow device delayed another cluster | test_lobby_rules.py | [failover-waits](../decisions/failover-waits.md) |
| K520 | fixed before any release: in light traffic, fallbacks waited in a gateway's memory, and were lost with its region | test_deposit_backlog.py::test_fallbacks_of_two_clusters_are_recorded_at_once_in_light_traffic | [deposit-feedback](../decisions/deposit-feedback.md#one-rate-for-all-traffic) |
| K521 | fixed, in the monitor: it required ten hidden ballots of a dropped set that no trustee had released | test_excuses.py | [standing-cluster-seeds](../reviews/standing-cluster-seeds.md#after-the-last-fixes) |
| K530 | fixed, in the monitor: it ignored an outage after a resumption | test_excuses.py | [k530-last-seeds](k530-last-seeds.md) |
| K531 | fixed: the grace ran while gateways redirected each Open | test_withholding_quorum.py | [k436-too-few-holders](k436-too-few-holders.md) |
| K532 | a limit that the monitor did not know: a postal mark excludes the restoration of a set | test_dropped_sets.py::test_limit_postal_mark_of_a_dropped_member_excludes_the_restoration | [k533-partly-fetched-deposits](k533-partly-fetched-deposits.md) |
| K533 | fixed: a deposit that only some trustees had fetched blocked the last set | test_lost_deposits.py::test_trustee_supplies_the_shares_that_the_servers_and_other_trustees_lack | [k533-partly-fetched-deposits](k533-partly-fetched-deposits.md) |
| K534 | fixed: servers relied on a reserve whose shares were lost | test_lost_deposits.py::test_later_members_replace_a_reserve_whose_shares_are_lost | [k534-entries-without-shares](k534-entries-without-shares.md) |
| K535 | fixed: a recovered gateway proved lost deposits during its first search | test_lost_deposits.py::test_recovered_gateway_proves_no_deposit_before_it_has_found_the_shares | [k534-entries-without-shares](k534-entries-without-shares.md) |
| K536 | fixed, in the monitor: it took a snapshot of a dropped branch for new commits | test_excuses.py::test_snapshot_of_a_dropped_branch_does_not_extend_the_monitored_ledger | [k536-snapshot-of-a-dropped-branch](k536-snapshot-of-a-dropped-branch.md) |
| K537 | fixed, in the monitor: it missed a live period between two samples | test_excuses.py::test_tick_of_a_live_period_between_two_samples_is_no_violation | [seeds-with-recoveries](../reviews/seeds-with-recoveries.md) |
| K538 | fixed, in the tests: they expected peer clusters after the loss of the reserve | test_repair.py::test_first_voters_after_a_restoration_from_a_mirror_are_counted | [k538-receipts-after-a-lost-reserve](k538-receipts-after-a-lost-reserve.md) |
| K550 | fixed: the grace ran while a server of a bare quorum acknowledged heartbeats, but signed no round. Open (xfail): one that signs only occasional rounds delays a proof while the grace runs | test_withholding_quorum.py; xfail ::test_grace_pauses_while_a_server_signs_only_the_rounds_that_keep_the_ledger_live | [k550-live-without-commits](k550-live-without-commits.md) |
| K551 | fixed: repair raised its concurrency while it congested a bare quorum; K271 remains | test_evidence_repair.py::test_repair_backs_off_from_a_congested_source_of_a_bare_quorum | [k551-repair-concurrency-grows](k551-repair-concurrency-grows.md) |
| K552 | fixed, in the test: its silent source sent its copy as the encoder of a segment | test_evidence_repair.py::test_server_is_ready_without_a_copy_only_once_its_silent_source_is_down | [k551-repair-concurrency-grows](k551-repair-concurrency-grows.md) |
| K570 | fixed: a cluster whose deals were all late was dissolved, which prolonged an overload | test_slow_deals.py | [starved-hosts](../decisions/starved-hosts.md) |
| K571 | fixed before any release: a deposit that crossed a redirect or an exclusion was dropped | test_late_deposits.py | [starved-hosts](../decisions/starved-hosts.md) |
| K572 | fixed before any release: in light traffic, a slow device's proof took over 3 s | test_slow_depositors.py | [starved-hosts](../decisions/starved-hosts.md) |
| K573 | open (xfail; three attempts failed) | xfail test_deposit_backlog.py::test_loaded_gateways_record_few_fallbacks_of_voters_whom_peers_count[0.65] | [k573-recorded-fallbacks](k573-recorded-fallbacks.md) |
| K600 | the collapse is fixed; open (xfails): a short grace moves queued devices, and the goodput of slow servers dips | test_busy_gateway.py; xfail test_gateway_scenarios.py::test_queued_devices_keep_their_gateways_long_before_the_close[30] | [k600-overload-collapse](k600-overload-collapse.md), [k600-unbounded-retries](k600-unbounded-retries.md) |
| K611 | fixed before any release: servers proved a reserve whose shares were lost | test_fallback_requests.py | [fallbacks-without-a-reserve](../decisions/fallbacks-without-a-reserve.md#a-proof-for-each-join) |
| K612 | fixed, in the monitor: the stay after a resumption omitted the device's backoff | test_excuses.py::test_dropped_depositor_must_be_counted_after_one_stay_with_a_live_quorum | [k534-entries-without-shares](k534-entries-without-shares.md) |
| K620 | fixed | test_overload_onset.py | [k620-late-deposit-requests](k620-late-deposit-requests.md) |
| K690 | open (xfail), no attempt: the event loop encodes each segment, so the largest set stalls a bare quorum's signers | xfail tests/node/test_evidence_segments.py::test_bare_quorum_encodes_a_segment_only_in_jobs | [erasure-coding](../decisions/erasure-coding.md#limits) |
| K691 | a limit of the scan's cursor: `/readyz` does not wait for the check of earlier evidence | tests/node/test_scan_cursor.py::test_rows_below_the_cursors_are_repaired_after_the_readiness | [large-roll](../decisions/large-roll.md#up-to-readyz) |
| K601 | fixed, in the monitor: it missed a dropped branch that a snapshot covered | test_excuses.py::test_snapshot_of_a_dropped_branch_does_not_extend_the_monitored_ledger | [k601-snapshot-publishes-nothing](k601-snapshot-publishes-nothing.md) |
| K610 | fixed | tests/simulation/test_fallback_requests.py | [stale-signer](k610-stale-signer.md) |
| K700 | fixed | test_confused_identifiers.py; tests/server/test_peer_faults.py | [k700-hello-with-a-set-id](k700-hello-with-a-set-id.md) |
| K701, K791 | fixed | test_before_opening.py | [k701-ballots-before-the-opening](k701-ballots-before-the-opening.md) |
| K702 | fixed | tests/ledger/test_entry_encoding.py; web/tests/unit/entries.test.ts | [k702-several-encodings](k702-several-encodings.md) |
| K703 | fixed | tests/ledger/test_paged_set.py, tests/simulation/test_paged_set.py, tests/audit/test_paged_sets.py, tests/trustee/test_paged_sets.py | [k703-fallbacks-beyond-one-set](k703-fallbacks-beyond-one-set.md) |
| K704 | fixed, with L16: a set took the reserve during voting | test_deposit_rules.py, test_deposit_servers.py | [k704-unlocked-reserve](k704-unlocked-reserve.md) |
| K705 | fixed | tests/simulation/test_order_of_casts.py | [older-cast-replaces-deposit](k705-older-cast-replaces-deposit.md) |
| K706 | fixed | tests/simulation/test_deposit_ownership.py | [grace-ends-with-held-deposits](k706-grace-ends-with-held-deposits.md) |
| K707 | fixed | tests/simulation/test_deposit_ownership.py | [outage-discards-deposits](k707-outage-discards-deposits.md) |
| K708, L4 | fixed | tests/simulation/test_lost_deposits.py | [unfound-shares-after-a-cold-start](k708-unfound-shares-after-a-cold-start.md) |
| K709 | fixed | tests/protocol/test_depositor.py, tests/simulation/test_lost_deposits.py | [new-cast-erases-deposit](k709-new-cast-erases-deposit.md) |
| K710 | fixed | tests/simulation/test_lost_deposits.py | [denials-during-an-upload](k710-denials-during-an-upload.md) |
| K711 | fixed: idle servers ranked all combinations of 15 trustees | test_trustee_choice.py, test_open_set_limit.py | [k711-trustee-combinations](k711-trustee-combinations.md) |
| K712 | fixed for honest servers: fifty sets opened at once | test_open_set_limit.py | [k712-open-set-burst](k712-open-set-burst.md) |
| K713 | fixed: `simulate` passed with uncounted deposits | test_uncounted.py | [k713-simulator-excuses-deposits](k713-simulator-excuses-deposits.md) |
| K714 | traced to K707 | those of K707 | [k714-ignored-deposits-timed-out](k714-ignored-deposits-timed-out.md) |
| K715 | fixed | tests/trustee/test_lying_servers.py | [k715-restored-set-with-eight-fresh-ballots](k715-restored-set-with-eight-fresh-ballots.md) |
| K716 | fixed | tests/simulation/test_forked_recoveries.py, tests/end_to_end/test_rollback_guide.py | [k716-rollback-to-mirror](k716-rollback-to-mirror.md) |
| K717 | fixed | tests/simulation/test_forked_recoveries.py | [k717-opening-overrides-mirrors](k717-opening-overrides-mirrors.md) |
| K718 | fixed | tests/simulation/test_forked_recoveries.py | [k718-mirror-behind-recovery](k718-mirror-behind-recovery.md) |
| K719 | fixed | tests/simulation/test_forked_recoveries.py | [k719-recovery-ignores-trustees](k719-recovery-ignores-trustees.md) |
| K720 | fixed | tests/audit/test_export.py, tests/audit/test_unchecked_parts.py | [k720-silent-rollback](k720-silent-rollback.md) |
| K721 | fixed | tests/audit/test_stopped_servers.py | [k721-export-selects-dropped-branch](k721-export-selects-dropped-branch.md) |
| K722 | fixed | tests/audit/test_unchecked_parts.py | [k722-unchecked-cancelled-record](k722-unchecked-cancelled-record.md) |
| K723 | fixed | tests/compatibility/test_served_releases.py | [k723-trustee-erases-keys-in-use](k723-trustee-erases-keys-in-use.md) |
| K724, K761 | fixed | tests/client/test_slow_downloads.py | [k724-hedged-downloads](k724-hedged-downloads.md) |
| K725 to K727 | fixed | tests/server/test_damaged_files.py | [k725-damaged-data-directories](k725-damaged-data-directories.md) |
| K728, K780 | fixed | test_share_erasure.py; tests/server/test_damaged_files.py | [k728-erasure-at-the-result](k728-erasure-at-the-result.md) |
| K729 | fixed for a soft limit | tests/client/test_slow_downloads.py | [k729-trustee-open-files](k729-trustee-open-files.md) |
| K730, K774 | fixed | tests/server/test_busy_time.py, test_browser_certificate.py | [k730-platform-contracts](k730-platform-contracts.md) |
| K731 | fixed | tests/admin/test_postal_commands.py, test_one_code_per_member.py | [k731-rows-above-the-header](k731-rows-above-the-header.md) |
| K732 | fixed | tests/admin/test_postal_commands.py | [k732-repeated-mark](k732-repeated-mark.md) |
| K733 | fixed | tests/admin/test_postal_commands.py | [k733-false-confirmation-of-totals](k733-false-confirmation-of-totals.md) |
| K734 | fixed | tests/admin/test_mail.py | [k734-reissue-on-a-stale-copy](k734-reissue-on-a-stale-copy.md) |
| K735 | fixed | tests/admin/test_postal_commands.py | [k735-deleted-deposit-blocks-a-mark](k735-deleted-deposit-blocks-a-mark.md) |
| K736 | fixed | tests/admin/test_mail.py | [k736-mailing-omits-a-member](k736-mailing-omits-a-member.md) |
| K737 | fixed; limit: an export of all members in another directory is another copy | tests/admin/test_postal_commands.py | [k737-export-as-codes-file](k737-export-as-codes-file.md) |
| K738 | fixed | tests/admin/test_postal_commands.py | [k738-decimal-ids-in-a-postal-list](k738-decimal-ids-in-a-postal-list.md) |
| K739 | fixed | tests/admin/test_mail_content.py | [k739-smtp-reply-that-is-not-utf-8](k739-smtp-reply-that-is-not-utf-8.md) |
| K740 | fixed | tests/admin/test_mail.py | [k740-letters-keep-a-replaced-link](k740-letters-keep-a-replaced-link.md) |
| K741 | fixed | tests/admin/test_mail_content.py | [k741-folded-headers](k741-folded-headers.md) |
| K742 | fixed | tests/admin/test_mail_content.py | [k742-wrong-language-or-placeholder](k742-wrong-language-or-placeholder.md) |
| K743 | fixed | tests/admin/test_mail_content.py | [k743-session-limit-and-sender-domain](k743-session-limit-and-sender-domain.md) |
| K744 | fixed | tests/election/test_result.py | [k744-tie-with-none-of-the-above](k744-tie-with-none-of-the-above.md) |
| K745 | fixed | tests/admin/test_election_file.py | [k745-fewer-candidates-than-seats](k745-fewer-candidates-than-seats.md) |
| K746 | fixed | web/tests/browser/status-page.test.ts, result-facts.test.ts | [k746-turnout-with-paper](k746-turnout-with-paper.md) |
| K747 | fixed | web/tests/browser/result-facts.test.ts | [k747-uncounted-deposits](k747-uncounted-deposits.md) |
| K748 | fixed | web/tests/browser/open-screens.test.ts; web/tests/unit/final-lookup.test.ts; tests/audit/test_publication.py | [k748-postal-voters-page](k748-postal-voters-page.md) |
| K749 | fixed on the voter page | web/tests/browser/open-screens.test.ts; web/tests/unit/screen-state.test.ts | [k749-cancellation-on-open-screens](k749-cancellation-on-open-screens.md) |
| K750 | fixed, with the status page's part of K749 | web/tests/browser/status-page.test.ts | [k750-whom-the-close-awaits](k750-whom-the-close-awaits.md) |
| K751 | fixed on the voter page | web/tests/unit/voter-runner.test.ts; web/tests/browser/recovery.test.ts | [k751-late-receipt](k751-late-receipt.md) |
| K751, K753 (commands) | fixed | tests/protocol/test_device.py, tests/client/test_receipt_command.py, test_commands.py | [k753-voting-command](k753-voting-command.md) |
| K752 | fixed | web/tests/browser/open-screens.test.ts | [k752-frozen-tab](k752-frozen-tab.md) |
| K753 | fixed on the voter page | web/tests/browser/deposits.test.ts; web/tests/unit/screen-state.test.ts | [k753-vote-again-on-the-page](k753-vote-again-on-the-page.md) |
| K754 | fixed | web/tests/browser/open-screens.test.ts; web/tests/unit/screen-state.test.ts | [k754-ballot-in-an-outage](k754-ballot-in-an-outage.md) |
| K755 | fixed | web/tests/browser/open-screens.test.ts | [k755-language-link](k755-language-link.md) |
| K756 | fixed | tests/client/test_commands.py::test_vote_begins_before_the_review_of_given_answers | [k756-review-in-the-grace](k756-review-in-the-grace.md) |
| K757 | fixed; limit: a disk that refuses a truncation or finishes no write | tests/protocol/test_depositor.py, tests/client/test_slow_storage.py, test_receipt_command.py, web/tests/unit/deposit.test.ts, voter.test.ts | [k757-choice-on-disk](k757-choice-on-disk.md) |
| K758 | fixed | tests/client/test_slow_storage.py | [k758-full-or-slow-disk](k758-full-or-slow-disk.md) |
| K759 | fixed; a dissolved cluster's sum remains (xfail) | tests/protocol/test_one_sum.py | [k759-two-sums-of-one-cluster](k759-two-sums-of-one-cluster.md) |
| K760 | fixed | tests/simulation/test_deposit_ownership.py | [request-after-a-short-grace](k760-request-after-a-short-grace.md) |
| K762 | fixed | test_leader_load.py::test_device_that_reaches_only_one_server_gets_a_proof | [k762-leader-refers-every-open](k762-leader-refers-every-open.md) |
| K770 | fixed | tests/audit/test_export.py | [k770-checkpoint-never-saved](k770-checkpoint-never-saved.md) |
| K771 | fixed | tests/admin/test_incomplete_ledger.py | [k771-postal-count-ignores-a-rollback](k771-postal-count-ignores-a-rollback.md) |
| K772 | fixed | tests/audit/test_stopped_servers.py | [k772-data-export-hides-rollback](k772-data-export-hides-rollback.md) |
| K773 | fixed | tests/client/test_slow_downloads.py | [k773-slow-name-resolution](k773-slow-name-resolution.md) |
| K781 | fixed | tests/admin/test_incomplete_ledger.py | [k781-reminder-list-during-a-reissue](k781-reminder-list-during-a-reissue.md) |
| K790 | fixed; open after a recovery (xfail) | tests/admin/test_incomplete_ledger.py | [k790-replay-of-a-refused-amendment](k790-replay-of-a-refused-amendment.md) |
| K796 | fixed | tests/node/test_evidence_segments.py | [k796-copied-fragments](k796-copied-fragments.md) |
| K800 | fixed before its release | tests/ledger/test_paged_set.py | [k800-two-pages-with-one-id](k800-two-pages-with-one-id.md) |
| K810 | fixed | tests/simulation/test_forked_recoveries.py, tests/audit/test_stopped_servers.py | [k810-later-branch-counts-as-retired](k810-later-branch-counts-as-retired.md) |
| K811 | fixed | tests/simulation/test_forked_recoveries.py | [k811-named-root-overrides-close](k811-named-root-overrides-close.md) |
| K812, K923 | fixed; open for a file of 0.6.0 (xfail) | tests/audit/test_stopped_servers.py | [k812-complete-record-exits-with-3](k812-complete-record-exits-with-3.md) |
| K813 | fixed | tests/simulation/test_forked_recoveries.py | [k813-choice-repeats-without-discard](k813-choice-repeats-without-discard.md) |
| K820 | fixed | tests/simulation/test_order_of_casts.py | [repeated-vote-omits-the-caveat](k820-repeated-vote-omits-the-caveat.md) |
| K821 | fixed | web/tests/unit/choice-age.test.ts | [sleep-before-the-cast-starts](k821-sleep-before-the-cast-starts.md) |
| K822 | fixed | tests/simulation/test_recovery_after_result.py | [not-ready-after-a-late-recovery](k822-not-ready-after-a-late-recovery.md) |
| K830 | fixed | tests/admin/test_postal_commands.py | [k830-id-with-a-delimiter-above-the-header](k830-id-with-a-delimiter-above-the-header.md) |
| K831 | fixed | tests/admin/test_postal_commands.py | [k831-missing-deposit-reported-as-a-vote](k831-missing-deposit-reported-as-a-vote.md) |
| K832 | fixed | tests/admin/test_postal_commands.py | [k832-reissue-before-a-lost-mark](k832-reissue-before-a-lost-mark.md) |
| K833 | fixed; limit: a line with only an ID can equal a title, which a note quotes | tests/admin/test_roll_commands.py | [k833-roll-member-above-the-header](k833-roll-member-above-the-header.md) |
| K834 | fixed | tests/admin/test_postal_commands.py | [k834-address-of-another-member](k834-address-of-another-member.md) |
| K835 | fixed | tests/election/test_result.py | [k835-required-votes-ignore-the-none-option](k835-required-votes-ignore-the-none-option.md) |
| K840 to K842 | fixed | web/tests/browser/open-screens.test.ts | [k840-untrue-texts-on-the-voter-page](k840-untrue-texts-on-the-voter-page.md) |
| K850, K851 | open (xfails) | See its page | [k850-shifted-seeds](k850-shifted-seeds.md) |
| K860 | open (xfail; three attempts) | xfail tests/end_to_end/test_benchmarks.py::test_goodput_returns_after_a_lost_quorum_during_an_overload | [k860-lost-quorum-in-an-overload](k860-lost-quorum-in-an-overload.md) |
| K861 | fixed | tests/server/test_descriptor_limit.py | [k861-open-pages-take-all-descriptors](k861-open-pages-take-all-descriptors.md) |
| K870 | fixed before any release, except for a device that has had no Welcome | See its page | [k870-slow-clock-and-retry-budget](k870-slow-clock-and-retry-budget.md) |
| K880 | partly fixed (xfail) | test_sets_in_overload.py | [k880-no-set-in-an-overload](k880-no-set-in-an-overload.md) |
| K881 | fixed before any release | See its page | [k881-deposit-before-the-opening](k881-deposit-before-the-opening.md) |
| K882 | fixed | test_upload_after_outage.py | [k882-upload-backoff-after-an-outage](k882-upload-backoff-after-an-outage.md) |
| K890 | fixed | test_held_deposits.py | [k890-backlog-report-not-withdrawn](k890-backlog-report-not-withdrawn.md) |
| K900 | fixed before any release | tests/consensus/test_recent_commits.py | [k900-renewals-and-barriers](k900-renewals-and-barriers.md) |
| K901 | fixed before any release | test_opening_rush.py | [k901-one-device-delays-the-reserve](k901-one-device-delays-the-reserve.md) |
| K910 | open, no attempt | None | [k910-collapse-in-the-grace](k910-collapse-in-the-grace.md) |
| K911 | open, no attempt | None | [k911-slow-sets-after-the-grace](k911-slow-sets-after-the-grace.md) |
| K920 | open (xfail), no attempt | xfail test_forked_recoveries.py::test_cold_start_on_recovered_snapshots_is_reported_by_a_later_branch | [k920-cold-start-hides-a-later-branch](k920-cold-start-hides-a-later-branch.md) |
| K921 | fixed | See its page | [k921-branch-listed-without-its-last-ballots](k921-branch-listed-without-its-last-ballots.md) |
| K922 | fixed | See its page | [k922-addition-of-a-postal-voter](k922-addition-of-a-postal-voter.md) |
| K924, K925 | K925 is fixed; K924 is the cost of K810's fix (xfails) | test_forked_recoveries.py; tests/consensus/test_rollback.py | [k925-holder-without-a-consent](k925-holder-without-a-consent.md) |
| K930 | open (xfail), no attempt | xfail test_order_of_casts.py::test_malicious_coordinator_counts_no_older_cast | [k930-malicious-order-of-casts](k930-malicious-order-of-casts.md) |
| K940 to K949 | open (xfails): the originals of tests that the overload's fixes changed. K946 can lose ballots | See the review | [changed-tests-overload-0.7](../reviews/changed-tests-overload-0.7.md) |
| L10 | two of its three texts are fixed | See its page | [l10-two-wrong-statuses](l10-two-wrong-statuses.md) |
| L13 | fixed for a restart; open (xfail) for a gateway that stays down | test_held_deposits.py | [l13-held-deposits-in-memory](l13-held-deposits-in-memory.md) |
| L18 | fixed | web/tests/unit/deposit.test.ts | [l18-reload-after-the-deal](l18-reload-after-the-deal.md) |
| L25 | open (xfail) | xfail test_voided_reserve.py | [constant-reserve](../decisions/constant-reserve.md) |
