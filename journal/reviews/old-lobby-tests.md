# The tests of the deleted lobby

These are the changes to `tests/simulation` and `tests/node` since a3841be3, for a check by someone who did not make them. [That check](changed-tests-0.6.md) is done.
[The other directories](old-lobby-unit-tests.md) have their own list. `git diff a3841be3 452f7eb7 -- tests/simulation tests/node` shows each change.

## Changes to every scenario

| Change | Why | What to check |
| --- | --- | --- |
| `wait_until_open` lets 12 further voters fill the reserve | Otherwise the first 12 devices of a test deposit, and its fault meets no cluster. | Counts rose by `RESERVE_SIZE`. The random and sweep elections have no such voters. |
| Trustees start at the end of the grace | They would mirror the ledger, so no recovery would drop anything. | Half of the random seeds, and every `StandingElection`, run them from the start. |
| `wait_for_receipts` became `wait_for_receipts_or_deposits` or `assert_counted` where it failed | A remainder of under 12 deposits, and gets its receipts from a later set. | The timeout is the old one or shorter, but a deposit's proof now meets it. The result must then count that voter. |
| Some groups of 24 or 25 became 20, some with equal round trips | Those tests need receipts only as their starting point. | No fault changed. |
| The fixture's grace is 30 s, and 260 s in the five files with long faults after the close | The idle grace was most of a test's CPU time. | No fault may now fall after the result. |
| `finish_election` requires every timely, connected voter, without the eight earlier excuses | Exposure and a lack of clustermates no longer cost a vote. | `assert_counted` requires only its `devices`, and every depositor. |
| The fixtures `proved_ballot_count`, `fault_hold_s` and `hold_factor` are gone | Each ran a test under two variants of a deleted rule. | |
| `ServerAttack.FORGE_SUBTOTALS` forges the subtotal of a real cluster | Its invented opening now lacks attestations. | The planted bug `accept_f_attesters` is still caught. |
| The planted bug `expose_counted_voters` is gone, and `omit_freshness_rule` is caught at the exclusive deposit | The ledger has no exposure counts. | |

## Assertions that became weaker

These required that nobody is exposed. They now require that everyone is counted, since a cluster is aborted after 20 s instead of 150 s, and no roster is on disk:

- In `test_returning_members.py`: members who are offline for over 20 s, and partly sent rosters at a crash of all servers.
- In `test_standby.py`: a gateway that dies while it sends its own roster, and members whom an overload keeps from reconnecting.
- In `test_server_scenarios.py`: a coordinator that is paused while it sends the roster. The other 17 cases still expose nobody.
- In `test_recovered_clusters.py`: clusters that are open at a recovery.

A leader that takes over one voter's clusters is no longer deposed, and one that preempts openings may be suspended instead. Their voters are counted.

## A bug that a ported test found

`test_slow_clock_and_unread_clock_count_only_the_timely_voters[False]` counted 12 ballots that were cast 5 s after the grace. Too few clocks were known for
`grace_ended`, and the gateway ignored the deadline. Lobbies and coordinators checked their own clocks, but the holders of a deposit did not. They now do.

## Fault tests that keep their faults

Names omit `test_`. An arrow leads to a new name.

