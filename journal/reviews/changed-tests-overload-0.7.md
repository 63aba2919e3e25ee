# The changed tests of the overload fixes in 0.7.0

A model that wrote none of the changes read each change to an existing test or harness file from ee0100fa to dddb2cbf.
It skipped the regenerated vectors, and the tests of [the earlier review](changed-tests-recovery-0.7.md), except for 5889d431 and 344a7817.
It ran the tests that it touched, and judged the others by reading. "As strict" is literal, even where the design requires the change.

## Not as strict: the original fails

Each original is a strict expected failure beside the changed test. None depends on real time.

| Id | Test | Change | Original today |
| --- | --- | --- | --- |
| K940 | `client/test_failover.py`, `test_outage_ends_with_vote_again_at_the_deadline[silent]`; `voter.test.ts`, "keeps trying without the election key" and "another browser returns" | The limit of 5 s between attempts became a third of the remaining time. | `test_silent_outage_is_polled_within_the_maximum_backoff` and two `test.fails` exceed 5 s. `test.fails` accepts any error, so those share their code with passing cases. |
| K941 | `client/test_failover.py`, `test_reset_before_tls_is_never_retried_at_once` | Deleted as internals, but it bounds the intervals that servers see. | The delays are 0, 4, 12 and 36 s, outside 0.25 to 5 s at both ends. |
| K942 | `server/test_public_port.py`, `test_gateway_with_a_long_queue_gets_handshakes_only_at_its_rate` | A burst of 5 instead of 3. | 5 handshakes. That test uses real time, so `test_gateway_with_a_long_queue_gets_a_burst_of_at_most_three_handshakes` has the limit. |
| K943 | `server/test_public_port.py`, `test_throttled_listener_resets_at_most_one_backlog_in_a_tick` | An expected failure was deleted. Its replacement bounds one device's attempts, and not the listener's resets. | It still resets more than one backlog. The test now calls the accept callback itself. |
| K944 | `protocol/test_device.py`, `test_count_is_exact_with_dropouts_at_every_step` | It no longer draws t to q - 1 confirmers. | With 8 of 12, the members refuse the certificate: `test_count_is_exact_if_only_a_threshold_of_members_confirms`. This is the cost of K759's fix. |
| K945 | `simulation/test_deposit_backlog.py`, `test_members_who_leave_a_queue_are_counted` | The entries may list one fallback for each `Deposit` frame, instead of exactly 20. | They list 22. The count is exact. |
| K946 | `simulation/test_fallback_requests.py`, `test_members_are_counted_although_their_gateway_has_the_proof_of_a_spent_reserve` (K294) | The text was unchanged, but the gateway no longer replayed what a device now accepts, the certificate. The authors' replay test has only members who stay. | With the replay, its 12 members leave without a proof. See below. |
| K947 | `simulation/test_malicious_servers.py`, `test_every_message_and_entry_type_is_forged` | 20 members were added. | The first 24 all deposit, so no opening exists to replay. This is a missed condition of the seed, and no safety violation. |
| K948 | `simulation/test_paged_set.py`, `test_reserve_of_twelve_counts_all_fallbacks` | A patch disables the requests for further exclusive deposits. | With a trustee key, 13 deposits are exclusive instead of 12. The count is exact. The other original case passes. |
| K949 | `simulation/test_standby.py`, `test_resumed_cluster_does_not_wait_for_a_slow_member_that_is_absent` | A patch sets `MIN_STAY_S` to 0. | The device with a round trip of 1 s gets no seat, so the fault is not reached. |

With K946's check of the proofs removed, none of the 21 later members is counted, as in K294. That includes the nine who have a proof from an honest gateway, since nine are too few for a set.
Unlike in K294, the other 12 get no proof, and a gateway that discards their deposits has the same effect.

## Not as strict: restored, and the original passes

| Test | Change | Repair |
| --- | --- | --- |
| `simulation/harness/low_limits.py` | Two deleted limits shifted each seed's draws for the later limits. | They keep their draws. |
| `simulation/test_gateway_scenarios.py`, `test_refused_devices_raise_the_connection_limit_until_their_retries_end` | Its 1,000 retrying devices were deleted with the rate rule. | `test_retrying_devices_are_accepted_behind_a_queue_without_goodput` has that workload, and the limit of 250 waiting devices. |
| `simulation/test_deposit_backlog.py`, `test_member_of_a_stalled_cluster_deposits_after_two_seconds_in_excess_traffic` | 100 devices instead of 20. | Both run. The 20 run at their own rate, since the threshold of excess traffic is deleted. |
| `simulation/test_overload_onset.py` | Liveness was checked once, instead of every 0.1 s. | It is polled again. |

## Not as strict: the original cannot be expressed

