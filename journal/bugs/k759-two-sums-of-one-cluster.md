# K759: four members and a coordinator obtain two sums of one cluster

**Open.** A model tester argued it from the code. `tests/protocol/test_one_sum.py`, a strict expected failure, reproduces it with real devices and the holders' rule, but not on processes.

## How it shows

In a cluster of 12 the threshold is 8. Four accomplices confirm both the full set and the set without the victim, each with four other honest members. The coordinator gets each set's permits from itself and one honest holder.
Both sums are released, and their difference is the victim's remainder. The ballot stays under its pad, so reading it also takes a majority of the servers' keys, and the trustees' if they hold a part.
If the smaller set commits, neither the ledger nor the victim's device records an exposure.

## Cause

Two certificates of one cluster share only `2t - n`, four or five, members. A permit shows that the ledger reserves a set, and not that it is the only one.

## Options, none built

| Option | Effect |
| --- | --- |
| A holder permits one set for each cluster | No fix: the coordinator asks another holder, as the test does. |
| The ledger fixes the set before the release | Safe. A third entry for each cluster, and one more commit before each receipt. |
| The opening reserves only dealers, and only that set is permitted | Safe. The opening's commit no longer overlaps the deals. |
| Permits come from a committee of `h` servers that the opening names, each signs one set and the committee, and a device needs over `(h + f) / 2` | Safe while no member of it loses its disk meanwhile. With today's holders (3 of 5 servers, or 5 with `f` = 4) it needs all of them, so any slow holder dissolves the cluster. Tolerating two failures with `f` = 4 takes 7 signatures of 9. |
| A dealer who is left out counts as exposed | Keeps the bound of two sums, but the difference is still released. Every late dealer then needs the trustees. |

Each safe option changes the path of every receipt, so it needs a comparison under load and through a region's loss.
