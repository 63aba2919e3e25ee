# The two-phase commit

## Problem

0.3.0 replicated with Raft's majorities. Two majorities may share only a malicious server, so one lying leader could
fork the ledger, and every layer above had to survive a fork. Five reproductions showed that they did not: a count of
30:44 for 30:22, two decrypted totals, a lost result, a blocked close, and two closing quorums after a recovery.

The first aid for the first row was three lines in `catch_up.py`: a fetched verdict is trusted only under a
checkpoint with the server's own prefix. The rest is the replacement of the mechanism.

## What was built

Section 2 of the design, in `consensus/`. `safety.py` has every decision, and `context.py` stores what it changes.
Deleted: rival and unverified checkpoints, the sampled verification and its budget, vetoes, the `Commit` message,
the restart after a fork, and the tests' waiver of P1.

## Departures from the published protocol and from the design

| Departure | Argument |
| --- | --- |
| A stable leader, with certificates on prefixes of a Merkle log instead of on chained blocks | A prefix's root names the whole chain. "One growing log in a term" replaces "one vote in a round". |
| A certificate's `size` and `root` are the **committed** prefix, and `next_size` and `next_root` the prepared one. The design names them the other way round. | Receipts, records and outside checkers keep reading `size` and `root`. One that read the prepared prefix as final would be unsafe, and now cannot do so by accident. |
| The base is always the candidate's own lock. It never fetches a higher one. | A vote above it is not counted, as the design says, and the server with the highest lock can always win. Nearly all servers hold the same last round, so a transfer would rarely save time. |
| A follower checks the voters' nonces before it signs, not before it truncates | It needs the base's log for that check, and cannot get it without truncating. The next row makes the truncation harmless. |
| A follower that replaces locked entries keeps a copy beside its lock | The design has it keep them "until it has fsynced a higher certificate with its entries", which in one log needs an atomic swap of unbounded size. Without the entries a malicious leader could show a certificate to one server, have the next leader truncate it, and so make that server's vote uncountable for ever. |
| `term_started` must directly follow the base, so a new leader drops its unprepared entries and queues them again | Otherwise a leader can put entries before its own `term_started`, and have them charged to its predecessor. It also implies "only sizes beyond the base". |
| In a recovery, `recovered` with `Q` consents must follow that | **An error in the design:** nothing there stops a leader from omitting the entry. The record would not show the recovery, and voting would not wait for the officer. |
| Endorsements count only in rounds. Votes, view changes and catch-up verify the whole certificate. | These are rare, and cost 6 ms. No server then stores a certificate that nobody checked, and there is one kind of lock. |
| The leader's signature on a round is one of the `f + 1` endorsements | It has verified the same signatures. That saves every follower one verification in six. |
| One endorsement covers the certificate and the next payloads | Admissibility does not depend on the log, so both checks share one trip to the endorsers. |
| A cold start waits 0.3 s for votes beyond its quorum | **An error in the design:** only shown voters may sign, so with exactly `V` votes one malicious voter that never signs blocks every cold start. |
| "Consents only to a log with that close" is a condition on signing, not on voting | A server with an empty disk cannot see the candidate's log when it votes. A recovery needs its signatures as much as its vote. |
| The read barrier asks all members for their locks, and not the leader | A malicious leader could confirm a stale state. |

## Upgrade

A server of an older election votes with the end of its log until it has a two-phase commit. We first wanted to store
the old log's end as a first lock. That fails if the operators go back to 0.3.0 and upgrade again: the stored lock
then outranks receipts that were issued in between. The end of the log needs no storage, and compares correctly with
real locks under crashes, which is all that 0.3.0 promised.

`term_started`, `rejoined` and `recovered` keep version byte 2. With byte 3, 0.3.0 would have raised its minimum entry
version on replay, and then rejected all its own entries.

## What was lost

A veto that a checkpoint proved used to last for ever. Now a cold start waits 60 s for a server with a higher lock.
If more servers are stale than the table in `docs/ledger.md` allows, and the only server with a commit answers
pre-votes but cannot win in 60 s, that commit is dropped and the server halts.

## Cost

`benchmarks/ledger_messages.py`: 200 replicas in virtual time, from an entry's submission to its commit. At 530
entries a second it models saturated machines, with 20 to 80 ms for each hop inside a region.

| | 60 entries a second: p50, p99 | Messages of a mean server | 530 a second: p50, p99 |
| --- | --- | --- | --- |
| 0.3.0, two seeds | 125, 181 ms | 34 to 35 a second | 712 to 719, 953 to 971 ms |
| Two phases, one seed | 188, 240 ms | 31 | 1,779, 2,021 ms |
| With the pacing and the timeout below | 188, 240 ms | 31 | 1,362, 1,816 ms |

Under saturation the first version paced its rounds from their sending, so the wait for the endorsers came on top
of every interval. Its fixed timeout of 0.15 s would also have made all 200 servers verify each round exactly when
they were overloaded. The interval now runs from the start of a round, and the timeout grows with the batch.

`benchmarks/ledger_trust.py` gives, for a ballot at peak: endorsers 0.75 ms, the followers' checks of endorsements
0.73, signed rounds 0.27, the safety rules 0.21, and the leader's checks 0.10.

On 8 real servers, the ledger alone (28e844e against 3dd1d26) cost little. Each side ran three times on a dedicated
machine, at 40,000 a minute for 30 s with seed 9401, and every count was exact.

| | Server CPU a ballot, ms | p50, s | p99, s |
| --- | --- | --- | --- |
| One phase | 7.1 to 7.8 | 1.005 to 1.028 | 2.03 to 2.14 |
| Two phases | 7.3 to 8.0 | 0.995 to 1.038 | 1.93 to 2.15 |

On 200 machines, the median ballot's last step rose from 0.36 to 0.51 s, and a surge at first
[collapsed](surge-at-the-leader.md).

## Wrong guesses

- A new leader picked its endorsers by the lowest lag, and a server that had never answered had lag 0. After the loss
  of a region it asked the dead servers, and each round waited 0.15 s.
- A pre-vote reply stated membership as soon as the rules granted it, before the commit was on the disk. The
  simulation's P8 monitor caught that in seed 7.
- With five servers, one failed and one with fsyncs of 1.65 s, the leader stepped down for ever: an acknowledgement
  can wait for two fsyncs, which exceeds the 2.5 s timeout. A server that reports a slow disk now gets twice that.

## Tests that changed

Limits that count round trips grew by the second phase: the commit on all servers from 0.3 to 0.45 s, and the
first commit after a region's loss likewise. Tests that lose two of five servers moved to six, which has the same
margin. The passive-server tests moved from 10 to 12 servers, since `Q` rose from 6 to 7 of 10.
