# How the servers record deposits and assemble sets

**Problem.** A member may leave 3 s after the cast. A gateway requests a deposit after 2 s, which leaves one second for a round trip
to the device, an fsync on five holders and a commit, even if a holder or a region has just failed. Sets must not delay peer receipts.

## Holders

| Option | Result |
| --- | --- |
| Reuse the replication of a cluster's evidence | Rejected. It is tied to an open cluster and its coordinator, and replaces a silent holder after 0.4 s, or 1 s under load. That would use up the second. |
| Send to the five holders and three spares at once | **Chosen.** The leader needs 1.5 s to notice a failure, and until then the spares cover any one of three regions. It costs 60% more verification and disk. The spares are omitted in a surge with lagging servers. |
| Batch on a lobby's server for 250 ms, as the design said | Not built: it adds a hop and a server that can fail. A gateway sends two batches at once, and only further deposits wait up to 250 ms. So 200 gateways at the full rate make up to 300 entries a second, with about one deposit each. That is not measured. |

In virtual time, with 8 servers, 30 ms between regions, devices at 70 ms, two casts a second and a power loss among them (64 casts each):

| Lost | Stay: median | Maximum |
| --- | --- | --- |
| Nothing | 2.40 s | 2.55 s |
| One server | 2.44 s | 2.59 s |
| A region | 2.40 s | 2.78 s |
| The leader's region | 2.45 s | 3.32 s; 2 casts over 3 s, probably for the leader's election |

On real processes (8 servers, 4 trustees, a busy machine, one run each), a region was killed for 10 s and every member left after 3 to 60 s.
At 200 casts a minute all 133 were counted, with a p99 stay of 2.64 s. At 4,000 a minute with 30% slow devices, 1,638 of 1,667 were counted:
each of the other 29 had a round trip of over 1.2 s, and left before 3 s plus six round trips. Devices under 300 ms stayed at most 2.90 s.

The 2 s count from the device's own cast, not from its admission, so a failover does not restart them.

A holder can never delete an attested deposit before the result, since its entry may commit at any time. It instead limits each sender to
100 batches in five minutes that no entry names. The first version freed that quota only for recorded deposits. An honest gateway could then
have exhausted it with fallbacks whose voters a peer cluster had counted first.

## Copies

The design copies a deposit that waits for 60 s like committed evidence: to a backup, to archives, and to substitutes of lost holders.
Instead **every server** copies it. Few deposits wait that long (the reserve, or the exposed voters while trustees are down), and a yes/no
deposit has 1.3 KB. No server then needs to know who substitutes for whom, and a trustee can ask any. With trustees down for long and large
ballots it costs more disk: 24 KB for each waiting reference deposit, on every server. The shares are encrypted, and a malicious server could request them anyway.

## Sets

- The design has the leader assemble the evidence. The leader's load delays every receipt, so the set's ID selects another live server.
- Verifying a set at once would block a server for about 0.5 s. In slices, a set of 916 yes/no deposits took a median of 5.8 ms and at most 18 ms of CPU at a time.
  A holder's full batch of 50 is not sliced, and took up to 51 ms.
- A device that only waits for a set leaves the admitted casts. Otherwise lost trustees would fill the concurrency limit, and stop the peer clusters.

## Recoveries

A recovery aborts every cluster without a `cluster_aborted` entry. A test with an open cluster showed that its devices refused the `recovered` entry
as an exclusion, and so never finished their cast. They now accept it as an exposing abort. They cannot tell whether it is older than their seat, but a replayed one
only makes a device deposit a fallback, which a gateway can request anyway.

## Trustees' requests

Signing each body would identify a trustee only after its request had waited among the readers'. A header token, signed once for each server, is checked
before the queue, and also covers the mirror's routes. It can be replayed only by that server, to itself. A flood can still delay a trustee's TLS handshake,
which precedes the token.
