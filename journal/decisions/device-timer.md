# The device deposits by its own timer

**Problem.** The overloaded server owned the deposit's timer. At the start of a rush, its requests came after the members had left ([K620](../bugs/k620-late-deposit-requests.md)).
Each patch was another estimate on that server: a lead for slow devices, one for surges, early requests after stalls, a delay of 6 s above 80,000 casts a minute, and a batch of proofs with its own lead and timeout.

**Invariant.** A device that has a gateway for the first 3 s of its cast, or is redirected by one, has sent it a deposit. No deposit is proven unless a set could take it without further voters.

## The rules

| Rule | Why |
| --- | --- |
| The device deposits at `min(2 s + r, 2.5 s - r)`, from 1.5 s on | The same casts deposit as under the gateway's 2 s, and a slow device's proof still comes within 3 s. |
| It also deposits before it follows a redirect, and the gateway reads on | The next handshake can outlast the member. |
| Without a reserve certificate the deposit is exclusive | It needs no answer of any server. |
| Holders refuse an unexposed fallback below twelve, by a confirmed ledger | A certificate can be replayed. Their attestations are newer than the join, so they replace its reserve proof. |
| In the grace, ten suffice | No further member may restore the margin, and the last set needs only ten. |
| The gateway requests the upgrade of a refused fallback, or after 5 s | A malicious server of a bare quorum can fail the holders' read barriers. |
| Invalid frames make a device upgrade an unproven fallback, and keep its join | Only that join's key can upgrade it. |
| A gateway admits six casts while the reserve is incomplete | See below. |

No rule of secrecy changed: any gateway could already request a deposit. A deal still needs a proof of its own join.

## Options

| Option | Result |
| --- | --- |
| Subtract the lag from the gateway's timer | Not built. The smoothed lag trails a sudden overload. |
| Deposit right after the Hello if the Welcome said busy | Not built. At the onset no Welcome says so, and the timer covers the rest. |
| One cast in twenty is exclusive, by a draw | A model's review of the design found it unnecessary beside the constant reserve. It missed that sets during voting need a source ([K880](../bugs/k880-no-set-in-an-overload.md)). |
| Send both signatures | A gateway could record the exclusive one while the device deals. It is a mutant of the model. |
| A proof of each join for the timer's fallback | The device would again wait for the overloaded gateway. |

## The first version made a rush wholly exclusive

The first twelve deposits were on their way after 0.6 s. But the gateways verified every other cast, which could get no seat anyway, so each hop of the recording waited a second.
`benchmarks.cpu_model`, five servers at slowdown 21, 800 casts in 6 s, seeds 1 and 2:

| Admitted on a gateway without a reserve | The reserve commits after | Exclusive deposits |
| --- | --- | --- |
| No limit | 7.8; 8.3 s | 800; 800 |
| 12 | 1.9; 2.2 s | 13; 49 |
| **6** | 1.2; 1.3 s | 12; 12 |
| 4 | 1.2; 1.2 s | 12; 12 |

The queue's balancer then moved the waiting casts, and the redirect made them deposit exclusively. It now leaves them.

## The deposits that the review lost

Its emulation lost one and six sent deposits in two of eleven runs. That script was not rerun, so this cause is inferred.
A session kept reading after a redirect only if it had requested a deposit, and an unrequested one crossed the redirect. We counted the leavers, of 400, whose only deposit reached a closed session, without the limit above:

| Slowdown | Seeds | Only on a closed session | Of those, the Hello too |
| --- | --- | --- | --- |
| 21 | 1 to 4 | 8; 0; 0; 0 | 0 |
| 30 | 1 to 3 | 71; 82; 127 | 10; 6; 30 |

These include the deposits that a device sends because of the redirect. Such a deposit has no cast, so the gateway authenticates it by its own signatures.

## Measurements

"Alone" is the commit before this work with only its changes to the device's timer and the admission. Real processes: five servers share a core with nine busy loops, 798 casts come in 6 s on an empty reserve, and half of the members leave after 3 s.
The versions alternated on a shared machine. Every count was exact, and had everyone who stayed.

| Leavers counted | Seed 1 | Seed 2 | Seed 3 | Stored after 30 s |
| --- | --- | --- | --- | --- |
| Before | 82 of 389 | 48 of 387 | 108 of 413 | 0; 0; 48 |
| Alone | 389 | 387 | 413 | 0; 0; 302 |
| With the retry budget, the new admission and the held deposits | 389 | 387 | 412 | 291; 359; 345 |

In two of the three runs alone, nothing was stored after 30 s, so the limit of six does not always suffice on real processes.

The one loss had sent no deposit. A model tester saw five such among 662 with `benchmarks.overload rush`. A device without the certificate waited one response time for it, and a slow handshake had made that seconds long.
The wait now ends at 2.5 s. Seeds 3 to 5 then counted all 1,218 leavers, and had stored 34, 96 and 366 after 30 s.

The CPU model with the same rush, seeds 1 to 3:

| Reserve at the start | Uncounted of 400: before | Alone | Receipts at 30 s: before | Alone | At 60 s: before | Alone |
| --- | --- | --- | --- | --- | --- | --- |
| Empty | 246; 213; 192 | 0; 0; 0 | 0; 0; 0 | 289; 302; 258 | 388; 374; 380 | 289; 302; 272 |
| Full | 108; 142; 101 | 0; 0; 0 | 153; 138; 195 | 217; 224; 309 | 274; 267; 260 | 301; 316; 309 |

Normal load in that model, 8 servers at 20,000 a minute for 10 s, seeds 1 to 3. The same members had receipts in both.

| | Before | Alone |
| --- | --- | --- |
| p50, s | 1.14; 1.14; 1.12 | 1.13; 1.12; 1.12 |
| p99, s | 1.88; 2.18; 1.94 | 1.98; 2.07; 1.91 |
| Deposits sent, of about 3,360 casts | 43; 58; 24 | 60; 64; 65 |
| Deposits recorded | 47; 51; 32 | 36; 36; 44 |
| Server CPU for a ballot, ms | 5.52; 5.43; 5.37 | 5.48; 5.40; 5.42 |
| A device's bytes | 15,644; 15,656; 15,605 | 15,724; 15,787; 15,769 |

`tests/standing_model/gateway_phase.py` now replays the certificate of an ended reserve. It passes 20,000 seeds with 78,280 refusals, and its eleven mutants fail within 16 seeds.

## Costs

- The certificate adds 0.5 to 1% to a device's bytes with 8 servers. It has 330 bytes with 200, which were not measured.
- Far above the planned peak, every cast over 2 s sends a fallback, where a dealt one had 6 s. That was not measured.
- After a rush with no later traffic, the members of failed clusters get their receipts only after the grace. When the whole rush was exclusive, sets counted them sooner.
- A page with the certificate of an ended reserve makes a fallback, and needs one more round trip for its upgrade. If its member has left, that ballot needs a new reserve.
- Both gateways of a redirected cast may record its deposit. The ledger skips the second.
