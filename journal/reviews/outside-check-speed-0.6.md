# Outside check of the speed work of 0.6.0

A model that wrote none of the code ran these elections on real processes. This is no expert audit. The code was that of 3921861, 2ba134b and f05cad9,
on six shared cores, so counts and answers were judged, and no latency. Each case ran once, with four trustees of whom three are needed.

No run lost a receipted ballot or a proven deposit, counted a member twice, or reported a wrong total.

## Promises and their checks

The checks are those of `tests/independent`, which import no product code. They compare the clients' frames and results, the HTTP responses, the disks and the exported record.

| Promise | Source | Check |
| --- | --- | --- |
| A receipted ballot is durable on a quorum, and counted once | P1 | `check_receipts`, `check_lookups`, `check_durability` |
| No share on a server's disk; no release before `t` confirmations | P2 | `check_share_storage`, `check_releases`, `check_peer_sums` |
| Subtotals are disjoint, with ten ballots or more | P3 | `check_subtotals`, `check_sets` |
| A true answer within five minutes | P4 | `check_answers` |
| No result before the close | P5 | `check_result_secrecy` |
| One total, which is the sum of the choices | P6, P7 | `check_tally`, `check_agreement`, `check_ballots` |
| A restarted server catches up before it answers | P8 | `check_catch_up` |
| A member who stays, or has a deposit's proof, is counted | The deadline | `check_timely_voters`, `check_deposits` |
| The grace and its pauses are on the certificate | Key and close | `check_deadline`, `check_grace_ticks`, `check_voting_ticks` |
| No deal or fallback without a reserve proof | Standing cluster | The recorded frames |
| A recovery waits for `t` trustees | Operator's guide | The status, and `check_agreement` |
| A failed worker is replaced; a reload changes the certificate | Operator's guide | `openssl s_client`, Chromium |
| A cancellation reaches every member, without a code | Mail guide | The SMTP server's mailbox |

## With the independent checker

The scripts of the first nine rows were temporary, on five servers.

| Case | Outcome |
| --- | --- |
| `--workers 2`; about 35 signals in 75 s: SIGKILL and SIGSTOP of TLS workers, job workers and main processes alone, and SIGHUP; 60 members leave after 3 s | 348 counted, all 60 among them. The 3 uncounted casts were set to vanish before their deal. No worker outlived its main process. |
| A roll of 12 who never overlap and leave after 3.5 s; the reference ballot; a wiped, a restored and a lost trustee; a restored server; all killed in the grace, and one wiped | 12 of 12 counted. Each fetched the receipt on a new device. |
| Every data directory returns to a backup; a recovery while the trustees are stopped and one is wiped | Status named the missing trustees, and nothing resumed for 22 s. With them, all 205 entries returned, and 63 of 63 were counted. The wiped trustee could not fetch 10 deposits, so the close waited for the fourth, whom status named. |
| Deposits across the close: a cut-off leader, a wiped leader, a paused, a restored, a wiped and a lost trustee, all servers killed | Passed, with 81 counted. 16 casts that left with neither proof nor receipt were not; this run shared the overloaded cores described below. |
| 250 reference ballots just before the closing time, on servers that are stopped 70% of the time; a grace of 20 s | The grace paused for 22 s. 250 of 250 counted. |
| 400 casts on servers that are stopped for 0.2 s at a time | 400 of 400 counted. |
| The same with 0.3 s | 400 of 400 counted. |
| 700 casts on servers with about 1.5% of a core each; a grace of 30 s | The grace paused for 91 s. 700 of 700 counted. `check_voting_ticks` reported two ticks without a running server. It needs a status response with a quorum within 3 s, and had none, but devices received deposits' proofs in both intervals. |
| 72 devices receive a missing, short, duplicated or altered reserve proof from every gateway | None dealt or made a fallback. All 18 with a missing proof deposited exclusively, and were counted. Of the other 54, 49 ended with `closed` and were not counted, which needs more than `f` malicious gateways. |
| With `--workers 1` and 6 casts a second: `kill_and_pause_leaders`, `lose_disks`, `run_forging_follower`, `run_equivocating_leader`, `run_censoring_leader`, `kill_all_across_close`, `partition_across_close_and_grace`, `recover_while_open` | Every timely member was counted. The last exposed an error of the checker, described below. |
| The two tests of `tests/independent`, one with the leader's every attack | Passed. |