| File | Tests |
| --- | --- |
| `node/test_closing.py` | `close_waits_for_the_subtotal_of_an_open_cluster`; `stalled_cluster_delays_the_close_by_at_most_a_minute` → `stalled_cluster_delays_the_close_by_twenty_seconds`; `ledger_outage_does_not_age_an_open_cluster`; `cluster_is_aborted_only_on_request_and_at_the_minimum_age` → `cluster_is_aborted_at_the_minimum_age`; `next_leader_has_the_time_to_commit_a_withheld_subtotal`; `repeated_leader_changes_do_not_prevent_an_abort` |
| `node/test_evidence_after_recovery.py` | `subtotal_that_is_submitted_again_has_evidence_only_with_a_mirror`; `counted_subtotal_verifies_after_a_recovery_from_one_disk_if_a_copy_exists` |
| `node/test_evidence_placement.py` | `submitter_keeps_nothing_from_other_servers_or_of_an_oversized_entry` |
| `node/test_evidence_repair.py` | `scan_of_a_slow_disk_returns_to_the_event_loop` |
| `node/test_evidence_replication.py` | `retry_adds_one_verification_for_each_missing_attestation` |
| `node/test_evidence_store.py` | `sender_exhausts_only_its_own_limit_and_an_abort_frees_it`; `invalid_completion_is_not_attested`; `certificate_waits_until_the_draft_is_durable_on_a_second_server` |
| `simulation/test_cast_deadline.py` | `falsely_reported_voter_does_not_repeat_an_invalid_dealers_penalty` → `clustermates_of_an_invalid_dealer_are_counted_after_three_dissolves_at_most`; `casts_that_are_about_to_time_out_do_not_abort_a_cluster` |
| `simulation/test_close_scenarios.py` | `eight_dealers_of_invalid_shares_do_not_exhaust_the_grace`; `slow_members_join_the_replacement_of_a_dissolved_remainder` → `slow_members_and_the_members_of_a_dissolved_cluster_are_counted`; `survivors_of_a_stalled_cluster_join_the_last_one` → `survivors_of_a_stalled_cluster_are_counted_in_a_set`; `stalled_last_cluster_is_counted_only_if_its_members_return` → `stalled_last_cluster_loses_only_the_members_who_never_return`; `outage_across_close_refuses_only_late_voters`; `devices_in_their_longest_backoff_get_receipts_after_close` → `devices_in_their_longest_backoff_are_counted_after_close`; `last_lobby_waits_for_a_slow_device_whose_gateway_failed` → `slow_device_whose_gateway_fails_at_the_close_is_counted`; `long_outage_and_a_cold_start_across_close_refuse_no_voter`; `falsely_reported_voter_joins_the_last_cluster` → `voters_are_counted_despite_false_complaints`; `reported_dealers_dissolve_at_most_two_clusters_after_close` → `voters_are_counted_beside_fifteen_invalid_dealers_at_the_close` |
| `simulation/test_confirming.py` | `last_cluster_with_dropouts_and_invalid_shares_is_repeated_within_the_grace`; `three_malicious_voters_leave_nobody_exposed_or_uncounted` |
| `simulation/test_coordinator_rules.py` | `twenty_members_need_sixteen_confirmations`; `successor_without_the_roster_dissolves_at_once_if_no_set_was_confirmed`; `last_roster_waits_for_a_deal_that_is_two_seconds_late` → `member_whose_deal_is_two_seconds_late_is_counted`; `exposed_members_are_trimmed_from_a_set_that_dropouts_unbalanced` → `exposed_members_join_no_roster_and_are_counted`; `server_that_claims_every_member_cannot_disturb_the_cluster`; `voter_whose_invalid_ballot_a_gateway_passed_on_is_reported` → `clustermates_of_an_invalid_ballot_that_a_gateway_passed_on_are_counted`; `live_coordinator_that_withholds_its_round_is_replaced`; `leader_aborts_a_cluster_that_no_coordinator_ends` → `servers_abort_a_cluster_that_no_coordinator_ends` |
| `simulation/test_coordinator_timeouts.py` | `busy_cluster_without_a_quorum_of_deals_dissolves_early` → `cluster_without_a_quorum_of_deals_dissolves_early`; `roster_that_arrives_during_a_leader_election_is_not_lost`; `busy_cluster_without_a_quorum_of_confirmations_dissolves_early_if_it_safely_can` → `cluster_without_a_quorum_of_confirmations_dissolves_early_if_it_safely_can` |
| `simulation/test_dropped_voters.py` | `members_of_dropped_ballots_are_counted` |
| `simulation/test_end_of_traffic.py` | `root_waits_for_the_voters_of_a_gateway_with_a_slow_disk` → `voters_of_a_gateway_with_a_slow_disk_are_counted`; `group_that_fails_over_in_steady_traffic_is_not_split` → `group_that_fails_over_in_steady_traffic_is_counted`; `last_twenty_voters_of_slow_traffic_share_a_roster_with_spare_members` → `last_twenty_voters_of_slow_traffic_are_counted` |
| `simulation/test_false_absences.py`, now `test_last_roster.py` | `voters_with_two_false_absences_join_the_only_roster_early_in_the_election` |
| `simulation/test_forged_progress.py` | `gateway_of_all_members_cannot_split_their_cluster` → `members_are_counted_although_their_gateway_splits_their_cluster` |
| `simulation/test_gateway_scenarios.py` | `page_stays_open_for_twelve_minutes_on_one_connection_with_few_frames`; `open_pages_cast_after_the_loss_of_their_gateway`; `cast_waits_for_a_key_generation_with_a_crashed_and_a_slow_server`; `cast_waits_for_a_key_generation_that_misses_the_opening_time`; `five_times_capacity_in_uneven_regions_is_served_in_order_at_full_rate`; `waiting_voters_stay_in_the_lobby_while_they_change_their_gateway` → `waiting_voters_return_to_the_lobby_after_they_change_their_gateway`; `cast_that_is_about_to_time_out_gets_no_seat`; `held_cast_gets_no_answer_from_a_server_that_catches_up`; `congested_gateway_queues_voters_until_it_recovers`; `gateway_without_any_route_to_the_lobby_sends_its_voters_elsewhere`; `gateway_without_any_route_to_the_coordinator_sends_its_members_elsewhere`; `peer_cannot_speak_for_the_gateway` |
| `simulation/test_grace_scenarios.py` | `no_server_serves_the_election_key_across_close`; `slow_device_is_counted_when_its_gateway_with_a_wrong_clock_fails`; `half_of_all_devices_vanish_at_once_in_the_last_minute` |
| `simulation/test_handover.py` | `handover_of_a_full_lobby_fits_into_a_peer_frame` → `batch_of_tickets_fits_into_a_peer_frame` |
| `simulation/test_held_casts.py` | `restarted_gateway_sends_no_counted_voter_to_the_lobby`; `gateway_without_a_quorum_ends_no_new_cast_with_its_receipt`; `gateway_without_a_quorum_sends_a_seated_device_no_receipt`; `gateway_without_a_quorum_sends_no_receipt_between_the_grace_and_the_close`; `leader_that_resumes_without_its_quorum_makes_no_receipt_current`; `queued_cast_ends_when_its_code_is_reissued` |
| `simulation/test_invented_clusters.py` | `real_cluster_still_waits_for_its_absent_members` → `absent_members_of_a_real_cluster_are_counted`; `cluster_of_replayed_joins_is_aborted_within_a_minute`; `reports_of_invented_clusters_keep_nobody_out_of_the_last_roster` → `dissolves_of_invented_clusters_at_the_close_cost_no_vote`; `absences_of_invented_clusters_keep_nobody_out_of_a_roster`; `invalid_dealer_whose_rosters_are_evicted_strands_nobody` → `invalid_dealer_at_the_close_strands_nobody`; `voters_of_a_proved_roster_that_was_never_sent_are_counted` → `voters_of_an_attested_roster_that_was_never_sent_are_counted`; `voters_of_a_cluster_that_is_invented_in_the_grace_are_counted`; `voters_of_two_invented_clusters_need_four_companions_each` → `voters_of_two_invented_clusters_are_counted` |
| `simulation/test_lapsed_tickets.py` | `reserve_that_lost_its_network_is_not_split` → `voters_who_lost_their_network_are_counted`; `reserve_waits_for_a_member_whom_the_previous_cluster_left_out` → `member_whom_the_previous_cluster_left_out_is_counted`; `casts_that_grew_old_in_an_outage_join_the_last_cluster` → `casts_that_grew_old_in_an_outage_are_counted`; `voters_who_leave_in_turns_hold_the_reserve_for_a_bounded_time` → `voters_who_leave_in_turns_delay_nobody`; `one_voter_holds_the_reserve_for_a_bounded_time` → `voter_who_leaves_delays_nobody`; `no_cast_expires_in_the_hold_for_a_lapse` → `slow_traffic_is_counted_after_a_lapse`; `restart_or_earlier_outage_does_not_explain_an_overstated_wait` → `overstated_wait_after_a_restart_strands_nobody`; `repeated_short_outages_neither_hold_nor_split_the_reserve` → `repeated_short_outages_strand_nobody`; `voter_who_changes_its_gateway_at_the_lobby_timeout_is_told_the_reason` → `lone_voter_who_changes_its_gateway_late_is_told_of_the_deposit`; `cast_whose_first_ticket_was_late_does_not_expire_in_the_hold_for_a_lapse` → `cast_whose_first_ticket_was_late_is_counted`; `hold_after_an_outage_counts_five_voters_who_return_forty_seconds_later` → `five_voters_who_return_forty_seconds_after_an_outage_are_counted`; `old_casts_that_resume_before_the_close_are_seated_in_time` → `old_casts_that_resume_before_the_close_are_counted`; `old_casts_that_return_to_another_root_are_seated_in_time` → `old_casts_that_return_to_another_root_are_counted`; `wait_before_an_earlier_cluster_does_not_explain_an_overstated_wait` → `overstated_wait_after_an_earlier_cluster_strands_nobody`; `casts_are_seated_in_time_after_the_crash_of_their_root` → `casts_are_counted_after_the_crash_of_their_root` |
| `simulation/test_last_companions.py`, now `test_last_roster.py` | `reported_voter_is_a_companion_in_the_last_roster` → `exposed_voters_are_counted_although_few_others_follow` |
| `simulation/test_last_roster.py` | `last_roster_waits_for_a_member_who_is_briefly_offline` → `member_who_is_briefly_offline_is_counted`; `wait_for_a_dropout_leaves_the_oldest_cast_the_time_to_finish` → `slow_traffic_with_a_dropout_before_the_close_is_counted`; `last_roster_counts_the_members_who_bar_coordinators` → `last_roster_counts_the_members_with_two_failed_reservations`; `last_roster_counts_the_voters_who_missed_two_earlier_ones`; `voters_who_never_deal_dissolve_the_last_roster_only_once_more`; `voters_whose_devices_fail_are_counted_on_their_second_devices`; `absences_delay_no_cast_after_two_minutes` → `voter_who_missed_four_rosters_is_counted`; `wait_for_dropouts_leaves_a_short_grace_the_time_for_a_second_roster` → `clustermates_of_dropouts_are_counted_in_a_short_grace`; `wait_for_dropouts_leaves_the_oldest_casts_the_time_for_a_second_roster` → `old_casts_with_dropouts_as_clustermates_are_counted`; `reloading_voter_dissolves_the_last_roster_at_most_twice` → `reloading_voter_dissolves_no_roster`; `reports_in_an_earlier_grace_keep_no_voter_out_of_the_last_roster` → `failed_reservations_in_an_earlier_grace_cost_no_vote` |
| `simulation/test_leader_fault_sequence.py` | `every_connected_voter_gets_a_receipt` → `every_connected_voter_is_counted`; `reserve_keeps_companions_for_a_cluster_adopted_after_a_fault` → `cluster_that_is_adopted_after_a_fault_delays_nobody` |
| `simulation/test_leader_monitor.py` | `leader_that_takes_each_cluster_before_its_opening_is_deposed` → `leader_that_takes_each_cluster_before_its_opening_is_deposed_or_suspended`; `leader_that_never_ends_one_cluster_is_deposed_although_the_others_succeed` → `cluster_that_the_leader_never_ends_is_aborted`; `follower_that_has_its_own_openings_preempted_deposes_no_leader`; `one_honest_preemption_does_not_let_a_follower_depose_the_leader` |
| `simulation/test_liveness.py` | `voters_get_receipts_although_one_direction_of_a_link_is_cut` → `voters_are_counted_although_one_direction_of_a_link_is_cut`; `voters_get_receipts_although_followers_reach_only_the_leader`; `server_with_a_slow_disk_gets_no_role` |
| `simulation/test_load_scenarios.py` | `busy_gateway_forwards_no_frame_and_strands_no_remainder`; `surge_without_lobby_reserves_strands_no_voter` → `surge_strands_no_voter` |
| `simulation/test_lobby_evidence.py` | `silent_ticket_stays_out_of_an_ordinary_roster_but_joins_the_last` → `silent_ticket_stays_out_of_every_roster_and_its_voter_is_counted`; `last_roster_waits_for_evidence_if_it_depends_on_silent_devices` → `no_roster_depends_on_silent_devices`; `voters_of_an_outage_are_not_split_while_they_return` → `voters_of_an_outage_are_counted`; `voters_of_an_outage_wait_for_the_two_who_return_last` → `two_voters_who_return_last_after_an_outage_are_counted`; `voters_who_vote_again_after_the_timeout_start_a_new_wait` → `voters_who_vote_again_after_the_timeout_are_counted`; `new_root_takes_over_the_hold` → `voters_are_counted_across_a_move_of_the_root`; `last_reserve_leaves_room_for_rosters_in_overloaded_gateways` → `overloaded_gateways_fill_rosters_in_the_last_minute`; `companions_outlast_a_cluster_that_a_server_fault_stalled` → `voters_of_a_cluster_that_a_server_fault_stalled_are_counted`; `previous_root_hands_over_its_whole_reserve_in_heavy_traffic` → `previous_root_forwards_its_tickets_in_heavy_traffic`; `other_lobby_leaves_the_root_a_reserve_unless_traffic_is_heavy` → `voters_of_a_lobby_other_than_the_root_are_counted`; `exposed_voters_in_the_root_get_companions_from_a_regional_lobby` → `exposed_voters_are_counted_in_heavy_traffic` |
| `simulation/test_lobby_rules.py` | `burst_has_receipts_within_ten_seconds` → `burst_is_answered_within_five_seconds`; `repeated_bursts_have_receipts_within_ten_seconds` → `repeated_bursts_are_answered_within_five_seconds`; `two_hundred_voters_a_minute_have_receipts_within_one_roster_and_the_reserve` → `two_hundred_voters_a_minute_have_receipts_within_one_roster`; `slow_devices_of_all_regions_share_one_roster` → `slow_devices_in_heavy_traffic_deposit_and_delay_no_roster`; `end_of_steady_traffic_strands_nobody`; `mean_traffic_has_receipts_within_two_seconds_and_the_reserve` → `mean_traffic_has_receipts_within_two_seconds`; `end_of_heavy_traffic_strands_nobody`; `slow_lobbies_hand_their_voters_to_one_root`; `small_group_is_seated_after_the_shortest_hold` → `small_group_is_answered_within_three_seconds`; `overstated_waits_form_no_roster_of_fewer_than_ten`; `cast_that_had_to_reconnect_is_seated_before_its_timeout` → `cast_that_had_to_reconnect_is_counted`; `cast_from_an_outage_is_seated_from_the_last_reserve_before_its_timeout` → `cast_from_an_outage_before_the_close_is_counted`; `reload_does_not_restart_the_wait_of_a_single_voter` → `voter_who_kept_reloading_is_counted`; `reloading_voter_does_not_hold_the_reserve` → `reloading_voter_delays_no_receipt`; `dissolve_does_not_restart_the_wait` → `old_casts_whose_cluster_dissolves_are_counted`; `voters_of_a_lost_roster_are_seated_with_the_reserve` → `voters_of_a_lost_roster_are_counted`; `last_minute_is_no_slower_than_the_others`; `reserve_waits_for_the_members_of_an_open_cluster` → `cluster_whose_members_never_release_is_aborted_after_twenty_seconds`; `reserve_keeps_companions_for_the_members_of_a_stalled_cluster` → `members_of_a_cluster_that_stalls_before_the_close_are_counted`; `group_that_arrives_at_the_end_of_the_grace_is_not_split`; `quiet_period_restarts_after_an_outage` → `voters_before_an_outage_in_the_grace_are_counted`; `oldest_voters_are_seated_before_a_cast_times_out` → `voters_of_slow_traffic_are_answered_within_three_seconds`; `ten_voters_are_seated_shortly_before_the_grace_ends` → `ten_voters_are_counted_shortly_before_the_grace_ends`; `stalled_cluster_does_not_hold_the_reserve_past_the_grace` → `stalled_cluster_does_not_delay_others_past_the_grace`; `forged_ticket_enters_no_roster` |
| `simulation/test_lobby_sweep.py` | `no_voter_is_stranded_when_traffic_stops`; `every_burst_has_receipts_within_eleven_seconds` → `every_burst_is_answered_within_five_seconds` |
| `simulation/test_lying_gateway.py` | `voters_keep_their_seats_after_an_invalid_roster_from_their_gateway`; `voters_whose_gateway_spoils_their_deals_are_counted`; `voter_leaves_a_gateway_that_withholds_its_ticket` → `voter_whose_gateway_withholds_its_ticket_is_counted` |
| `simulation/test_malicious_servers.py` | `claims_hold_under_random_attacks`; `every_message_and_entry_type_is_forged`; `split_after_the_result_stops_no_server_and_changes_no_result`; `voters_get_receipts_despite_a_malicious_follower` → `voters_are_counted_despite_a_malicious_follower`; `leader_that_spoils_clusters_is_deposed`; `successor_finishes_the_stalled_cluster_of_a_suspended_coordinator` |
| `simulation/test_many_questions.py` | `every_question_is_counted_exactly_despite_faults` |
| `simulation/test_missed_rosters.py` | `device_that_missed_five_rosters_is_counted_in_the_same_cast` → `device_that_misses_each_of_its_rosters_is_counted_in_the_same_cast` |
| `simulation/test_omission_watch.py` | `lobby_that_drops_tickets_loses_the_root_after_its_turn` → `voters_are_counted_although_the_leader_keeps_a_root_that_drops_tickets`; `voter_whose_gateways_the_leader_omits_is_counted`; `voter_whose_only_gateway_the_leader_omits_is_counted`; `voters_are_counted_although_the_leader_omits_the_root`; `last_voters_are_counted_although_the_first_root_of_the_grace_drops_tickets`; `last_root_of_the_grace_waits_for_every_ticket` → `voters_are_counted_although_only_the_last_root_of_the_grace_works`; `root_that_ignores_pings_does_not_get_the_voters_of_other_gateways` → `voters_are_counted_although_the_root_ignores_tickets_and_pings` |
| `simulation/test_open_attacks.py` | `result_does_not_reveal_the_ballots_of_one_unanimous_cluster`; `chosen_voter_is_counted_within_a_minute_in_steady_traffic` → `chosen_voter_is_counted_in_steady_traffic` |
| `simulation/test_original_workloads.py` | `second_devices_without_enough_companions_enter_no_sum_and_are_counted_later` → `second_devices_of_stalled_clusters_enter_no_peer_sum_and_are_counted` |
| `simulation/test_outcomes.py` | `gateway_cannot_refuse_a_reserved_voter_by_citing_the_end_of_the_grace`; `late_refusal_of_one_gateway_does_not_keep_a_voter_from_its_roster` → `late_refusal_of_one_gateway_does_not_cost_the_vote`; `wait_is_blamed_on_too_few_voters_only_long_after_an_outage` → `five_voters_are_counted_after_an_outage` |
| `simulation/test_recovered_clusters.py` | `open_cluster_is_counted_only_after_the_officer_resumes` → `members_of_an_open_cluster_are_counted_only_after_the_officer_resumes`; `released_cluster_is_aborted_so_that_the_officer_can_restore_amendments`; `attesters_refuse_a_coordinator_that_does_not_wait_for_the_officer` → `coordinator_that_does_not_wait_for_the_officer_counts_nothing` |
| `simulation/test_recovery_attacks.py` | `former_leader_cannot_use_up_the_lock_transfers_of_an_honest_server`; `former_leader_cannot_hide_a_lock_by_replacing_its_entries`; `former_leader_cannot_resume_a_dropped_log` |
| `simulation/test_replayed_joins.py` | `replayed_ticket_does_not_keep_the_voter_from_a_seat` → `replayed_ticket_does_not_cost_the_vote`; `replay_through_the_gateways_own_lobby_does_not_replace_its_ticket` → `replay_through_the_gateways_own_lobby_does_not_cost_the_vote`; `replayed_hello_does_not_keep_the_voter_from_a_seat` → `replayed_hello_does_not_cost_the_vote`; `invalid_rosters_for_a_known_join_do_not_follow_the_voter`; `lobby_cannot_keep_adding_an_old_join_to_its_rosters`; `waiting_voter_is_seated_with_its_current_presence_proof` → `waiting_voter_is_counted_after_invented_clusters`; `dissolve_restarts_only_the_penalty_of_the_reported_dealer` → `voter_is_counted_after_invented_clusters_and_an_invalid_dealer`; `lobby_avoids_a_coordinator_that_cannot_reserve_a_member` → `voter_is_counted_in_the_region_of_the_coordinator_that_failed_it`; `lobby_avoids_the_coordinator_that_drops_its_rosters` → `voters_of_a_coordinator_that_drops_its_rosters_are_counted` |
| `simulation/test_returning_members.py` | `members_who_missed_the_roster_get_it_when_they_return` → `members_who_missed_the_roster_are_counted`; `stalled_cluster_waits_for_its_members_while_no_companion_waits` → `members_of_a_stalled_last_cluster_are_counted`; `stalled_cluster_waits_for_its_members_while_the_companions_are_too_few` → `members_of_a_stalled_cluster_and_later_voters_are_counted`; `stalled_cluster_waits_for_its_members_after_a_burst` → `members_of_a_stalled_cluster_are_counted_after_a_burst`; `stalled_cluster_is_aborted_early_if_its_companions_suffice` → `stalled_cluster_is_aborted_early_while_other_voters_arrive`; `cluster_whose_members_never_return_is_aborted`; `roster_that_reached_half_of_its_members_outlasts_the_crash_of_all_servers` → `members_of_a_partly_sent_roster_are_counted_after_the_crash_of_all_servers`; `partly_sent_roster_is_on_two_disks` → `members_of_a_lost_roster_are_counted`; `adopted_cluster_waits_for_the_members_who_missed_its_roster` → `members_who_missed_the_roster_of_an_adopted_cluster_are_counted`; `outage_that_ends_while_the_members_dissolve_does_not_split_them`; `companions_in_the_last_two_seconds_of_the_grace_join_the_survivors` → `survivors_and_voters_of_the_last_two_seconds_of_the_grace_are_counted`; `members_who_return_in_the_last_two_seconds_of_the_grace_finish_their_cluster` → `members_who_return_in_the_last_two_seconds_of_the_grace_are_counted`; `companions_in_the_last_seconds_of_the_grace_end_the_wait_for_members` → `survivors_and_voters_of_the_last_seconds_of_the_grace_are_counted`; `suspensions_after_a_stalled_cluster_stop_no_later_voter`; `survivors_join_companions_who_arrive_long_before_the_close` → `survivors_and_voters_long_before_the_close_are_counted`; `stalled_cluster_is_aborted_before_the_casts_of_its_survivors_expire` → `old_casts_of_a_stalled_cluster_are_counted`; `stalled_cluster_of_held_casts_waits_for_its_members` → `old_casts_and_returning_members_of_a_stalled_cluster_are_counted`; `successor_aborts_a_cluster_before_the_casts_of_its_survivors_expire` → `old_casts_of_a_stalled_cluster_are_counted_long_before_the_close`; `members_who_return_after_a_minute_of_the_grace_are_counted`; `members_who_return_after_an_abort_with_enough_companions_are_counted` → `members_who_return_after_an_abort_are_counted`; `restarted_root_keeps_the_companions_of_a_stalled_cluster` → `survivors_are_counted_after_a_restart_of_all_servers` |
| `simulation/test_scripted_attacks.py` | `close_after_another_prefix_decrypts_no_second_total`; `subtotal_of_a_dropped_branch_counts_no_replaced_code`; `certificate_without_a_quorum_binds_no_server_to_a_closing_root`; `two_recoveries_by_one_leader_yield_one_total`; `leader_of_a_recovery_drops_no_receipt_that_a_reachable_server_holds`; `dropped_commit_of_a_higher_term_halts_no_recovered_server`; `counted_voter_is_told_not_saved_only_if_a_device_accepts_refusals_after_its_deal` |
| `simulation/test_second_devices.py` | `second_devices_are_counted_once_after_their_first_clusters_stalled`; `second_devices_of_exposed_voters_get_unexposed_companions` → `second_devices_of_exposed_voters_enter_no_peer_sum`; `new_device_after_two_sums_gets_twenty_companions` → `new_devices_of_one_voter_enter_one_peer_sum`; `new_devices_get_companions_after_aborts_beyond_the_coordinators_budget` → `new_devices_enter_no_peer_sum_after_many_aborts_of_one_coordinator`; `member_who_never_dealt_is_not_exposed_by_a_stalled_release` → `member_who_never_dealt_is_counted_after_a_stalled_release`; `second_devices_get_companions_after_a_recovery_dropped_their_sum` → `second_devices_enter_no_peer_sum_after_a_recovery_dropped_their_first`; `voters_with_a_device_on_each_side_of_a_split_are_in_one_sum`; `second_device_shows_the_receipt_whenever_its_voter_casts_during_the_look_up` |
| `simulation/test_second_rosters.py` | `one_server_gets_at_most_one_decline_from_a_device` |
| `simulation/test_server_scenarios.py` | `thirty_voters_get_receipts_unexposed_when_their_coordinator_fails` → `thirty_voters_are_counted_unexposed_when_their_coordinator_fails`; `devices_that_fail_over_are_back_within_nine_seconds_and_share_a_roster` → `devices_that_fail_over_are_answered_within_ten_seconds`; `stalled_cluster_is_aborted_early_while_other_voters_arrive`; `receipts_resume_within_thirty_seconds_of_a_cold_start` → `voters_are_answered_within_thirty_seconds_of_a_cold_start`; `voters_are_told_to_vote_again_during_six_minutes_without_a_majority`; `voters_fail_over_when_the_region_of_the_leader_is_partitioned`; `minority_of_wrong_clocks_refuses_no_voter`; `wiped_holders_recover_the_evidence_and_their_key_shares` |
| `simulation/test_short_grace.py` | `member_whose_seated_device_leaves_is_counted_on_the_waiting_one`; `invalid_dealer_and_a_dropout_in_a_late_roster_strand_nobody`; `second_device_does_not_cost_a_member_with_slow_storage_the_vote`; `voters_who_reach_a_cut_off_gateway_late_in_the_grace_are_counted` |
| `simulation/test_skipped_proofs.py`, now `test_unreserved_sums.py` | `second_devices_enter_no_overlapping_sum`; `no_sum_is_released_that_an_abort_would_not_record`; `successor_dissolves_a_set_that_no_holder_permits`; `coordinator_cannot_ignore_the_ledgers_exposure_counts` → `coordinator_cannot_ignore_the_ledgers_exposures` |
| `simulation/test_slow_device_storage.py` | `device_with_slow_storage_is_counted_in_its_first_cluster` → `device_with_slow_storage_is_counted`; `exposed_member_with_slow_storage_is_told_to_keep_the_device` → `exposed_member_with_slow_storage_is_counted`; `device_whose_write_takes_twelve_seconds_is_counted` |
| `simulation/test_slow_traffic_scenarios.py` | `small_group_keeps_its_wait_and_its_members_across_an_outage` → `small_group_is_counted_across_an_outage`; `voters_who_failed_over_are_not_held_for_close_past_their_timeout` → `voters_who_failed_over_in_slow_traffic_are_counted`; `hold_for_close_respects_the_timeout_of_the_three_oldest_voters` → `three_voters_from_before_an_outage_are_counted`; `voters_who_cast_together_in_an_outage_are_not_held_for_close` → `voters_who_cast_together_in_an_outage_are_answered_after_it`; `outage_in_the_grace_costs_no_cast_of_the_minutes_before_the_close`; `voter_who_returns_during_the_cluster_that_it_missed_shows_no_slow_traffic` → `voter_who_returns_during_the_cluster_that_it_missed_is_counted` |
| `simulation/test_standby.py` | `gateway_that_dies_while_it_sends_its_own_roster_exposes_nobody` → `members_are_counted_although_their_gateway_dies_while_it_sends_its_own_roster`; `resumed_cluster_does_not_wait_for_a_slow_member_that_is_absent`; `members_whom_an_overload_keeps_from_reconnecting_are_not_exposed` → `members_whom_an_overload_keeps_from_reconnecting_are_counted` |
| `simulation/test_strict_forms.py` | `voters_of_a_gateway_that_withholds_their_tickets_are_counted`; `voters_who_never_dealt_are_told_not_saved_after_an_outage` → `voters_who_never_dealt_are_told_of_their_deposits_after_an_outage`; `leader_that_spoils_clusters_makes_nobody_vote_again`; `voters_of_an_outage_have_receipts_30_s_after_the_last_return` → `voters_of_an_outage_are_answered_3_s_after_the_last_return`; `devices_that_fail_over_do_not_delay_receipts_beyond_ten_seconds` → `devices_that_fail_over_delay_no_answer_beyond_ten_seconds`; `hello_of_a_voter_with_an_absence_must_be_signed_for_its_gateway`; `three_of_five_servers_issue_receipts` |
| `simulation/test_surplus_reservations.py` | `gateways_get_a_coordinator_suspended_for_a_surplus_reservation` → `opening_with_a_surplus_voter_reserves_nobody` |
| `simulation/test_takeovers.py` | `voter_is_counted_although_the_leader_dissolves_each_of_its_clusters`; `server_restores_a_snapshot_with_the_abort_request_of_an_ended_cluster` → `server_restores_a_snapshot_with_an_aborted_cluster` |
| `simulation/test_ticket_claims.py` | `roster_that_overlaps_another_by_half_exposes_nobody`; `roster_with_half_of_its_members_on_a_failed_gateway_is_seated_again`; `cancelled_roster_returns_to_the_lobby_with_the_tickets_that_failed_over` → `cancelled_roster_returns_to_the_lobby_without_its_refused_tickets`; `gateways_that_never_answer_a_claim_cannot_keep_cancelling_rosters` → `voters_are_counted_although_no_gateway_answers_a_claim`; `unanswered_claims_of_one_lobby_do_not_block_those_of_another`; `tickets_are_claimed_only_if_they_may_be_stale` |
| `simulation/test_unavoidable_losses.py`, now `test_voters_without_a_cluster.py` | `survivors_of_a_cluster_that_lost_nine_of_twenty_are_counted`; `five_voters_after_a_pause_in_the_traffic_are_counted`; `member_who_is_offline_for_a_minute_in_the_last_cluster_is_counted`; `member_who_is_offline_for_five_seconds_early_in_the_election_is_counted`; `casts_that_expire_one_after_another_at_the_end_of_an_outage_are_counted`; `members_who_bar_every_coordinator_are_counted_in_a_short_grace` → `members_with_two_failed_reservations_are_counted_in_a_short_grace`; `wait_that_is_overstated_after_a_long_outage_strands_nobody`; `voters_after_a_reserve_that_has_left_are_counted` → `voters_after_a_group_that_has_left_are_counted`; `members_of_a_roster_that_another_has_overtaken_are_counted`; `voters_of_an_invented_cluster_are_counted`; `last_voters_are_counted_although_one_root_forms_no_roster` |
| `simulation/test_unscored_sabotage.py` | `server_that_keeps_dropping_tickets_or_rosters_is_suspended` → `voters_are_counted_although_a_server_keeps_dropping_tickets_or_rosters` |
| `simulation/test_voter_scenarios.py` | `every_voter_of_a_burst_gets_a_receipt` → `every_voter_of_a_burst_is_counted`; `nine_voters_are_told_to_vote_again_and_nothing_is_stored` → `nine_voters_are_told_to_vote_again_and_no_sum_is_stored`; `vanishing_devices_cost_their_clustermates_no_second_attempt`; `device_resumes_from_its_stored_state_after_any_frame`; `voter_on_a_hundred_devices_is_counted_once`; `malicious_devices_neither_block_nor_expose_honest_voters`; `six_voters_a_minute_get_receipts` → `six_voters_a_minute_are_counted`; `six_voters_a_minute_leave_no_remainder_at_close` |

