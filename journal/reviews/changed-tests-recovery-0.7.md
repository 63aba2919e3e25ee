# The changed tests of the recovery fixes in 0.7.0

A model that wrote none of the changes read each change to an existing test in b7267d33, 9b2b0e7a, e66534cb, 287e93ca, 336b235c, fea45afb, bddb9fd2, d8eda4fd, d8d32cc2, 3aae218b and b0990e9f.
"Original" is the earlier test, run on the product at b63814bb. No test function was deleted, and the authors' list was complete but for the last three rows.

"As strict" is literal: a new operator's step, a new excuse or a lost case is not as strict, even if the design requires it.

## Not as strict

| Test | Finding | Original |
| --- | --- | --- |
| `consensus/test_recovery_simulation.py`, `list_other_branches` | The operators now empty the other disks and name the holder's root also if its recovery had dropped their branch. Before, the servers had to keep that holder's commits unaided. | 13 of 16 seeds time out. |
| `consensus/test_lock_transfer.py`, `test_second_recovery_does_not_resume_the_branch_that_the_first_dropped` | One attacker's offer may now stop the recovery until a root is named. The new assertions, an unchanged log and a listed choice, are exact. | Both cases time out. |
| `consensus/test_rollback.py`, `test_second_recovery_prefers_the_recovered_log_to_a_dropped_one_of_a_later_term` | The operators name the log, so the test no longer shows the preference in its name, except that the empty servers fetch that log. | Both cases time out. |
| `consensus/test_rollback.py`, `test_empty_servers_with_their_keys_wait_for_the_holder_of_the_recovered_log` | The wait is checked as before. The final recovery now needs a root. | Times out. |
| `audit/test_stopped_servers.py`, `test_recovery_supersedes_a_longer_commit_whose_entries_are_kept` | The input gained a report of the dropped root. The old input is now expected to be refused, in `test_branch_that_began_after_a_recovery_needs_a_root`. | All three cases exit with 1. |
| `simulation/test_recovery_attacks.py`, `test_former_leader_cannot_resume_a_dropped_log[backup]` | The check that the other branch is listed is vacuous: both branches have 20 ballots, so each server's own satisfies it. The prefix admits any obstacle. To be as strict, assert the recovered branch's root or holder. | Fails on the blocker's text. |
| `consensus/test_rollback.py`, `test_empty_servers_that_fetched_the_dropped_log_first_do_not_recover_with_it` | Servers 1 to 4 are checked more exactly. But server 0 may now say "a later commit contradicts", which the product still has, and the test forbade. It does not say so today, so adding that assertion makes the test as strict. | Both cases fail on the blocker's text. |
| `simulation/harness/forked_election.py`, `try_recovery` | A new excuse in every test that names a root. A server on another branch is emptied before it exits, so nothing checks that it exits, or names the remedy. To be as strict, empty only a server that has exited with `ForkError`, and only if the test has left it its directory on purpose. | `test_forked_recoveries.py` passes with its default seeds. Seed 810003 fails with `ForkError`. |
| `audit/test_stopped_servers.py`, `test_entries_after_the_result_are_no_sign_of_a_rollback` | The expected failure passes only with a new input, a file with `closed_root`. A file of 0.6.0 never gets one, since no new server runs its election. The two new cases are sound, but the old one should remain as an expected failure. | Still fails as expected. |

The first five required the automatic drop that is [K810](../bugs/k810-later-branch-counts-as-retired.md), so no product can pass both them and K810's tests. Their faults and seeds are unchanged, and no safety assertion was removed.
By the rule, the originals return as expected failures of an open limit: a second recovery, or an export, needs a named root for a dropped branch that no report names. The changed versions are worth keeping beside them.

## As strict

| Test | Finding |
| --- | --- |
| `simulation/harness/fork_monitor.py` | Stricter. It excuses only an exact reported root, which implies the old test of the digest, and it now checks the close of a retired copy. |
| `consensus/test_recovery_simulation.py`, `test_branch_order_by_terms_alone_loses_commits` | The patch follows a renamed function, and must cause the same assertion error. |
| `admin/test_incomplete_ledger.py`, `test_member_of_a_replayed_reissue_is_shown_and_gets_one_code` | The assertions are the same, and a recovery now causes the replay. The old fault remains in `test_refused_amendment_never_takes_effect`, which asserts the member's outcome. |
| `admin/test_incomplete_ledger.py`, `test_refused_amendment_never_takes_effect` | The same input without the marker, and two more assertions. |
| `admin/test_postal_commands.py`, `test_repeating_a_lost_batch_marks_a_member_whose_reissue_preceded_it` | The same two cases without the marker. |
| `audit/test_stopped_servers.py`, `test_branch_that_began_after_a_recovery_needs_a_root` | The old input is one of six cases, without the marker. |
| `simulation/test_forked_recoveries.py`, `test_recovered_key_directories_retire_no_branch_that_began_later` | The same fault and assertion without the marker, and then both choices. |
| `deployment/test_check.py` | The message is still compared exactly, and the subject still has the server's name. One assertion was added. |
| `trustee/test_key_holder.py` | Two assertions were added. |
| `audit/test_stopped_servers.py`, `test_recovery_retires_no_closed_branch` | The old input is one of two cases. |
| `simulation/test_forked_recoveries.py`, `run_forked_election` | A function was extracted. The random draws keep their order. |
| `simulation/test_forked_recoveries.py`, `test_close_of_a_dropped_branch_admits_no_recovery_but_its_own` | New with these fixes. d8d32cc2 corrected its setup by waiving the trustees that it stops, and kept its assertions. |

## Cases that no test has

Both were reproduced on separate processes at b63814bb.

- **A holder without a consent.** `test_only_server_with_a_later_branch_keeps_running_until_the_choice` gives every server a consent. A holder without one exits on the proofs of the consenting quorum.
  In three of four runs, that quorum then recovered without its 20 receipted ballots, and asked for no choice.
- **A report after the close.** A saved checkpoint that covers a later `rollback_reported` has the same `closed_root`. A mirror that stopped before that report yields a record for which `export` and `verify` exit with 0,
  and whose certificate lists no rollback. Before fea45afb both exited with 3.
