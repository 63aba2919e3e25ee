# Cheaper rounds: all servers or a fast subset

## Problem

On 200 one-core machines at 40,000 ballots a minute, a ballot cost 42 ms of server CPU. In the
followers' profiles, ledger messages took 16% and storage about 17%. With 60 entries a second the
cost is per round: 19 rounds a second, each with three messages, two checks of the leader's
signature, an fsync and a signature on every server.

Roofline: every server must receive and judge each entry, which is 45 KB/s and 150 signature checks a
second. Only 101 must fsync and sign. Latency cannot be under the round trip to the leader plus the
leader's to a majority, about 90 ms. With one round in flight, that is one message a round on 99
servers and two on 101: about 25 messages a second on the mean server, against 55.

## Options

Each row adds to the one above, at 60 entries a second without election rules. The counts are the
range of three seeds of `python -m benchmarks.ledger_messages --rate 60`, 200 servers in virtual time.

| Design | Commit | Messages/s | KB/s | Writes/s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Rounds by timer | `5e1af6a` | 55 | 182 | 18.7 | 118-129 | 179-180 |
| A round waits for the last checkpoint and announces it | `b77b39a` | 37-38 | 175 | 18.0 | 124-127 | 182-183 |
| 79 passive servers fsync and sign every 0.25 s | `df2035b` | 34-35 | 176 | 13.2 | 124-125 | 181-182 |
| Those 79 receive only a batch every 0.25 s | `811fc87` | 27-29 | 139 | 12.5 | 125-132 | 374-391 |

CPU time is from three alternating runs of `python -m benchmarks.ledger_fan_out --servers 100 --rate
60 --group-size 17`, on an idle 32-core machine. The data was on tmpfs, which understates an fsync.
The third row was measured at `f49bec0`, before the last fix below.

| Design | Mean server, % of a core | Busiest, % | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Rounds by timer | 3.46, 3.16, 3.15 | 14.4, 14.1, 13.6 | 145, 144, 145 | 210, 209, 206 |
| Announcement in the round | 2.37, 2.23, 2.30 | 11.3, 10.5, 10.9 | 154, 152, 153 | 223, 217, 224 |
| Passive servers | 2.10, 2.09, 2.09 | 11.1, 10.7, 10.2 | 156, 154, 154 | 229, 225, 226 |
| Batches | 1.82, 1.83, 1.84 | 9.9, 10.3, 10.6 | 162, 167, 165 | 456, 484, 478 |

## Choice

Passive servers, which still receive every round. Scaled to 200 servers at peak, the announcement
saves 2.6 ms a ballot and adds 8 ms to a commit; passive servers save 0.6 ms and add 1 ms.

This departs from the design, which proposed batches. They save another 0.8 ms a ballot but add 250 ms
to the p99 of each of a voter's two commits, because every server is a gateway. `75a0f68` reverts them.

## Failures and wrong guesses

- We expected the wait for the checkpoint to cut 19 rounds a second to 12. With a majority within
  50 ms it cuts almost none. The whole gain is the third message.
- The first version named passive servers in any round. After a short burst their write stayed
  deferred until the next heartbeat, and they were silent for 0.47 s. A scenario with a congested disk
  then lost the server altogether. Only a round that announces a checkpoint now names any.
- A comment claimed that the leader sent a round before judging it. The transport flushes only when
  the callback returns, so the two were sequential. With the judging deferred, at `--servers 24 --rate
  530 --judge-us 600`, p50 went from 411, 393, 410 ms to 404, 385, 389 ms. We expected 57 ms. The
  benchmark injects its delays by timers in the sender, which the judging still blocks, so it can show
  at most one one-way delay. We keep the fix on that argument; the ranges overlap.

## Not built

| Idea | Why not |
| --- | --- |
| Checkpoints without signatures, fetched on demand | They are two thirds of the bytes, but by the fleet's figures a message costs about as much as 2 KB. A gateway owes 3 receipts a second, each of which would wait for a fetch. |
| One attester's signature for many subtotals | Even at 600,000 a minute a server attests 10 a second, so a batch of 0.1 s holds one. |
| Passive servers take verdicts from a verified checkpoint | It pays from 20 subtotals a round. By arithmetic it saves 4% of the mean process at 400,000 a minute. With only 121 signers at that load, the simulated p50 rose from 712-719 to 749-760 ms. |
| `f + 1` servers judge and sign a round for all others | It would remove most of the 18% that attestations took at that load, and assumes no more than the attesters do. It breaks the rule that a signer has judged, or has verified a checkpoint. |
