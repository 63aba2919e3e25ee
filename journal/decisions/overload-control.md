# Ten times the peak, and beyond

## Problem

200 one-core servers held 200,000 ballots a minute and collapsed at 400,000. The processes used only
47% of their cores, which misled us at first: `/proc/stat` showed the machines 87 to 100% busy, the
rest being tunnels and steal time. Packets cost as much as Python did.

## Attempts at 400,000 a minute

One run each, 288 device cores unless stated. Machine time did not allow a run for each change, so
**the gains of the changes within one row are not separated**. Every count was exact.

| Commit | Changes | Load, s | p50, s | p99, s | No receipt |
| --- | --- | --- | --- | --- | --- |
| `0d3b3cb` | None (includes 70 s at lower rates) | 60 | 8.0 | 69.6 | 49,175 |
| `69c26ad` | Concurrency limit, one copy of a round per region, [local clusters](local-clusters.md) | 70 | 9.5 | 78.5 | 154,085 |
| `f67ddc0` | Gap fetches wait, are bounded and ask the leader last (the run opened late) | 60 | 9.8 | 72.7 | 97,228 |
| `05edd41` | Submissions in acknowledgements, longer rounds and relay batches, a higher minimum limit | 50 | 2.70 | 5.38 | 1 |
| `5ecaca1` | Fewer clock reports; the whole roll | 300 | 3.23 | 6.88 | 0 |
| `0bd3b16` | A join is verified once on each server; 432 device cores; another seed | 300 | 2.83 | 5.87 | 8 |

- We guessed that the followers were the limit and worked on them first. It was the leader: followers
  took late rounds for lost ones and fetched them, so the leader sent 19 MB/s instead of 2.5.
- With that fixed, the leader still handled 1,800 packets a second each way, and its lag made every
  gateway shed load. Fewer messages (about 950 packets) ended the collapse.
- Asking the leader last broke the dead-relay test, since only the leader may have the round. Small
  gaps ask it second again.
- The 6 s target is met narrowly, and part of the last gain is probably the larger load generator.
  p99 was higher in the last two minutes than in the first three. The earlier whole-roll run had slow
  periods throughout, so bursts are the likely cause, but we did not rule out the ledger's size.
- A server peaked at 509 MB in the first run. The mapped roll shrank from 192 to 80 MB.

## 800,000 a minute

Refusing voters only while the event loop lags misses queues in the network and at the leader, so a
gateway now limits its concurrent voters by the lag that the leader reports. Goodput was 287,000 a
minute, and 300,000 after admitting more of the devices that had finished TLS and doubling the
retry-after. That is 75%, short of 80%. Refused connections still cost packets (steal time rose from 5
to 18%). Next to try: a steeper client backoff, and a roster with one shared Merkle multiproof.

## Other runs

- 40 servers at peak (`7f9776b`), with the leader's region partitioned for 30 s and then a power loss
  on all servers: exact count, every connected honest voter got a receipt, and receipts resumed about
  10 s after the power loss.
- **The 1,000-machine run gave no result.** The machines started and got the code, but the start
  command came late and reached them after the manifest's opening time. The machine time ran out before
  any report was written, so we do not know whether the system works at that size. Next time, allow
  11 minutes to start, 2.5 to copy and 2 between the start command and the opening.
- 10,000 simulation seeds (0 to 9,999) passed at `0bd3b16`.
- A test run hung after Ctrl-C: the interrupt left a future's lock held. It hung in 8 of 1,500 tries
  before `f2df962` and in none of 1,500 after it.

## The backoff that never ran (`dc19b28`)

At 800,000 a minute a server handled about 1,750 packets a second each way, against 450 to 1,000 at 400,000.
That was far more refusals than the client's backoff allows. The delay after a reset ran inside the hedged
request, so the hedge timer opened the next connection within 5 s anyway.

| | Before | After |
| --- | --- | --- |
| Connections of a cast that is always reset: Python; browser | 40; 248 | 12; 25 |
| Receipts a minute, 4 servers on one machine at 80,000 casts, alternating | 25,214 (contended host), 33,914, 30,998 | 34,914, 35,420, 32,268 |
| Receipts a minute, 200 servers at 800,000 (with every other change up to `e8cc3c6`) | 300,000 | 401,600 |

A follow-up made each failed hedge quadruple the delay, which refused voters after a paused majority.
Resets that arrive together now count once (`be11f9a`).

**Not built.** A ballot takes 31.6 packets on loopback, 13 of them bare acknowledgements. Socket options
could save about two for every client, which is near 2% of a server's machine.

## Each change by itself

`python -m benchmarks.ledger_messages`: 200 simulated replicas, 530 entries a second, mean of three seeds.
It counts messages and models no CPU limit, so it does not reproduce the collapse.

| Disabled | Leader receives, a second | All servers send | Commit p50, s |
| --- | --- | --- | --- |
| Nothing | 241 | 4,261 | 0.61 |
| Submissions in acknowledgements | 710 | 4,506 | 0.45 |
| Longer rounds | 995 | 12,223 | 0.48 |
| Longer relay batches | 840 | 4,852 | 0.58 |
| Longer wait before a fetch | 241 | 4,577 | 0.61 |

Eight servers on a dedicated machine at `0c59ef2`, `ruvera trace --voters 12000 --seed 5103 --return-delay-s 1`:

| Disabled | Server CPU, ms | p50, s | p99, s |
| --- | --- | --- | --- |
| Nothing | 8.0, 8.1, 7.5 | 1.24, 1.24, 1.23 | 3.00, 2.97, 3.23 |
| One verification of a join on each server | 8.5, 8.3, 8.0 | 1.27, 1.26, 1.24 | 3.07, 2.98, 2.99 |
| Garbage collector settings | 8.1, 8.1, 7.8 | 1.24, 1.25, 1.22 | 3.09, 3.12, 3.24 |
| Those, and gateway-local clusters | 7.9, 8.3, 8.3 | 1.15, 1.17, 1.17 | 2.80, 2.86, 2.72 |

The collector settings remove pauses of 60 to 90 ms, but their gain here is within the noise. **At 8 servers,
local clusters cost 0.3 s of p99 and save little CPU**, so their threshold of 70 tickets a second is probably
too low there. We did not test a higher one. The concurrency limit, one copy of a round for each region and
the rarer clock reports remain unmeasured by themselves.

## Ledger size

The slow fourth minute of the earlier whole-roll run had 431,000 casts, against 356,000 to 410,000 in the
others. With equal minutes (`e8cc3c6`), p99 was 6.15 s on an empty ledger and 4.82 s on a full one.

One device of that run had a round trip of 5,045 ms, and its host had one device unfinished when we stopped
it. The simulated link delays the first request by two round trips, just past the server's 10 s limit, which
is now 20 s. The missing report left that run's count unchecked. Next time, wait for the client's deadline.

Four minutes of peak traffic on 8 servers (0.1.0, an otherwise idle machine) had a p99 of 2.98 s. So the 25 s
and 132 s in [one-machine-figures.md](../measurements/one-machine-figures.md) did not come from the runs' length.

## Fleet

The machine time left after the [failed run](arrival-tokens.md) allowed 200 servers and 100 one-core device
hosts, not 800. That run is in `docs/performance.md`.