## Deleted tests

| File | Reason | Tests |
| --- | --- | --- |
| `node/test_seating.py` | Internals of the deleted reserve, holds and balance | `rosters_leave_the_reserve_behind`; `equal_devices_are_seated_in_order_of_arrival`; `group_is_split_evenly`; `slow_device_overtakes_by_at_most_one_second`; `voter_who_returns_after_a_long_wait_is_not_put_in_the_reserve`; `exposed_voters_are_seated_first_and_with_two_spares`; `roster_has_no_surplus_companions_while_exposed_voters_are_left_over`; `no_roster_uses_up_the_companions_of_a_voter_in_a_third_sum`; `last_rosters_seat_every_exposed_voter_that_can_be_balanced`; `last_rosters_share_the_surplus_of_companions`; `reported_voters_are_limited_in_each_roster`; `every_roster_can_finish_without_its_unreliable_members`; `unbalanced_set_loses_its_most_exposed_members`; `slow_voters_wait_until_they_fill_a_roster_or_are_due`; `added_exposed_voters_displace_no_member_of_a_last_roster` |
| `node/test_seating_rule.py` | Internals of the deleted reserve, holds and balance | `last_reserve_includes_the_companions`; `new_ticket_raises_the_hold`; `fault_raises_the_hold_and_nothing_lowers_it`; `short_grace_caps_the_hold`; `hold_ends_in_the_grace_after_a_clock_step`; `everyone_is_seated_after_the_hold`; `old_cast_seats_the_older_half_or_everyone` |
| `simulation/test_dropped_voters.py` | The deleted refusal `too_few_voters`; the previous test keeps the fault | `members_of_dropped_ballots_are_told_that_they_need_first_time_voters` |
| `simulation/test_excuses.py` | The deleted excuses of the harness. `uncounted_voters.py` accepts none of them; the faults are in test_voters_without_a_cluster.py, test_strict_forms.py and test_voter_scenarios.py | `nine_voters_are_too_few`; `ten_unseated_voters_have_no_excuse`; `voter_who_waited_while_the_last_cluster_formed_has_no_excuse`; `exposure_without_a_deal_is_no_excuse`; `survivors_of_a_stalled_cluster_are_excused_without_companions`; `recovery_excuses_only_the_receipts_from_before_it`; `malicious_server_excuses_only_its_own_voters`; `unseated_voters_are_excused_only_if_malicious_roles_used_up_the_grace`; `record_shows_no_outage_while_malicious_servers_complete_the_quorum`; `room_that_a_seated_member_leaves_is_no_room_for_a_waiting_voter` |
| `simulation/test_invented_clusters.py` | Internals of the deleted reports | `invented_aborts_do_not_cancel_a_real_report` |
| `simulation/test_lobby_evidence.py` | Internals of the deleted companions, absence counts and seats | `lobby_that_is_not_yet_the_root_keeps_the_companions`; `last_reserve_has_room_for_the_voters_who_missed_two_rosters`; `seat_does_not_return_with_its_failed_coordinator` |
| `simulation/test_lobby_rules.py` | Internals of the deleted hold and reserve | `one_stated_wait_does_not_use_up_the_reserve`; `reserve_waits_for_the_close_and_the_quiet_period` |
| `simulation/test_lobby_rules.py` | Internals of the deleted reports | `false_reports_of_every_voter_only_delay_them`; `reported_voter_joins_the_reserve_only_if_a_retry_fits` |
| `simulation/test_missed_rosters.py` | The deleted refusal `too_few_voters`; the next test keeps the fault | `refusal_after_missed_rosters_names_that_cause` |
| `simulation/test_missed_rosters.py` | The deleted refusal `too_few_voters` | `page_names_dropped_connections_before_and_after_the_close` |
| `simulation/test_outcomes.py` | Internals of the deleted refusal `too_few_voters` | `timeout_is_no_refusal_without_a_read_barrier` |
| `simulation/test_replayed_joins.py` | Internals of the deleted presence proofs, ranks, bars and penalties | `presence_proof_holds_for_one_gateway_and_one_reservation`; `gateway_sends_no_ticket_without_a_valid_presence_proof`; `lobby_ignores_a_replay_after_two_failed_reservations`; `accomplices_cannot_steer_each_roster_to_a_malicious_coordinator`; `refreshed_tickets_of_two_gateways_are_selected_at_random`; `silent_ticket_loses_its_rank`; `penalty_expires_only_in_the_root` |
| `simulation/test_roster_store.py` | Internals of the deleted roster store; test_returning_members.py keeps the crash of all servers | `rosters_of_a_surge_outlast_the_crash_of_all_servers` |
| `simulation/test_second_devices.py` | Internals of the deleted budgets | `no_sum_is_released_beyond_the_budget_until_its_roster_is_committed` |
| `simulation/test_second_devices.py` | Replaced by the planted bug `omit_freshness_rule`: the ledger now also excludes the voter | `monitor_requires_a_device_to_state_its_own_sums` |
| `simulation/test_slow_device_storage.py` | The deleted refusal `too_few_voters` and its warning; the last test keeps the fault | `write_above_the_longest_deal_timeout_is_reported`; `refusal_names_the_storage_if_it_has_cost_a_seat` |
| `simulation/test_standby.py` | Internals of the standby's deleted submission of openings, which now need attestations | `standby_submits_only_a_few_new_and_signed_openings_of_their_sender` |
| `simulation/test_surplus_reservations.py` | Internals of the deleted exposure proofs | `cluster_cannot_end_before_the_proof_of_its_surplus` |
| `simulation/test_takeovers.py` | Internals of the deleted log of takeovers; the first test keeps the attack | `only_repeated_takeovers_from_several_coordinators_depose_the_leader`; `preempted_openings_count_on_servers_that_fetched_their_verdicts` |
| `simulation/test_unavoidable_losses.py` | Internals of the deleted reports | `voter_with_two_false_reports_is_counted_in_the_last_cluster` |

