# A recovery waits for the trustees' copies

**Problem.** Three seeds of the scenario `trustees` left voters uncounted after a recovery, with honest servers.

| Seed | What happened | Uncounted |
| --- | --- | --- |
| 21 (K310) | The recovery dropped a peer subtotal and the last set, but kept the fallbacks of two of the cluster's voters. The restored set took every exclusive deposit. | 2, and 28 whose receipts were dropped |
| 9300208 | It dropped the last set. Before a trustee returned, the officer marked one of its members as postal, so it could not be restored. | 8 connected members, and 24 who had left |
| 9300211 | It dropped two deposits, whose members left within 0.3 s of the resumption. | 2, and 4 who had left earlier |

The first guess was a flaw in the rule of restoration. But once a set may have been summed, no rule can count the first two groups: a set with the two fallbacks
differs from the first by two ballots, and eight voters are no set. The common cause is earlier. **In each seed the stopped trustees had every dropped entry, and the recovery gave up on them after 15 s.**
The operators' guide asked for running trustees, and nothing enforced that.

## Options

| Option | Seeds that it cures | Why not |
| --- | --- | --- |
| Refuse a restoration that leaves no reserve | None | The set's members are then fallbacks too, so nobody is counted. |
| After a recovery, request only exclusive deposits until a trustee has returned | None | It helps only new members, and only if there are ten. |
| The resumption and all amendments wait for the trustees' restorations | 9300208 | The other dropped receipts stay lost. A restored set could block the repetition of a revocation. |
| Trustees also restore peer subtotals | 21 | A second way to commit a subtotal, for the ledger, the holders and both verifiers. |
| `t` trustees promise never to release a dropped set | 21 | Only if nobody has released it. |
| **The recovery waits until `t` trustees have shown their checkpoints** | All three: every member who stayed is counted | Chosen. It changes no ledger rule and no secrecy rule. |

Any `t` trustees share `k` with a released set's confirmers, and at most `k - 1` lie or have lost their disks. Waiting for all `s` would need the waiver whenever one is lost.
A mirror's token proves no identity, and a restored disk may lack it. So a trustee signs its checkpoint with the nonce of the server's process.

No result may depend on a trustee, so `ruvera recover --without-trustees` waives the wait. It is no part of `--discard-unavailable-commits`, which one silent server already makes necessary.
The cost is that a recovery needs `t` trustees to start their laptops, also if none has run before: a restored ledger cannot show that.

## The model

`tests/standing_model` now has recoveries that keep the longest copy of `t` trustees, `k - 1` of them faulty. They must drop no released set, and the reserve must then count every pending deposit.
The old rule is the mutant `recovery_ignores_trustees`, and fails at seed 23. Waiting for `t - 1` fails at seed 528.

## What remains

- After the waiver, all three outcomes are still possible. The scenario keeps that case with all its faults, and adds twelve later members, with whom everyone who has a deposit must be counted.
- A set that only absent trustees have seen was never released, and can be dropped. Its restoration [no longer takes the reserve](restoration-and-the-reserve.md) once `t` trustees have checked the kept deposits.
- A commit that a trustee shows, but does not supply for a minute, is given up like any mirror's.
