# Review of upgraded fallbacks and the stricter restoration

A model that wrote neither change read `60b3b75d` (the [upgrade](../decisions/fallbacks-without-a-reserve.md)) and `d5ba62e7`
(the [restoration](../decisions/restored-sets.md)), and ran three probes. This is no expert audit.

**Both should stay.** It found no new way to reveal a ballot, count one twice, or replace one.

## What holds

| Question | Answer |
| --- | --- |
| Who can upgrade or downgrade? | Only the holder of the join's key. Each kind has its own digest and signature, and trustees compare the flag with the ledger's summary. |
| Can an upgraded ballot be in a peer sum? | Both devices require no seat, no exposure and the same join key, and then ignore rosters. The exceptions are finding 3 and a second device. |
| Can it be one of the ten in a second set? | No. Trustees remember voters, whatever the digest, and any two groups of `t` share `k`. |
| Is `is_exclusive` durable before the frame? | Yes in both clients, unless that write fails. A superseded tab's write throws, so it sends nothing. |
| Do the devices agree? | On the digest and the rule. After two invalid frames, the page keeps its join's key and can still upgrade; Python makes a new join and cannot. Both are safe. |
| Can a restoration count twice or replace a ballot? | No. A counted or reserved voter, a member of a set, and any other or deleted deposit prevent it. A fallback replaces only its own upgrade. |

## Findings

1. **A restoration can take the reserve from any number of fallbacks.** The documented limit says "under ten deposits". Repeated or upgraded deposits of a dropped set
   count as the reserve, so gateways request fallbacks from other members. A late restoration then takes those deposits. On a scripted ledger, 20 of 20 fallbacks stayed uncounted
   after a restoration that followed the grace, with repeated deposits and with upgrades. Upgrades thus add a case. It needs trustees who start late or a malicious one, and too few later voters.
   The certificate lists the members as `waiting`.
2. **Seed 21 of the scenario `trustees` fails**, before and after the upgrade: "voters [2, 7] stayed, but are not counted". Both had receipts, which a recovery dropped while it kept their fallbacks.
   The restored last set then took all exclusive deposits. The documented limit names only deposits made "in between", and the harness has no such cause.
3. **After a failed write, a device sends its upgrade, and deals after a restart.** Its stored state still has the undealt join. A first exclusive deposit has the same limit,
   which `docs/protocol.md` states only for the Python client. By its code, the page has it too.
4. **`_check_confirmed_sets` does not know upgrades.** After `test_connected_fallback_depositor_does_not_block_a_restoration[False]`, it raises the false violation
   "a restored set has replaced a recorded deposit". It would also excuse an unrestored set whose member has only upgraded. `has_other_deposit` should accept `compute_fallback_digest` of the recorded digest.

## Changed tests

| Change | Verdict |
| --- | --- |
| The upgrade's tests, monitor, model, digest and mutants | As strict, apart from finding 4. |
| The restoration's tests | As strict or stricter. The expected (0, 0) after newer deposits is a stated loss of availability. |
| `grace_ballot_count` | As strict. The amendment scenario reads its expected value from the state, but a new ledger test has constants. |
| The gateway's request queue and patched classes | As strict. The table test no longer requires a transition from `CONNECTED` to `CLOSED`. |
| `test_five_times_capacity_...` | Slightly weaker: a deposit's proof replaces an admission for any number of casts. |
| The planted bugs of reservations and recoveries | As strict, by reading. The deposit state machine's new rule was not read. |
| `4545f18d` | Stricter. |
| `65d1505a` | **Weaker.** Its early return skips all of `finish_election`, including `check_disks`, `check_sums` and the history. It does not schedule the close, so "no result" can hold trivially. It does not distinguish evidence that a fault destroyed from evidence that a server failed to keep. |

## Runs

On the upgrade: five test files of deposits, restorations and trustees (123 passed, 1 expected failure), and the page's `deposit.test.ts` (9 passed).
A run of `trustees` seeds 0 to 39 was stopped after 100 s. Until then only seed 21 had failed, and none took the early return. The safety model and the browser tests were not run.