## Known issues about uncounted voters

| Issue | Now |
| --- | --- |
| K1, K2, K3, K88, K95, K30, K22, K23 | Pass, in `test_voters_without_a_cluster.py`, `test_returning_members.py`, `test_invented_clusters.py` and `test_lying_gateway.py` |
| K4, K137 | Pass, in `test_returning_members.py` |
| K18 | Its attack fails, in `test_open_attacks.py`. No rule sets a minimum tally, so the limit stays for members who leave without a proof. |
| K27, K43, K49 | Pass, in `test_invented_clusters.py`, `test_lying_gateway.py` and `test_strict_forms.py`. A gateway that also withholds the deposit still delays its voters until they move. |
| K28, K32 | The voters are counted, in `test_forged_progress.py` and `test_unscored_sabotage.py`. Dropping tickets still gets no server suspended. |
| K182, K221, K244, K274 | Pass, in `test_lapsed_tickets.py`, `test_dropped_voters.py`, `test_slow_device_storage.py` and `test_missed_rosters.py` |
| K252, K253, K263, K275 | Pass, in `test_omission_watch.py` and `test_short_grace.py` |
| K48 | The two limits on latency pass, with a deposit's proof as an answer. Three of five servers are still no quorum. |
| K26 | Unequal lists pass. A device that reaches only a server that the leader omits stays uncounted: no server can check one omission. |
| K280 | Stays. It is a choice of relay in the routing, which no lobby changes. |
| K19, K21 | Stay. A recovery still drops the only record of a sum, and a server can still have openings of replayed joins attested. |
| K282 | Not seen in 96 fresh seeds, which cannot rule out 1 in 450. No attack seed has an excuse for a malicious server any more. |
| Slow traffic with short visits | Passes, in `test_standing_scenarios.py` |
| CPU starvation, the wait of the last roster, two roots | Pass in virtual time, in `test_suspended_processes.py`. The last one sets the second root directly. |
