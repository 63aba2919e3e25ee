# Tests on real processes after the old lobby's deletion

These are the changed and deleted tests outside the deterministic simulation. They have had an [independent check](changed-tests-0.6.md).

An election's first twelve members now deposit, and get their receipts with a later set. A test that needs receipts while voting is open does one of three things:

- It fills the reserve, and then casts exactly twelve ballots, the smallest roster.
- It lets the whole roll vote, or uses a roll of 2,000. Either unlocks the reserve after 10 s.
- It runs `tests/end_to_end/peer_server.py`, whose lobby requests no deposit for a cast's age, never replaces the reserve, and seats 20 or more together.

## Fault tests that keep their faults

| Test | Change |
| --- | --- |
| `end_to_end/test_faults.py`, `test_ledger_faults.py` | None but the four trustees |
| `test_nine_voters_are_told_to_vote_again…` | The nine deposit, are told `closed` at the close, and no ballot is stored |
| `test_dropout_at_any_frame…` | 40 devices after a reserve, not 32, on the peer server, where a dropout's index still names one frame. The assertions are the same |
| `test_logged_shares…` | The early decryption share follows the first relayed frame, since voter 0 may deposit |
| `test_mirror.py`, `test_rollback.py` | The trustees stop before each rollback. A running one repairs it, and would hide the mirror or the reporter under test |
| `test_largest_ballot.py` | A reserve comes first |
| `server/test_http_api.py`, `test_stale_follower.py` | Of 24 ballots, 12 have receipts before the close. Three trustees count the others after it |
| `server/test_status.py` | The trustees start before the test expects no warning |
| `admin/test_election_day.py` | 35 members and 24 ballots, not 30 and 20, so that a reserve and a cluster still just reach the quorum |
| `admin/test_malicious_server.py` | The servers also answer whether the voter has a deposit |
| `client/test_failover.py`, two tests of the preferred region | The refusal is `wrong_code`, since `too_few_voters` is gone |
| Three client tests and four browser cases of failed storage | The device sends no deal, and deposits or times out, where it reported an error. A refused Web Lock still gives the error screen |
| `client/test_terminal.py` | Ctrl-C follows the deposit, and `--resume` asks for no choice |
| `simulator/test_device_runner.py` | A timely row needs a deposit's proof, and no longer waits for its receipt |
| `test_benchmarks.py` | A virtual run leaves nobody uncounted after the close. Its last voters have no receipt before |
| Browser tests | All but `deposits.test.ts` run on the peer server, so no test has 20 browsers on an unmodified lobby. Final counts include the reserve |

## The independent check

| Before | Now |
| --- | --- |
| An uncounted timely voter needed an excuse, and 10% could have one | None may be uncounted, and no depositor |
| Two sums for a cast, and companions for exposed voters | One peer sum for a device, and never beside an exclusive deposit |
| A voter bars a coordinator | At most three reservations, and none after an exposure |
| | `set_checks.py`: attested deposits, signed confirmations before each release, and sets of recorded, signed deposits, ten of them exclusive. `ballot_checks.py` verifies a set's proofs and sum |

It does not recompute a set's selection, its `prefix_digest` or `members_digest`, and knows no void, restored set or abandonment. No scenario has a fault of a trustee alone.
Scenarios that need a rollback to succeed also wipe the trustees' disks. `recover_and_drop_receipts` compares the receipts at the backup with those served, and
leaves it to the checks that every dropped voter is counted again.

A first version wiped the trustees in every restore. With the servers' disks, that destroyed all shares of an open set in `restore_all_across_recovery`,
and the close waited for an abandonment, as [documented](../../docs/standing-cluster.md#the-close).

## Deleted

| Test | Reason |
| --- | --- |
| Four tests in `simulator/test_uncounted.py` | They judged the refusals `too_few_voters` and `exposed` |
| `exposure.test.ts`, the two texts for too few voters; the case `too_few_voters` in `pages.test.ts` | Likewise |
| `test_electorate_that_fills_its_voting_period…` | The warning about the voting rate is gone |
| `benchmarks/lobby_sweep.py`, `close_losses.py` | They counted the old lobby's losses. Their figures are in [the five-line lobby](../decisions/five-line-lobby.md), [the comparison with 0.4.0](../measurements/comparison-0.4.md) and [grace admission](../decisions/grace-admission.md), and their code is in a3841be3 |

## First runs of the independent check with trustees

Each scenario ran once, on six shared cores. 22 of the 32 passed, with no timely voter uncounted, among them `run_forging_follower`, which had left one in the old lobby.

`leave_majority_without_quorum` counted everyone, but had no receipt from 36 to 60 s, although the quorum was back at 44 s. Devices then took 2 s to answer a frame, so the harness
was short of CPU. A second run with spare cores passed. That does not exclude a slow recovery of the servers from a backlog. An earlier batch on saturated cores left 163 to 342 of about 700 voters uncounted in each of three scenarios, and was stopped.

Not finished or not run: `recover_bare_majority_after_close`, `recover_old_disks_after_result`, both `restore_all_*`, `report_rollback_in_grace`, `return_to_stopped_mirror`, `flood_reports_and_uploads`, `restart_with_two_slow_clocks` and `run_four_malicious_servers`.
