# Replayed joins

## Problem

The [second review](../reviews/reviews-0.4.md#4-replayed-tickets) found that a server could replay a voter's join to the lobby, where it
displaced the voter's own ticket until the close. A join names no gateway and is never stale, so whoever has seen it can present it.

## Options

We simulated five servers, of which one holds three abandoned joins of one voter. Another voter arrives every second, and the
chosen one votes again whenever told to. The figures are virtual seconds until that voter is counted.

| The malicious server | Before, one seed | Lobby change alone, one seed | With the signature, eight seeds |
| --- | --- | --- | --- |
| Does nothing | 40 | 40 | 29 to 46 |
| Sends the root a silent ticket every 20 ms | 137 | 40 | 29 to 46 |
| Sends it, and withdraws it | 62 | 40 | 29 to 46 |
| Sends it as present | Over 600 | 40 | 29 to 52 |
| Sends one old `Hello` to every gateway each second | Over 600 | Over 600 | 34 to 120 |
| Sends three | Over 600 | Over 600 | 34 to 72 |

At 100 voters a second, with the ticket sent to every lobby, the voter missed three rosters and was counted after 12 s in both of two runs.

**Wrong guess.** We expected the lobby change to suffice: one ticket for each gateway, and a random draw between those that are
refreshed. But a ticket holds the whole join, so the server can connect as a device. The voter's own gateway then submits the replay,
and three old joins use up the voter's three casts there. Only the device can tell its `Hello` from a copy.

| Option | Result |
| --- | --- |
| The device signs its gateway and a recent ledger size, and the ticket carries that | Not built. A cold `Hello` knows no ledger size, a wait of 270 s would need renewals, and each lobby and coordinator would verify it. A gateway could still replay its own signature while that is recent. |
| A rank that rotates with the root, without storing displaced tickets | Not built. A withdrawal before each handover would restart the voter's penalty. |
| **One ticket for each gateway, and a `Hello` that is signed for its gateway** | Built. The signature stays at the gateway, so a server can compete only under its own name. |

## Cost

A device signs once for each `Hello`, 57 µs in Python. The frame grows by 66 bytes. A gateway verifies the signature only if the
voter has another cast there or an absence, because a replay without either can cost the voter no more than the roster that
records the first absence. We did not measure the peak again.

## Bounding the failures

Those changes left three attacks without a bound. A replay could win any number of draws. A malicious lobby could add an old
join to its rosters, and a malicious coordinator could reserve a voter without any join. With three voters a second, each
of the last two kept the chosen voter uncounted for a whole cast. That voter is now counted within 60 s.

| Option | Assessment |
| --- | --- |
| Charge absences to the coordinator's failure score | Not built. At the peak a suspension ends after 30 s, and voters could have honest servers suspended. |
| Reservations that are not exclusive | Not built. One voter who is counted elsewhere would then expose a whole cluster. |
| The joins in `cluster_opened` | Not built. It adds 20 signatures to each cluster, and an old join would still pass. |
| Never again the same coordinator | Not built. A voter with a bad connection would run out of servers. |
| **The ledger bars a coordinator that has two of the voter's last `2f` failures** | Built. It bars at most `f`, and after `2f` malicious reservations in a row it bars them all. |
| **After two failures, the device signs a hash of them and its gateway** | Built. It is the fresh signature that we rejected above, but only these voters pay for it. |

The hash includes each failure's ledger index and cluster ID. With the last cluster's ID alone, a malicious gateway could collect
signatures for its own future clusters. A gateway no longer verifies a `Hello` because of an absence, and that test is gone.

A ballot without failures costs a dictionary look-up in the gateway, the lobby and the coordinator, and an intersection for each
opening. Against the ticket that is replayed as present, eight seeds took 33 to 79 s. They took 29 to 52 s in the table above,
on an earlier lobby, so this shows no gain: the bound matters only after two lost draws.

## What remains

By reading:

- Each failure with an honest coordinator can lift one bar.
- A malicious leader can omit a voter's gateway from the live servers. No rule counts that for one voter; we did not script it.

## A leader that takes one voter's clusters

A leader could reassign or preempt only a chosen voter's clusters, and dissolve them. Most clusters succeeded, so it stayed the leader.

| Option | Assessment |
| --- | --- |
| Rotate the leader | Not built. Every election would pay for the view changes. |
| Bar the successor too | Not built. The leader can appoint an honest one last. |
| Depose a leader under which any voter fails repeatedly | Not built. One voter who never deals could depose every leader. |
| **Count the leader's own interventions for each uncounted voter** | Built, in `node/lifecycle/takeovers.py`. It needs no entry or verdict. |

A takeover is a reassignment, the leader's abort request, or an adoption or another opening that precedes the coordinator's.
Servers suspect the leader at the next multiple of 20 s once it has `2f + 1` of them, from more than `f` first coordinators. Malicious
coordinators alone thus depose nobody, and after `2f` failed reservations the bars force a further coordinator. A false suspicion needs an
honest coordinator's failure too, and costs one view change.

In `tests/simulation/test_takeovers.py`, with five servers, the voter had no receipt after 120 s under either attack, and now has one.
An empty opening of the leader's own did not keep the voter out even before, presumably since it got the leader suspended. It counts all the same,
because at the peak a suspension ends within seconds.

## Tests

For the first change, `tests/simulation/test_replayed_joins.py` had 14 cases, of which 12 failed before. The withdrawn replay passed within its 60 s, and
one case admits a valid signature. We first gave the present replay 60 s too, which the lost draws exceeded. Its limit is now the
cast's own 285 s.
