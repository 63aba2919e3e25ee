# Roles on as few servers as the load needs

## Problem

On 200 one-core servers at 40,000 a minute, a ballot cost 37 ms of server CPU, against a target of 18.
A server used about 8% of a core for the ledger, attesting and timers, plus 11 ms for each ballot of its
gateway. In a surge that slope was 5.7 ms, so much of it is wake-ups and cold caches.

## Design

1. **Primaries.** Eight servers of each region take the devices, lobbies, clusters and evidence. They
   follow from the manifest and the time, so a device needs no redirect. A device cannot know the load:
   a full primary closes its connection before TLS, and the device tries another server. Failover is
   unchanged, and uses all servers. Estimate: 4 to 6 ms.
2. **Standby.** A passive follower without a cast or a role gets the leader's rounds, unchanged, together
   with each full round, and fsyncs once a second. About 66 of 200 servers qualify. Estimate: 1 to 2 ms.

## Measurements

All are in virtual time with 200 servers, one run each. They exclude CPU time, so they show neither the
gain from warm caches nor queueing on a primary. These runs ended before the close, without a count.
The fault runs checked that each receipt's voter is in exactly one subtotal.

`ruvera trace --step 40000:12 --step 10000:5`, counted over seconds 3 to 7. A wake-up is an event
over 0.5 ms after the server's last. A write is a batch of messages on one link.

| For each ballot | Wake-ups | fsyncs | Messages | Writes | KB between servers | p50 / p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 1: every server | 23.5 | 3.90 | 16.5 | 16.2 | 67.5 | 1.07 / 1.79 |
| Primaries | 20.9 | 3.88 | 15.6 | 14.4 | 63.0 | 1.03 / 1.80 |
| And standby, on a later base | 19.0 | 3.60 | 15.3 | 12.5 | 62.5 | 1.02 / 1.96 |
| Seed 2: every server | 28.3 | 5.34 | 20.3 | 20.0 | 82.4 | 1.07 / 1.93 |
| Primaries and standby | 24.0 | 4.89 | 19.1 | 16.3 | 78.6 | 1.03 / 1.90 |

We did not explain the 1.96 s; two clusters decide that percentile. The wake-ups are worth 1 to 2 ms.
A standby server has 20 a second, a signer 52, and a primary 140 to 340.

p99 in seconds of the casts in the 3 s before, and the 5 s after, a fault of the busiest region. Nobody
was exposed or left without a receipt.

| Fault | Every server | Primaries and standby | With the leader: every server | Primaries and standby |
| --- | --- | --- | --- | --- |
| Kill | 2.61, 1.95 | 2.52, 1.91 | 3.50, 1.97 | 3.45, 1.94 |
| Pause | 3.19, 2.55 | 3.10, 2.55 | 3.33, 2.58 | 3.39, 2.59 |
| Cut | 3.08, 2.12 | 3.09, 2.10 | 3.79, 2.37 | 3.47, 2.48 |

In the first 1.5 s of a step from 40,000 to 400,000 a minute on cold connections, p50 / p99 were
1.28 / 4.11 s, against 1.32 / 4.01 s. The primaries refused 8,353 connections, for 11,781 accepted ones.

**By our estimate, this design misses the target.** 123 servers still fsync and sign each round, and all 200
apply each entry. Rounds are 70% of the bytes between servers, and 40% of the handlers' time with warm
caches and without signature checks.

## Costs

- A full primary also refuses the HTTP API, since nothing tells its clients apart before TLS. In a surge
  that is most new connections to 32 servers.
- An overflowing device loses a round trip.
- The leader is a primary in one turn of six. It refers open pages to others, but serves cold casts.
- A failed primary affects an eighth of its region's devices instead of a fiftieth. In a turn in which
  all four malicious servers are primaries, about half of the clusters have one as an attester.
- A certificate is overdue after any loss of too many signers, since no periodic round has all sign.
  With 24 servers, the next commit took 0.18 to 0.66 s (mean 0.52) instead of 0.20 to 0.66 (0.38). Before
  the leader let all servers sign for 0.5 s after an overdue certificate, it took up to 0.9 s.

## Wrong guess

At first any session kept a server off standby, and only 5 to 12 of 77 passive servers qualified. The
leader was a primary, and its redirected pages had spread over all others.

## Not built

- **One batch a second.** A standby server's lease of 0.4 s would lapse between batches, and a malicious
  candidate could then raise its term. A longer lease would delay each election that needs its vote.
  It would save an estimated 0.5 ms more.
- **A redirect after TLS** would keep the API open, but cost about 2 ms for most ballots of a surge.
- **Batches without their superseded certificates** would save about 4 KB, and need another signed format.

## On 200 machines, and the decision

Each side ran once at 40,000 a minute, with the leader in the busiest region. The figures are whole machines,
tunnels included. Both runs ended before the close, so neither has a count.

| Roles | Commit | Cores | MB a second | Packets a second |
| --- | --- | --- | --- | --- |
| On every server | 847c038 | 45.0 | 57.9 | 28,839 |
| On primaries, with standby | 917a1da, before its rebase | 40.3 | 53.1 | 24,422 |

**Roles stay on every server.** The gain is 10% of the CPU, where the target needs 50%. It costs 640 lines, closes
the API of a full primary, and was not tried in a surge on real machines. The losing side is in the history, at
5656f93. Only its referral of the leader's open pages was kept (`surge-at-the-leader.md`).
