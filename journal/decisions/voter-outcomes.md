# No wrong outcome

## Problem

A device could say "not saved" to a counted voter in four ways.

1. It took `ElectionClosed` as the end of its seat, so a gateway could withhold the receipt and send the close.
2. It took `GraceEnded` in a `Welcome` or a refusal as "no ballot is saved". One gateway could omit the
   receipt, and an honest one sent it while the voter's cluster was still open.
3. A device that began after the closing time read "not saved" while the voter's first device waited in the
   lobby. No ledger state shows that wait.
4. A gateway counted as current for 1.5 s after it was cut off, and refused a code that had just been granted.

Separately, an outage counted toward the 270 s of `too_few_voters`, and one late heartbeat withdrew a ticket.
Of the 20 cases in `tests/{protocol,simulation}/test_outcomes.py`, 19 failed before the change.

## Proof that a cluster never opened

The ledger has inclusion proofs only.

| Option | Assessment |
| --- | --- |
| A state root with absence proofs | A new format, and hashing on every commit. |
| Always "unknown" after the close | Right, but no voter could ever learn that no ballot is saved. |
| `f + 1` signed statements in one frame | A new exchange between servers, to save the device `f` connections. |
| **The end of the grace from `f + 1` gateways** | Chosen. The device already counts gateways for other refusals. |

An honest gateway sends it only for a voter who is neither counted nor reserved. No cluster opens after
`GraceEnded`, so the statement is final, needs no barrier, and need not wait for the close. It is agreement over
pinned TLS connections, not a proof that the voter could show to anyone.

For case 3 we considered holding the second device until the grace ends. That is up to five minutes on a
loading screen for every late visitor, so the device now has the reason `too_late`, which claims nothing.

## Read barriers

A barrier on every `Open` would add up to 1 s to each page load. But the device, not the gateway, compared the
voter's key, so the gateway did not know which `Welcome` was a refusal. `Open` now has the device's public key.
Only a differing key and the grace wait. After the grace no amendment is accepted, and nothing waits.

## Outage time

We first meant to subtract outages from the wait. The device gives up after 285 s of wall time (P4), and the
lobby holds everyone for 20 s after an outage, so any outage leaves less than 270 s. The rule is therefore
simpler: a wait that met an outage is never `too_few_voters`. The ledger's outages decide, since a device
changes gateways and a restarted gateway remembers nothing. The ticket stays until 280 s, because a device
that gives up in the middle of a round can stall its cluster.

## A false `too_few_voters`

One gateway could say it before the deal. "Not saved" was true, but the cause was not, and the page advises waiting for a
busier time. Near the close that costs the vote, so we count it as a wrong outcome.

Always requiring `f + 1` gateways fails with honest servers: each further gateway waits 5 s, and a cast has only 15 s left.
One gateway therefore suffices once no other could help: after 265 s on the device's clock, or with the proven end of the grace.

## Receipts that a recovery dropped

Such a receipt verifies forever, so one server could keep its member from voting again. The Python client did so by itself,
since its stored receipt answered every later cast.

| Option | Assessment |
| --- | --- |
| The receipt names its recoveries | Useless: the device does not know the current number. |
| A recent checkpoint | Checkpoints have no time, and a signed nonce would cost a quorum's signatures for each look-up. |
| `f + 1` gateways for every receipt | Four more connections on every cast. |
| **`f + 1`, except for the client's own deal of the last 285 s** | Chosen. That receipt cannot be older than the deal. |

The servers must agree on the entry, or a dropped receipt could pass beside the member's new one. A new cast over a stored
receipt states one more exposure, since a malicious gateway can hide the receipt and seat the device.

**Wrong guess.** We took repeated casts to be outside the latency. They are 1% of a trace, and so set its p99. With `f = 4` they took
2.3 s at a round trip of 91 ms, in virtual time: five connections in series, with a backoff between them. Without the backoff
that is still 15 round trips. The client now asks `1.5 f` other servers at once, which makes it 6, also with one of four regions
silent. A client that has just fetched its receipt answers a cast at once.

What remains: `--resume`, a reloaded receipt screen and a receipt file repeat what was fetched earlier. A lost server that
runs again counts toward `f`, because a server without a quorum still serves receipts.

The export's checkpoint now needs agreement too. The largest of `f + 1` would not do, since a dropped branch can be the longest.

## Invalid rosters

Any server can send a roster for a join that it has seen, through every gateway. With invalid ones, 382 of 400 casts were saved, the
slowest after 271 s. Verifying rosters at the gateway would cost every ballot, so the device replaces its join instead: 400 were saved, the
slowest after 72 s, against 66 s for a lobby that only drops tickets. A reloaded page has no choice, and keeps its join.
