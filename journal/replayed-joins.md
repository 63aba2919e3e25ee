# Replayed joins

## Problem

The [second review](reviews-0.4.md#4-replayed-tickets) found that a server could replay a voter's join to the lobby, where it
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

## What remains

By reading:

- A replay wins a draw with a probability of up to `f / (f + 1)`. Each win adds an absence, whose penalty reaches 120 s.
- The draw needs the gateway's refresh, within 3 s. In heavy traffic only the backoff after three absences gives it that time.
  The grace has no backoff, a root applies none once the penalty has expired, and a coordinator's absences have a budget.
- `cluster_opened` holds no joins. A malicious coordinator can therefore reserve any voter in a cluster that succeeds, and a
  malicious lobby can add an old join to its rosters. No signature in a `Hello` prevents that.

## Tests

`tests/simulation/test_replayed_joins.py` has 14 cases, of which 12 failed before. The withdrawn replay passed within its 60 s, and
one case admits a valid signature. We first gave the present replay 60 s too, which the lost draws exceeded. Its limit is now the
cast's own 285 s.