| Test | Change | Reason |
| --- | --- | --- |
| `independent/cluster_checks.py`; the fallback cases of `protocol/test_depositor.py`, `fuzz/deposit_targets.py` and `page/deposit_vectors.py`; the mutant `reserve_proof_of_another_join` | A fallback needs a certificate, and no proof of its own join. | `DepositRequest` has no proof and no join keys. Rosters keep both checks. K946 has the voter's outcome. |
| `end_to_end/test_voting.py`, `test_dropout_at_any_frame_costs_clustermates_no_second_attempt` | Up to two commitments for each device, instead of one. No author listed it. | The harness disabled the gateway's timer, and a server cannot disable the device's. The test uses real time, so it can have no expected failure. It now requires that each first commitment is the counted one. |
| `pages.test.ts`, "the choice is never stored" | The list of stored fields gains `spare_attempt`. | L18's fix stores that field, and the test uses a real browser. The list is still exact. |

## A deleted mechanism's internals

| Mechanism | Tests |
| --- | --- |
| The gateway's timed request | `test_request_that_is_nearly_due_in_a_surge_...`, `test_member_of_a_cluster_gets_no_request_...`, `test_deposit_is_requested_at_once_for_30_s_after_stalls`, `test_request_delay_follows_the_response_time`, the case `unrequested` of `test_late_deposits.py`, the two waits in `test_deposit_servers.py`, and one transition of `test_session_state.py`. |
| Its choice of 12 exclusive deposits | Two tests became `test_all_devices_deposit_exclusively_after_two_seconds_without_a_reserve`, with the same faults, and a deadline of 2.2 s. |
| No request from a full gateway | `test_gateway_with_a_full_recorder_records_all_deposits_that_it_gets` keeps the fault and both outcomes. |
| The connection rate that followed the goodput | `test_connections_are_limited_to_the_service_rate_...`, and the lower bound and last assertion of the test with 1,000 devices. |
| The accept deadline and the readers' rates | `test_only_a_reader_gets_a_handshake_after_waiting_...`, two patches of the deadline, and the bound of the surplus in `test_throttled_server_refuses_the_surplus_...`, which now lowers the readers' queue to 20. |
| The backoff of `run_hedged` | `test_second_failed_hedge_does_not_skip_the_backoff` and `test_hedges_that_are_reset_together_cost_one_backoff` are exact for `Dialer`. With the old reset at 10 s, the fifth attempt starts before any reset, which tests nothing. |

## As strict

| Tests | Finding |
| --- | --- |
| `test_backlog_at_close.py`, `test_lost_deposits.py`, `test_deposit_ownership.py`, `test_server_loads.py`, `test_confused_identifiers.py`, the rest of `test_deposit_backlog.py` and `test_fallback_requests.py`, `test_deal_is_not_sent_if_the_state_cannot_be_saved` | The same faults. They observe the device's deposit, its proof or the certificate instead of a request. |
| `test_leader_load.py`, `test_recovery_scenarios.py`, K40 and K224 in `test_public_port.py`, K840 to K842, L18 | The markers are removed, and no assertion is. |
| `test_campaign.py`, `test_dropped_set_seed.py`, `test_excuses.py` | Both seeds keep their assertions. The condition that they missed is built directly, and asserted up to the result. |
| `test_five_times_capacity_...` | Both original cases remain beside a new one. |
| `protocol/test_one_sum.py`, `privacy/`, `support/clusters.py`, `page/device_vectors.py` | The signer counts follow the quorum, with the same refusals. The old split of 8 and 4 is the first case of `test_one_sum.py`, and yields no sum. |
| `harness/privacy_monitor.py`, `misbehaviors.py`, `planted_bugs.py`, `election.py`, `gateways.py`, `end_to_end/peer_server.py`, `client/mock_gateway.py` | No new excuse. A sum without a quorum's certificate is now a violation. |
| `standing_model/`, `standing_mutants/mutants.toml` | The invariants remain, and two are added. The other mutants follow the source. |
| The other files of `web/tests` | Field positions and renamed classes. The full disk and the navigation in one tab are the same faults. |
| `test_before_opening.py`, `test_lying_gateway.py`, `test_order_of_casts.py`, `test_sets_in_overload.py`, `test_api.py`, `test_benchmarks.py`, `test_mirror.py`, `test_device_reset.py`, `test_officer_api.py`, `test_recent_commits.py`, `test_unchecked_parts.py`, `admin/test_malicious_server.py`, 344a7817 | Only additions. |
| `test_lobby_rules.py`, `test_original_workloads.py`, `test_second_devices.py`, `test_server_scenarios.py`, `node/test_evidence_repair.py` | Only markers moved, with the same seeds and limits. The first and the last each gain an expected failure, of K850 and K271. |
| 5889d431 | It restores the originals that the earlier review named as expected failures, adds its two assertions, and removes the excuse in `forked_election.py`. Two gaps remain: K924's simulation stops at the first of its 16 seeds that times out, and seed 810003 has no test. |
