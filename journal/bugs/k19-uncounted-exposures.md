# K19: sums that escape the exposure bound

**Found by** model reviews and the simulator. In six cases a ballot entered a further sum with too few companions.

| Case | Cause | State | Test |
| --- | --- | --- | --- |
| A new device after two sums | The ledger's count was capped at one. The third sum had 12 companions, not 20. | Fixed: no cap | `test_new_device_after_two_sums_gets_twenty_companions` |
| The page after a replaced code | Each code has its own state. | Fixed: a state inherits the sums of the member's other states | `web/tests/browser/exposure.test.ts` |
| The page after a recovery | A receipt deleted the state, and its count. | Fixed: the count stays, under a hash of the voter index | The same |
| A new device, beyond the coordinator's budget | The ledger ignored the abort. One set had 22 exposed members and no companion. | Fixed: `ExposureProved` | `test_new_devices_get_companions_after_aborts_beyond_the_coordinators_budget` |
| A new device, under a malicious coordinator | Devices checked no reservation, budget or count of the ledger. | Fixed: permits | `tests/simulation/test_skipped_proofs.py`, `tests/protocol/test_permits.py` |
| A new device after a recovery | The record of the sum is lost. | Open | `test_second_devices_get_companions_after_a_recovery_dropped_their_sum` |

## Costs

- After a recovery, a member of a dropped ballot needs companions in the browser too; see [K221](k221-dropped-voters.md).
- Two invented clusters again make a voter need 20 companions, within the budget. A malicious coordinator could already cause that by stalling two real ones.
- A browser keeps one row for each member who got a receipt in it, which shows their roll indexes. We first keyed the row by the code to hide those. A model tester
  showed that a code that is reissued after a recovery then states no exposure. Who voted is public, so the ballot's secrecy comes first.

## The budget

Without a budget, one server marks a whole small roll. So a real cluster must be told from an invented one, and its signed roster does that.

| Option | Verdict |
| --- | --- |
| Gateways submit the roster of a stalled cluster, as in 0.3.0 | Not built: a crash or an evicted cache leaves the sum unrecorded. |
| The abort's signers vouch for the roster | Not built: the same loss, and a leader could choose signers who lack it. |
| The coordinator withholds the certificate until the budget or a committed roster covers the cluster | Chosen. A lost roster then means that no sum exists. |

Older open clusters have the budget first, or a later cluster's abort could use up what an earlier one relied on. We first applied that to ledgers of 0.4.0 too, and thought it harmless.
A model reviewer showed that an upgrade then forgot a coordinator's only abort if an older cluster of its was open. A cluster from before the first entry of version 4 now keeps the old rule.

The entry has version 4. A malicious server could have stored one under 0.4.0, so the verifier accepts the verdict `malformed` for it.

A proof of 20 of 1,024 members has 6.1 KB, and costs every server 1.6 ms. Its commit overlaps the confirmations.

## A member who never dealt

A model tester showed on real processes that a member who missed two rosters, whose clusters stalled at the release, needed 20 companions. An abort's list of absent voters is no proof, and
names those who vanished after their deal too. The certificate is one, and devices already rely on it. So after 10 s without enough releases, the coordinator commits it in the same entry type, and the abort marks only its set.
The tester's script now ends with a receipt; see `test_member_who_never_dealt_is_not_exposed_by_a_stalled_release`.
Without a certificate nothing shows who is outside the set, and every reserved member is still marked.

## A malicious coordinator

It could leave members out of its opening, skip its proof, or ignore the ledger's counts in a later set.

| Option | Verdict |
| --- | --- |
| A gateway forwards a certificate only to a reserved member | Built and dropped. An opening with 8 of 12 members got 8 releases, which is the threshold. |
| A gateway checks the whole set | Not built: the coordinator can fill a roster from its own gateway. |
| A device needs a proven entry with the set | Not built: a third commit and over 6 KB of ledger for every cluster. |
| A device needs the signatures of `f + 1` holders | Chosen. They already have the draft, and acknowledge it before the certificate. |

The gateways' own proofs of [K189](k189-skipped-proof.md) are deleted, since no uncovered sum remains for them to record.

**Cost.** The wire version is 5, so a new client needs new servers. Each device verifies `f + 1` more signatures, of 66 bytes each. With `f = 4` a certificate waits for five
holders instead of two, and a silent one delays it by at least 0.4 s. In one run in virtual time, with 20 servers and 3,000 ballots a minute, the median receipt took 1.71 s instead of 1.67 s.
Of seeds 930000 to 930089, one failed before and one after: 930074, and then 930079 by [K22](k22-attacked-voters.md)'s invented marks.

## Why the rest is open

- **A recovery.** If every disk that knew the sum is gone, the servers and the new device are in the same state as if the voter had never cast. Treating everyone as exposed leaves no companions.
- **The second sum itself.** Survivors cannot tell a crashed coordinator from one that has their releases. The brief requires that they can vote again, so some sets must overlap an unpublished sum.
- **A client of 0.4.0** verifies no permit. An honest gateway does so for it, but a malicious one that serves a threshold of such members does not.
