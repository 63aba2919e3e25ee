# The changed tests of 0.7.0

A model that wrote none of the changes read the diff of every test, monitor, harness and model that existed in 0.6.0 (0f64f395).
A change may follow a deliberate change of the product, if it is as exact as before. The authors' lists follow the verdicts.

## Not as strict, and still open

| Test | Finding |
| --- | --- |
| `compatibility/test_served_releases.py` | The four cases that start servers on a fixture run on none, because servers refuse manifest version 4 and no fixture has version 5. The new export case does not replace them. One run of the generator, on two overloaded cores, failed in its first election; the cause is not known. |

## Not as strict, and restored

| Test | Finding | Now |
| --- | --- | --- |
| `simulation/harness/operators.py` | A consent with a named root restarted the monitor's recovery. That turned off its check that a recovery keeps the commits on honest disks. | The check stays on. No seed that the review ran named a root, so that path has not run since. |
| `consensus/test_recovery_simulation.py` | The operators named a root and emptied disks although no server had asked for a choice. That could hide a stall. | They do so only if a status lists the branches. |
| `independent/ballot_checks.py` | A peer cluster with an empty or zero opening passed as a page does. A set's draft could have extra fields. | Only a page has no opening, and each draft has its exact fields. |
| `independent/public_record.py` | In a record with pages, a set that no trustee had confirmed was no longer reported. | `check_sets` reports it. That line has not run: two runs of the short scenario exceeded the review's own timeout under load. |
| `simulation/test_deposit_backlog.py` | Two fault tests were deleted with the draw and the share: a long queue under lag, and departed fallbacks at a congested gateway. | Both have their faults again, and assert that all 300 and all 60 members are counted. |
| `simulation/test_dropped_sets.py`, `test_fallback_requests.py` | Three tests filtered twelve voters out of their outcomes. All twelve were `unexplained`. | They assert exactly those twelve. The setup loses them: a snapshot with a reset monitor, or trustees that all report falsely. |
| `end_to_end/test_mirror.py` | An exact ballot count became a lower bound. | The mirror must also have exactly the servers' count. |
| `admin/test_one_code_per_member.py` | The model accepted any request for an address. | Only a reissue on the computer that lacks the last code may request one. |
| `page/test_site.py` | The earlier translation was no longer checked on the voter page. | Both pages are checked. |

Apart from those two paths, the restored tests ran and passed. No expected failure was needed.

`simulation/test_dropped_set_seed.py` is unchanged, but failed at ef4c3d4c: its seed now restores the set, so it misses the case of K521.

## As strict

| Tests | Verdict |
| --- | --- |
| Those that use `replace_reserve`, `open_whole_set`, `cast_until_counted` or `deposit_exclusively`; `test_awaited_trustees.py`; `trustee/scripted_servers.py`; `audit/test_sets.py` | Their workloads have more depositors, because only those can now open a set during voting. The faults and timeouts are the same, and the counts are exact. `end_to_end/test_rollback.py` also restarts its trustees for the close, after all its faults. |
| `simulation/test_reserve_hysteresis.py` | Deleted. All five tests patched the deleted `reserve_size` and asserted internals. |
| `test_deposit_servers.py`, K610's test, `simulator/test_uncounted.py`, `client/test_failover.py`, `node/test_evidence_repair.py`, `harness/uncounted_voters.py` | Stricter: each loses an excuse, a limit or an expected failure. |
| `ledger/test_deposit_rules.py`, `test_deposit_state_machine.py`, `deposit_model.py`, `election/test_result.py`, `test_outcome_properties.py` | The old cases run under version 4, and exact new ones under version 5. |
| `consensus/test_recovery.py`, `trustee/test_repair.py`, `test_following.py`, `audit/test_stopped_servers.py`, `independent/rollback_scenarios.py` | They name a root, as the product now requires, and keep their final assertions. The planted bug of `test_recovery_simulation.py` must also remove the new wait. |
| `standing_model`, `standing_mutants` | No invariant or mutant is deleted. New steps change the model's random sequences. The review did not run the mutants. |
| `harness/deposit_monitor.py`, `recovery_monitor.py`, `final_checks.py`; `independent/selection_checks.py`, `set_checks.py`, `result_checks.py` | They have the rules of version 5, with no new excuse for other sets. |
| `simulation/campaign.py` | It has eight more variants, so a campaign's seed selects another variant. Tests name their seeds' options. |
| `web/tests/browser/random-actions.test.ts` | A tab without a cast may say "saved" (K751), and the tally must then have the member's last choice. |
| `page/vectors.json` | Regenerated. All 245 named cases remain. |
| All others | New cases, moved helpers, or an exact new text, exit status, version or field index. |

