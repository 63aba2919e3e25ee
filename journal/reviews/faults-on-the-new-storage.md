# Faults on the new storage, gateway, rounds and workers

A reviewer who wrote none of this code ran whole elections on real processes (4c71bfdc), recorded what the clients sent and received, and checked
that record with `tests/independent`. It is a model's review, and no expert audit. No run lost a receipt or gave a wrong count. There were two bugs.

## The promises, and their checks

| Promise | Checked by |
| --- | --- |
| P1: a receipt is durable on a quorum, never lost, and counted once | `check_receipts`, `check_lookups`, `check_durability` |
| P2, P3: no party can compute a ballot; no sum is small or overlaps | `check_exposure`, `check_subtotals`, `check_releases`, `check_sets`, the cluster checks. These are the rules behind secrecy; no run attacked it |
| P4: an answer within 5 minutes, and never a wrong one | `check_answers` |
| P5: no result before the close | `check_result_secrecy`, `check_one_total` |
| P6, P7: one exact tally | `check_tally`, `check_agreement`, `check_ballots`; `ruvera export`, `verify` and `certificate` end each run |
| P8: an old or empty disk catches up first | `check_catch_up` |
| A member who stays, or has a deposit's proof, is counted; without server faults, 3 s suffice | `check_timely_voters`, `check_deposits` |
| A deposit that `t` trustees have fetched survives all servers' disks | The same. **It failed** |
| The certificate's statements on the grace | `check_deadline`, the time checks. **One was wrong** |
| A damaged log stops the start, a snapshot is disposable, a failed write ends the process, a worker is replaced | The scenarios' own conditions |

## Bug 1: the close hung after all servers had lost their deposits

**Symptom.** All servers returned to snapshots, or lost their disks and recovered, while four trustees ran. The trustees repaired the ledger, and confirmed and
released the last set, of 19 and of 33 deposits. No subtotal followed in over 200 s. Only an abandonment, which drops those ballots, could have closed the election.

**Cause.** The servers need the deposits' public parts for the evidence, and trustees upload them. A server aborts a connection whose unanswered request exceeds 16 KiB,
unless a handler has admitted the body. The trustee sent `Expect: 100-continue` only for a mirror's upload, and suppressed the connection error.
The same limit applied to every entry that a trustee submits, such as a large `set_restored`.

**Why no test saw it.** The simulation has no HTTP, and the API's tests posted with their own client, which did send the header. In the two `restore_all_*` scenarios, devices stay connected.
The first guess was the copier's search; the servers' databases then showed that no public part had ever arrived.

**Fix.** Every request with a body waits for `100 Continue`. A size threshold would save a round trip for small requests, but is a second copy of the server's limit, and no device waits for these requests.
Test: `test_trustees_client_sends_a_body_above_the_request_limit`.

## Bug 2: `grace_ballot_count` omitted sets

The certificate says "Ballots in groups formed after the closing time". It counted only peer clusters, so it could state 0 although members had deposited in the grace.

| Option | Consequence |
| --- | --- |
| Count the deposits recorded in the grace | A tighter bound on late ballots, but the label is false for the reserve, and a restored deposit has no ledger index |
| **Count the sets that open in the grace** | The label is true, and it is one rule for clusters and sets. The count includes the reserve, so it is rarely 0 |

The explanation now says that ballots cast long before can wait for the last groups. Test: `test_grace_ballot_count_includes_the_sets_that_open_in_the_grace`, and `check_grace_ballot_count`.
Three expected values changed with it, in `test_http_api.py`, `test_amendment_scenarios.py` and `closing.test.ts`.

## Runs

Eight shared cores ran up to eight elections at once, at up to 95% load. No failure came from CPU starvation. All runs have seed 0, and 5 to 17 servers.

These ran with trustees for the first time, or had failed once, and passed: both `restore_all_*` with a mirror, `leave_majority_without_quorum`, `recover_bare_majority_after_close`,
`recover_old_disks_after_result`, `report_rollback_in_grace`, `return_to_stopped_mirror`, `flood_reports_and_uploads`, `restart_with_two_slow_clocks` and, after the fixes, `run_four_malicious_servers`.

The new ones are in `storage_scenarios.py`:

| Scenario | Casts | Result |
| --- | --- | --- |
| `leave_beside_faulty_trustees` | 99 | All who left after 3 s are counted |
| `leave_beside_faulty_servers_and_trustees` | 225 | A killed, paused and wiped leader and a restored follower cost nobody. Ten who cast from 2 s before the kill of all servers to the close left without a proof, and are uncounted |
| `recover_with_pending_deposits` | 38 | Every depositor is counted. Five who cast without a quorum left uncounted |
| `replace_every_disk_with_pending_deposits` | 27 | All are counted, although no trustee ran until the last disk was replaced |
| `replace_every_disk` | 211 | Eight disks, twice; the export has all evidence |
| `kill_random_processes` | 431 | Pass, with a snapshot every 16 entries |
| `kill_and_pause_workers` | 118 | Pass, with the reference ballot and 43 signals |
| `damage_stored_files` | 315 | A flipped or truncated snapshot is ignored; a truncated or missing log, a flipped frame, or two flipped seals stop the start |
| `fail_writes` | 315 | Under a file size limit the server exits, and later rejoins |
| `lose_all_disks_with_pending_deposits`, `restore_all_after_members_left` | | Bug 1; both pass with the fix |

Once, outside the repository, a tmpfs with all data and key directories was filled twice for 10 s. Every server and trustee exited with status 1, and after
their restart the checks passed (287 casts). The servers' messages that were read name the directory; a trustee prints only `[Errno 28] No space left on device`.

Two scenarios first had only members who leave, and the checks refuse a history without a receipt. Each now has one member who stays.

## Open

- A trustee logs nothing when its upload of public parts fails, which hid bug 1.
- A trustee's status line says "Waiting for trustees" with all four names whenever a deposit is fresh, although all are running.
- Not run: power loss, damage to `tally.sqlite`, a snapshot at its real interval, and loads above 12 casts a second.
