# Ninth review of release 0.4.0

The reviewer, a model, wrote none of the code, so this is no expert audit. It began with what the [earlier reviews](reviews-0.4.md) had read least:
`crypto/`, the operators' keys, the coordinator and the attesters, both devices, the pages, the audit, the HTTP API and the codes files.
It found no fork, wrong count, second total or leaked ballot. Each fault needs one malicious server of five.

| | Fault | Claim that it breaks | Test |
| --- | --- | --- | --- |
| 1 | One operator's signing key crashes the leader | The result is obtainable; P4 | `test_signing_key_outside_the_prime_order_subgroup_is_refused` |
| 2 | A leader has an honest follower deny a receipt | No wrong outcome | `tests/server/test_stale_follower.py` |
| 3 | A gateway refuses a reserved voter by citing the end of the grace | No refusal ends a cast that could succeed | `test_gateway_cannot_refuse_a_reserved_voter_by_citing_the_end_of_the_grace` |
| 4 | One refusal ends a cast after 265 s, but seats are given until 275 s | The same, for those 10 s | **Not fixed** |
| 5 | One server has the code screen say that voting has closed | None: status is one server's claim | `web/tests/unit/schedule.test.ts` |
| 6 | One server's response aborts `ruvera status` | None | `test_extreme_status_value_does_not_abort_the_command`, `test_refusal_does_not_end_the_search_for_a_quorum` |

We reproduced 1, 2, 3 and 6 before their fixes. We found 4 and 5 by reading.

## 1. Signing keys

The eighth review checked the certificate and the exchange key, but nothing checked `signing_key`. A leader also converts that key to X25519, for the
MAC of acknowledgements. libsodium refuses a point outside the prime-order subgroup, and its exception aborts the process.

**Wrong guess.** We first tried a key of small order, and bytes that are no point. Those cannot sign, so their server never rejoins, and the leader
ignores it. But an honest key plus a point of order 4 signs validly for every fourth nonce. In the simulation that server stayed away until 24 ballots were
counted. It then rejoined, and the leader crashed. By reading, so would each later leader, and the manifest cannot change.

`manifest create` and each server's start now require a point of the prime-order subgroup. That is libsodium's own condition, so the conversion cannot fail.
An operator supplies no further input.

## 2. Denials over HTTP

**The design assumed that a live server knows the commits.** Gateways had a read barrier, but the HTTP API only required liveness, which the leader decides.
On loopback, a leader kept signing one old heartbeat for one follower, and ran the election to its result with the other three. The follower
still reported a quorum, and answered all nine of our requests from its old ledger, among them `no_receipt` for a counted voter. With the leader's
own answer, each would have had the agreement of `f + 1` servers. By reading:

- `ruvera receipt` and the helpdesk tell a counted member that there is no ballot, or that a reissued code is not on the roll.
- `amend revoke` tells the officer that a valid, reissued code is already revoked.
- `ruvera result` says that there is no result, and `amend resume` that no recovery awaits the officer.

`StateReader` now passes a read barrier before each answer that a later commit could reverse. All nine requests get a 503.

| Option | Assessment |
| --- | --- |
| A new barrier for each request | Not built. Barriers are 1 s apart, so the 62 pages of `/v1/voted` for 2,000,000 members would take a minute. |
| **A barrier serves for 1 s after its request** | Built. An answer can thus be 1 s old, and consecutive requests do not wait for the interval. |
| **A new barrier before an amendment's rejection** | Built. The officer's previous amendment may be younger than 1 s. |

Before the closing time, "no result" needs no barrier. A server without a quorum now also withholds a voter's key, which may have been replaced.
The ledger's pages, the checkpoint and the turnout can still be old; no outcome rests on those.

## 3 and 4. Too few voters

One gateway's `too_few_voters` sufficed with the proven end of the grace, because no cluster opens after it. But one that opened just before still waits
for its deals. The gateway withheld the roster, cited the entry, and the cast ended. The device now needs `f + 1` gateways, and counts `closed` toward them.
In the same script it gets its receipt. The gateway can still stall instead, as the threat model says.

**Not fixed.** One gateway also suffices after 265 s. An honest one refuses at 270 s, and gives the last seat at 275 s. The device could instead
move on, and report the refusal at its deadline. That delays each honest refusal by 15 s and sends the lobby one more ticket, so it needs the lobby's sweeps.

## 5 and 6. Status

A member who reads "Voting closed" on the code screen may never enter a code. The voter page now needs `f + 1` servers for any period but `open`, and for a
closing time that has passed. Before the opening time its own clock suffices. So an open election costs no further request.
One server can still overstate the closing time there, and keep an open status page from the result until it is reloaded.

`ruvera status` failed on a time that it could not format, and on one server's 4xx while it searched for a quorum. It now asks the next server.
A 4xx from the first server that it asks still ends the command.

## Each claim

By reading, unless a fault is named.

| Claim | Tried | Result |
| --- | --- | --- |
| P1; a receipt is final | Rogue keys: certificates list separate signatures, so no key can cancel another, and a copied key is refused. A receipt that servers accept and the page refuses. | Held |
| P2; who can read a ballot | An exchange key derived from an honest server's. A complaint as a decryption oracle. A member who copies another's keys. A coordinator's own challenge for the summed shares. | Held |
| P3, P6, P7; the count is exact | Unsigned releases. Two attested subtotals of one cluster. A draft with false coefficient commitments, which attesters do not check: the sum is compared with the ballots instead. | Held |
| P4; no wrong outcome or refusal | A stale honest server behind each route. Each refusal that one gateway may make. A boolean exposure count, to split the two devices. | Faults 2 to 4 |
| P5; one total, after the close | Dealings that lower the degree, or make a key share zero. A confirmation that outlives its dealer set. | Held |
| P8 | A follower that is ready, but stale | Fault 2 |
| The result is obtainable | Each of an operator's keys. A certificate that can issue others: peers compare the whole leaf. A foreign result proof for the keys' erasure. | Fault 1 |
| Anyone can verify the record | A padded draft or entry that exceeds a record's line: parts have at most 256 KiB. An entry whose JSON does not restore its bytes. Markup in the certificate. | Held |
| `ruvera result` and the status page need `f + 1` | Counts of 4,299 and 4,300 digits, in a test | Held |
| Codes stay secret; the roll holds no names | File modes, the search index, the order of indexes, and codes derived from the officer's key | Held |
| Device state reveals no ballot | The stored pair keys and partial sums of both devices | Held |

## Suspected

- After a recovery, a dropped checkpoint of exactly the honest size passes the export's median. That export would fail after its retries.
- An attester accepts a roster's non-dealer under a grant that follows the opening. If a recovery drops only that grant and the subtotal is submitted again,
  `ruvera verify` may refuse its evidence.
- A restarted server that has read only one peer's clock takes that one as the median, until it reads a second.

## Not covered

Recoveries, the exposure figures, the deadline's pauses, the bounds on delay and the README's timings were not checked. Not read: the view change, the lobby's
rule, the member list's import, and the page's proofs and multiplication tables. No attack used a browser, separate processes or more than five servers.
Nobody else has reviewed these fixes.