## The authors' lists

These describe the changes before the restorations above.

### Manifest version 5 and key directories

| Test | Change | Reason |
| --- | --- | --- |
| `tests/compatibility/test_served_releases.py`: the four cases that start servers on a fixture | They run on fixtures of 0.7.0 and later, so none runs until those exist. | Servers refuse manifest version 4. |
| The same file | The open meetings of 0.6.0 must export every receipted ballot instead. | They can no longer be continued. |
| `tests/compatibility/test_releases.py::test_commands_that_need_servers_refuse_and_change_nothing` | 0.6.0 is a further case. | |
| `tests/election/test_manifest.py` | The unknown version is 6. | |
| `tests/end_to_end/test_trustees.py` | The key directory also keeps an empty marker file. | `trustee run` records its election. |

### The paged last set

The last set now [takes every deposit](../decisions/paged-last-set.md). No fault test lost a fault or an assertion.

| Tests | Change |
| --- | --- |
| `ledger/test_deposit_rules.py` | The two tests of several last sets keep their cases under manifest version 4, and have new ones for version 5. One test counts a set's exclusive members, since `OpenSet.exclusive_count` is deleted. |
| `ledger/test_deposit_state_machine.py`, `deposit_model.py` | The model has pages, and a new rule submits them in any order. The limit of 20 is patched in `limits`. The excuse for a locked reserve now applies only to version 4. |
| `audit/test_sets.py` | The export's test opens its first set before the end of the grace, so that it still has two. |
| `simulation/test_deposit_backlog.py` | Three expected failures of K703 are deleted, since the tests pass. |
| `simulation/test_standing_malicious_server.py` | A message's `set_id` is now its `cluster_id`. |
| `trustee/test_lying_servers.py` | Its fixtures and three helpers moved unchanged to `conftest.py` and `scripted_servers.py`. |
| `simulation/harness` | The monitors learn of a paged set at its last page, and of its restoration. The final check passes `is_set_part`. |
| `support/deposit_ledgers.py` | `open_set` prepares the pages, and `commit_set` counts all parts. |
| `standing_model` | Earlier sets have a limit, and no set takes the reserve before the grace ends, which the model used to excuse. The scenario that spent the reserve on a dropped set now drops the set with a new reserve. The final check of the gateway phase ends the grace first. |
| `standing_mutants/mutants.toml` | Six mutants quote the changed source. |
| `independent` | The selection of the last set, and its drafts. |

### The constant reserve

No set [takes the reserve](../decisions/constant-reserve.md) during voting any more. A test that needs a set then lets further members deposit exclusively:
`replace_reserve` in the simulation, `open_whole_set` on a scripted ledger, and `cast_until_counted` on real processes. Where a recovery follows, they deposit after the snapshot, so the recovered state is as before.

#### The same faults and assertions

| Tests | Change |
| --- | --- |
| `simulation/test_dropped_sets.py` | `replace_reserve` opens the set. The test of K310's limit counts the outcomes of its own devices, without the twelve that the recovery dropped. |
| `simulation/test_excuses.py` | `replace_reserve`. Two tests expect those twelve as `dropped`, besides their earlier outcomes. |
| `simulation/test_recovery_with_trustees.py` | `replace_reserve`. The result has those twelve too. |
| `simulation/test_awaited_trustees.py` | Ten more members deposit, so that a set opens. |
| `simulation/test_fallback_requests.py` | The reserve of K294's and K610's tests ends because the trustees delete it, so its members are not among the counted. Servers sign from twelve deposits on, not from ten. |
| `ledger/test_set_restoration.py`, `test_restoration_reserve.py`, `test_deposit_exclusions.py`, `fuzz/deposit_targets.py` | `open_whole_set`. |
| `ledger/test_deposit_rules.py` | The test of unlocking runs under manifest version 4. |
| `ledger/test_deposit_state_machine.py` | It runs under both versions. It no longer compares the deleted `reserve_size`; the model still checks each set's members. |
| `audit/test_sets.py` | The set opens after the grace. The tests that need uncounted deposits beside it use a restored set. |
| `trustee/test_lying_servers.py` | The scripted servers record twelve more deposits for each set, and void them afterwards. |
| `end_to_end/test_mirror.py`, `test_rollback.py`, `test_ledger_faults.py` | `cast_until_counted` adds 21 members, who are in the expected results. The mirror must hold at least the test's own ballots before the fault, since some of the 21 are counted too. |
| `end_to_end/test_rollback.py` | The recovered ledger now has a reserve, so the trustees return without their disks before the close. |
| `client/test_commands.py` | Twelve more members deposit after the ten. |
| `independent/selection_checks.py` | It has the new rule, and reports any statement. |
| `independent/test_independent_check.py` | It reads the logs as bytes: the pattern also matches the binary `tally.log`, which came first on tmpfs. |

