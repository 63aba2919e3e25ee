# A mirror repairs what every server has lost

**Problem.** A commit was lost with its last server's disk (K8, K47), a close without its earlier entries gave no result (K10), and a
counted subtotal could lack its evidence (K12, K13). Each had an expected failure, and was marked "no fix possible". That was true only of copies
inside the servers. [Receipts cannot rebuild the log](../bugs/k8-lost-commits.md), so the fix is a whole copy outside.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Do receipts wait for a mirror? | No. What is newer than every mirror can be lost. | Waiting closes that window, but a keyless machine could then stop voting. |
| How does a server know of mirrors? | A secret token for each mirror and server, stored at the first contact. The wait ends once all have answered. | Always waiting 15 s: a start without mirrors takes under 4 s. One flag: the wait must then be whole, or any stranger or stale mirror could end it. The manifest: mirrors could not be added later. |
| Is a mirror's checkpoint a peer's certificate? | For its entries, yes. But it is not stored or relayed, and times out after 60 s, plus 1 s for each 16 entries. | A peer's commit is awaited for ever. Any holder of a lost receipt has a valid checkpoint and no entries, and could then block a start. Restarting the timeout at each new entry gives a minute for each one. |
| Who drives the transfer? | The mirror pushes, and the server merges any slice that verifies and connects. | Mirrors as pseudo-peers in the offer table: the best offer would hide a lower one that has the entries. |
| When may a server merge? | After a quorum has answered, and after its peers' commits. | At once: a stranger could fork a server that missed a recovery, with the public entries of the dropped branch. |
| May all-empty servers recover? | Once a mirror has supplied the commit in their key directories. | Counting any mirror as data: after a wrong `--data` on all servers, a stranger's short prefix would drop every ballot. |
| Following | A long poll of 0.5 s, at most five a second, each to the next server, hedged after 1 s. | Staying with one server: it could trickle valid entries for ever. A WebSocket push would bypass the readers' budget. |
| Evidence | Batches of 40, from servers' own disks. | `/v1/evidence` takes a request for each cluster, and its searches cost peers' time outside the budget. Over a third of the servers hold each copy anyway. |
| Storage | The servers' `Log` and tables. | An own format would repeat the replay, the snapshots and `export --data`. |

**A wrong guess.** The mirror first stored the recovery that it was switching to, and refused every commit without it. A server that showed a
retired recovery and then withheld its entries would have stopped it for good. Without that record, a lying server can only make it switch twice.

Proofs in the evidence are not checked while following. `ruvera verify` takes 0.76 ms of CPU time for a ballot, or half a core at 40,000 a minute, and finds the same faults later.

## Measurements

`python -m benchmarks.mirror_throughput`, yes/no ballots, loopback, 11 cores shared with other work at a load average of 40 to 60.

| Servers, ballots | Voting, a minute | From receipt to the mirror's fsync: p50, p99, max | An empty mirror copies, a minute (three runs) | Its CPU time for a ballot |
| --- | --- | --- | --- | --- |
| 5, 8,000 | 8,124 | -0.06, 0.23, 0.46 s | 853,000, 776,000, 746,000 | 0.06 ms |
| 1, 12,000 | 14,237 | 0.08, 0.31, 0.36 s | 864,000, 864,000, 862,000 | 0.04 ms |

So one server's budget for readers supplies 21 times the peak of 40,000. Each catch-up took under a second. Live voting at 40,000 a minute, 200 servers, and larger ballots were not measured.

## Limits

- Commits and evidence that no mirror has yet fetched.
- A snapshot from before a mirror's first contact does not wait for it. The mirror then reports the rollback.
- A mirror that is gone for good costs each cold start 15 s, and so does a stopped trustee. This is permanent ([why](startup-mode.md#the-wait-for-a-stopped-mirror)).
- Uploads have no authentication, so a flood can evict a real mirror's.

## Tests

`tests/trustee`, `tests/server/test_mirror_api.py`, `tests/end_to_end/test_mirror.py`, and `tests.simulation.run --mirror`. Each former expected failure keeps its fault. It now asserts the repair with a mirror, and the loss without one:

| Id | Test |
| --- | --- |
| K8 | `test_recovery_keeps_commits_that_no_server_holds`, `test_recovery_without_a_mirror_drops_commits_that_no_disk_holds` |
| K10 | `test_logs_that_end_before_the_stored_close_yield_a_result_only_with_a_mirror` |
| K12 | `test_counted_subtotal_verifies_after_a_recovery_from_one_disk_if_a_copy_exists` |
| K13 | `test_subtotal_that_is_submitted_again_has_evidence_only_with_a_mirror` |
| K47 | `test_receipts_outlast_a_recovery_from_older_disks_only_with_a_mirror`. With a mirror, the disks are now lost 1 s after the last receipt instead of at once, since receipts do not wait for a mirror. |
