# Tests changed for the rule of branches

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