#### Replaced or deleted

| Test | Reason |
| --- | --- |
| `test_the_reserve_is_unlocked_only_if_a_thousand_voters_are_expected` | Replaced by K704's test, with both windows. |
| `simulation/test_reserve_hysteresis.py` | Five tests of the deleted hysteresis and draw. Each patched the reserve's size. |
| `test_exclusive_deposits_of_a_long_queue_are_recorded_at_their_admission`, `test_congested_gateway_holds_only_its_share_of_departed_fallbacks` | Internals of the deleted draw and share. K469's three cases that count the members are unchanged. |
| `test_ten_uncounted_deposits_have_no_permitted_cause` | Stricter: nine uncounted deposits beside one ballot fail (K713). |

### Deposits' owners and the order of casts

No test was deleted, and no fault test's limit, timing, workload or seed changed.

| Test | Change | Reason |
| --- | --- | --- |
| `test_follower_that_gets_only_an_old_heartbeat_does_not_sign` | No longer an expected failure. Its exception is an assertion. | K610 is fixed. |
| `tests/server/test_peers.py`, the version's message | Expects 7 | `ForwardReply` has a new field. |
| `web/tests/unit/voter.test.ts`, `web/tests/browser/deposits.test.ts` | Indexes from the end of a Hello are one lower. | A Hello has a new last field. |
| `web/tests/unit/deposit.test.ts` | The request ends with null. | A request has a new last field. |
| `tests/admin/test_mail.py`, `set_voted_flags` | The mock returns only the requested range. | A new test looks up one member. |
| `tests/page/vectors.json` | Regenerated, with nine more cases | The frames have version 7. |

### The rule of branches

No test is deleted, and no fault, limit or seed is changed. Each of these relied on a silent choice, which [now needs a named root](../decisions/one-rule-for-choosing-a-ledger.md).

| Test | Change |
| --- | --- |
| `consensus/test_recovery.py`: `test_recovery_does_not_resume_a_log_that_restored_backups_dropped` | Requires that nothing commits for 60 s, and that status names the attacker's branch. Then it names the other root, with the same final assertion. |
| `consensus/test_recovery_simulation.py` | The operators name the holder's root, but only if a running server contradicts it and no recovery has retired that. The planted bug also removes the new wait, which would otherwise prevent its loss. |
| `trustee/test_repair.py`: `test_outdated_mirror_does_not_replace_the_decision_to_discard_commits` | The consent to discard alone must now wait too. The root is then named. |
| `trustee/test_repair.py`: `test_recovery_on_empty_directories_returns_to_a_stopped_mirrors_ledger` | Names the mirror's root. |
| `trustee/test_following.py`: `test_contradiction_is_reported_and_ends_with_a_recovery` | Names the servers' root, since the running mirror's copy is dropped. |
| `audit/test_stopped_servers.py`: `test_later_term_supersedes_a_longer_commit_whose_entries_are_kept` | Asserted the order of K721. Its directories are now those of `test_contradiction_without_a_recovery_needs_a_root`, and its assertions those of `test_recovery_supersedes_a_longer_commit_whose_entries_are_kept`. |
| `independent/rollback_scenarios.py`: `report_rollback_by_mirror`, `return_to_stopped_mirror` | The operators name a root. |
| `simulation/harness/operators.py` | After 30 s of `recovery needs a choice`, the operators name a root, and empty a directory that contradicts it. No monitor is changed. |
| `audit/test_export.py` | Its mock also answers `POST /v1/checkpoints`. |
| `admin/scripted_election.py` | It has no checkpoint to save, so it skips the update, whose failure now prints a warning. |
| `page/test_site.py` | The unsupported version of a translation is now 7. |

