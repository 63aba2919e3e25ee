# K22 and K23: voters whom a malicious server leaves uncounted

Both came from the simulation's attack seeds, and **both are open**. Each has an expected failure in `tests/simulation/test_unavoidable_losses.py`.

## K22: invented clusters

The three old seeds have other events on today's code. Of 300 fresh ones at 45f97ae, seed 510187 showed it: invented clusters had marked 80 voters, and at least
three of them had no receipt after 900 s.

The ledger cannot tell an invented cluster from one whose members released and left. We attempted no new fix, since each known option fails:

- Servers' statements that no draft exists can hide a released sum (42d1130, reverted).
- Requiring a member's signature for a mark omits it when crashes lose every such signature after a release.
- Requiring the joins in an opening changes its format, and a server that has seen them can replay them.

## K23: losses without a classified cause

These seeds have a grace of 30 s, which is one turn of the root. We ran 136 attack seeds from 510000, and repeated each affected one with the default grace.

| Code | Grace of 30 s | The same seeds with 300 s |
| --- | --- | --- |
| 2123dab | 55 voters in 4 seeds | 35 in one seed, and 18 exposed |
| cd32b01 | 108 voters in 4 seeds | None, and 5 exposed |

So the short grace explains today's cases in this small sample. We did not trace each voter, nor why the short grace lost more of them than before.
The 300 seeds at 45f97ae, which still had [K124](k124-deal-timeout.md), lost 397 in 19 seeds.

One run of the independent check with a forging follower was traced. The root seated 177 voters at once, leaving no reserve, and those sets omitted five
voters of the malicious gateway. They then had nobody to join.
