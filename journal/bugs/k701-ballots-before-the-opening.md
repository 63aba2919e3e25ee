# K701: ballots were counted before the opening

A model tester found it on 0.6.0's processes. An hour before the opening, modified clients sent a Hello with a random `cluster_id`, and deposited. The ballots were counted, and the record verified.

## Cause

Only the gateway checked the opening, and not for a Hello that claims a seat.

## Fix

Every ballot needs an honest server's attestation, of its deposit or of its cluster's joins. Both now require `ElectionClock.may_attest_ballots`. The gateway also refuses such a Hello with `not_open`.

The ledger cannot enforce it: the first tick after the opening may commit after the first ballot, and waiting for it would delay every election's first members.
The record shows only each subtotal's date, which is one server's clock. `ruvera verify` reports the ballots that are dated before the opening, without changing its exit status, since one server could otherwise spoil a record.

Cost: an attester whose reading of the majority's time is behind the gateway's ignores the first request, and answers its repetition.

## What else a claimed seat skips

| Check at the gateway | Where else it holds |
| --- | --- |
| The end of the grace | Holders check it, and the ledger rejects entries after its record. Attesters did not: K791, below. |
| The join's proofs | The cast never reaches a lobby. Its deposit is verified by the gateway, the holders and the trustees. |
| The code, a revocation, a postal mark, a cancellation | `authenticate_hello` precedes the claim, and the ledger checks the key. |
| The pause after a recovery | The ledger rejects the deposit. |
| The queue | Nowhere: a modified client skips it, as the threat model says. |
| `too_late`, for a member who began in the grace | Only in the client (K200). |

Those rows are from reading the code.

## K791: a cluster after the grace

The model tester of this fix showed that its table had overlooked a case. Only the coordinator checked the grace of a cluster. After an outage `grace_ended` waits for 60 s, and one malicious server then had 13 ballots counted that began 9 s after the deadline.
`may_attest_ballots` now covers both ends. Cost: a roster that a coordinator sends in the last moment does not open if the attesters' grace has expired first. Its members then depend on their deposits.

## Tests

`tests/simulation/test_before_opening.py`, and `tests/audit/test_verify.py::test_ballots_that_are_dated_before_the_opening_are_reported`.