### The officer's commands

| Test | Change | Reason |
| --- | --- | --- |
| `test_mail.py`: `test_reminders_go_to_the_list_of_non_voters`, `test_a_damaged_code_is_not_sent` | They expect exit status 1 and the member's name instead of 0. The recipients are asserted as before. | K736 |
| `test_one_code_per_member.py`: `Model.run_amendment` | It repeats a reissue with `--email` when the command asks for the address. Seeds, actions and checks are unchanged. | K734 |
| `test_roll_commands.py`: `test_skipped_content_is_reported` | Its exact list of notes has one more, which quotes the title. This change came after the review above. | K833 |
| `scripted_election.py` | It also serves the election key and `POST /v1/decisions`. | For `postal count` |
| `tests/election/test_result.py`: the case `(4, 2, 0, 4, 0)` | It expects no winner. A new test keeps the old expectation for version 4. | K744 |
| `tests/election/test_outcome_properties.py` | It runs with the old oracle for version 4, and the new rule for version 5. `seats` may exceed the candidates. | K744, K745 |
| `tests/independent/result_checks.py`: `decide_question` | It has the rule of version 5, which is the only one that servers run. | K744 |
| `test_election_file.py`: the case `seats = 4` | That file is now valid. The refusals of `max_choices = 4` and `seats = 1001` replace it. | K745 |
| `test_mail.py`: `write_settings`; `tests/support/smtp_server.py` | The settings are written as UTF-8. The server can also limit a session and defer `EHLO`. | K741, K743 |
| `test_mail.py`, `test_postal_commands.py`: fixtures and helpers | Moved to `conftest.py`, `mail_support.py` and `postal_support.py`. | Several modules use them |

### The voter page

| Test | Change | Reason |
| --- | --- | --- |
| `recovery.test.ts`: a second tab opens no connection | Expects "Your ballot is saved" instead of "You have already voted". | K751: the receipt is that of the browser's last choice. |
| `random-actions.test.ts` | A tab without a cast that says "saved" is compared with the member's last choice. Before, such a tab failed the test. | K751. That choice must still be the one in the tally. |
| `test_site.py::test_invalid_translation_is_refused` | The unknown version is 7 instead of 6. | Translations now have version 6. |
| `deposits.test.ts`: a returning member learns what the deposit waits for | Expects "counts instead" in place of "may count instead", and a warning before the choice. | K753: that deposit is exclusive. |
| `test_site.py::test_earlier_translation_keeps_its_messages_and_gets_new_ones_in_english` | Reads `status.html` instead of `index.html`. | The voter page omits the messages of the status page and the certificate, to stay within its size. |
| `pages.test.ts`: the choice is never stored; stalled storage | Lists the two new fields of the state, and reads the kind of deposit from the decoded Hello. | K705 and K709 added those fields, and one at the end of a Hello. |

### The result page and the voting command

| Test | Change | Reason |
| --- | --- | --- |
| `tests/client/test_failover.py::test_interrupted_cast_keeps_its_deadline_after_a_clock_step_without_a_gateway` | The killed case expects 285 s instead of 485 s. | K211's killed command is fixed. |
| `tests/client/test_commands.py::test_interrupt_after_a_deposit_reports_no_receipt_and_the_vote_resumes` | Expects "cannot be replaced: it counts instead" for "may count instead". | K753: the first deposit is exclusive. |
| `tests/election/test_result.py`, `tests/audit/test_certificate.py`, `web/tests/browser/status-page.test.ts` | Expect "no vote was counted" for "no vote was cast". | K747. |
| `web/tests/browser/status-page.test.ts`, `closing.test.ts` | Expect "The ballots of N of M members are in the count" for "N of M members have voted", with the same figures. | K747: deposits wait in both elections. |
| `web/tests/browser/status-page.test.ts`, state "paused" | Expects "cannot save ballots" for "If you have a receipt". | The page no longer calls a receipted ballot safe in an outage. |

## Later changes

A second model read the changes after this review. `voter.test.ts` passes `wallTimeMs` with the same assertions, and K748's browser test shares a helper: both are as strict. [K850](../bugs/k850-shifted-seeds.md) lists the conditions that became expected failures.
