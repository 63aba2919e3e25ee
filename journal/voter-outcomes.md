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

## Not covered

One lying gateway can still say `too_few_voters` before the deal. The device then erases its join, so "not
saved" is true, but the stated cause is not.
