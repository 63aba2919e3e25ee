# K759: four members and a coordinator obtain two sums of one cluster

**Found by** a model tester, who argued it from the code. It was reproduced with real devices and the holders' rule, but not on processes.

## How it showed

In a cluster of 12 the threshold is 8. Four accomplices confirmed both the full set and the set without the victim, each with four other honest members. The coordinator got each set's permits from itself and one honest holder.
Both sums were released, and their difference was the victim's remainder. The ballot stays under its pad, so reading it also took a majority of the servers' keys, and the trustees' if they hold a part.
If the smaller set committed, neither the ledger nor the victim's device recorded an exposure.

The same overlap had a second route, found while fixing the first. The accomplices and four honest members release, and the accomplices and the other four sign a dissolve proof. Every device then dealt again, and the retry could omit the victim.

## Cause

Two certificates shared only `2t - n`, four or five, members. So do `t` releases and a dissolve proof.

## Fix

Three rules of the device, in Python and TypeScript. [One sum](../decisions/one-sum.md) compares the options and gives the costs.

| Rule | Where | Mutant of `tests/standing_model` |
| --- | --- | --- |
| A certificate has all `t + ceil(n/4) - 1` confirmations, for which the coordinator already waited. Two then share `t` members. | `verify_certificate` | `certificate_of_t_members` |
| A dissolve proof does not clear a device that has released. | `is_exposed_by` | `dissolve_clears_release` |
| A member confirms only a set that has it, so every honest releaser is in the sum. | `Member.confirm_set` | `confirm_set_of_others` |

Evidence keeps `t` of the confirmations, so no record changes. A successor may reach fewer signers than a certificate needs, so a device stores the signatures on which it released, and returns them in `progress`.

**Tests:** `tests/protocol/test_one_sum.py`, and three shared vectors.

## What remains

Four accomplices can still obtain the sum of a dissolved cluster, and its members who did not release deal again. That sum and the retry's differ by at least `t - a` honest ballots: three in a cluster of 10, eight in one of 20.
The ledger does not mark those releasers, so this holds only while they keep to their devices. `test_one_sum.py` has a strict expected failure for it.
