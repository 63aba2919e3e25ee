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