## Through the commands

| Case | Outcome |
| --- | --- |
| `ruvera simulate`, 300 reference ballots on 5 servers with workers; 12% malicious devices; half leave after 3 to 60 s; each action of `faults.csv` on servers, and three on trustees | P1 to P8 held. None of 14 invalid ballots was counted. One member who left after 3.02 s, with a round trip of 557 ms and a server killed meanwhile, was not counted. |
| The same with 900 yes/no ballots on 8 servers without workers, and `--trustee-key` | P1 to P8 held. None of 39 invalid ballots was counted. One member who cast 1.4 s after the leader was killed and left after 3.37 s, with a round trip of 290 ms, was not counted. `stay_p99_s` was 300, with the driver at 92% of a core. |
| An election from the guides, of 12 members who never overlap: 3 in Chromium, which accepted only the browser certificate, and 9 with `ruvera vote` | 6 to 6, as cast. All servers presented the new certificate after SIGHUP, and kept it after a reload of a wrong key. Two browser casts deposited although every TLS worker was killed or stopped at the click. |
| `mail send cancellation` after an addition, a removal, a revocation and a reissue with a new address | Refused before the last approval. Then 11 messages without a code, one letter, and none to the removed member. A repetition sent none. A reason with `{code}` and markup stayed text. |
| `make demo` | Passed, with 992 ballots. |

## Bug, fixed

| Symptom | Cause | Test |
| --- | --- | --- |
| With an unusable certificate file, each restart of a TLS worker logged `critical` "server stopped", although the server kept serving. | The worker's InputError reached `abort_process`. | `test_server_keeps_its_certificate_if_a_new_worker_cannot_load_one` |

A bug inside a TLS worker would still log those words.

## Error of the checker, fixed

In `recover_while_open`, `check_grace_ballot_count` expected at least 321, and the certificate had 305. The certificate was right: 305 ballots were in clusters and sets that opened in the grace.
The check also counted 28 members of clusters that opened earlier, because they made fallback deposits in the grace, which their subtotals deleted.
It now dates a peer ballot by the opening of the cluster that counts it, and a set's ballot by its deposit.

## Runs that failed on overloaded cores

At first eight elections shared the six cores, without cached bytecode. Key generation ended up to 40 s after the load should have begun, and the driver was starved too.
Five runs failed. They were repeated with fewer elections at once, and passed, as listed above. No total was wrong in them.

- `run_forging_follower` and `run_equivocating_leader` had no receipts in their expected periods, and left 101 and 8 timely, connected members uncounted. The first also had a tick without a status response.
  The workers' case counted nobody. Those members were truly told `closed`. **The grace, of 30 or 60 s, did not pause in any of the three**, although devices had received `retry_after` or waited for proofs.
  A backlog is reported only for casts in a gateway's queue and for held deposits, so not for connections that are refused or not yet accepted. That is a guess at the cause:
  four later runs that slowed only the servers did not reproduce the loss.
- The election of 12 began too late, and only 4 deposited, so none was counted.
- The recovery's script killed the trustees before they had copied the ledger. The recovery dropped those entries, as documented, and `check_agreement` reported their checkpoints.
  All 26 depositors were still connected, and were counted.

## Not run

- 200 server processes, or more than 8. So neither the relays nor `f` above 1, where fewer endorsers matter most.
- Work assignment by CPU load, beyond the counts of the slowed runs; and the time to readiness with much evidence.
- A malicious server that forges load reports or reserve statements, and a malicious trustee.
- The reference ballot in a browser, a peer cluster in a browser, and any browser but Chromium.
- Power loss, separate machines, `--without-trustees`, and the other scenarios of `tests/independent`.
- Any commit after f05cad9.
