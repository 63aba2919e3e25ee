# The last checks of 0.5.0

Models ran all of these on one machine. The source has not changed since c9c0c73.

| Check | Commit | Result |
| --- | --- | --- |
| Checked histories, by a tester who wrote none of the code | c9c0c73 | Ten runs, with 8,207 ballots and 146 faults. Two had 72 servers, and three an upgrade from 0.4.0. Every count was exact, and no receipt was lost. One returning dropout stayed uncounted (K2, K3), and one server reported the wrong period for 1 s (probably K38). The load was 3 to 6 casts a second. |
| Fresh seeds from 7200000, 7400000 and, with `--large-election`, 7300000 | c9c0c73 | **8 of 3,600 fail**, all for [uncounted voters](../bugs/k282-failing-seeds.md). |
| Model checker, exhaustive and with its mutants | c9c0c73 | Pass |
| The lobby's 15 sweeps | d4b1825 | They strand the same number of voters as at 2123dab. |
| Independent check, 24 scenarios | e7a1833 | Pass |
| The reproductions of 0.4.0 | e7a1833 to 1c14b56 | Those of K1, K2, K7's restart, K9's snapshots, K12 and K15 still show their bugs. K74's look-ups are refused until the close (K281). The others that were rerun pass, over a dozen only as adapted copies. |
| Cost against 2123dab | c9c0c73 | Two runs are within about 4% of it. The third, on a contended host, left four connected voters without a receipt in a grace of 15 s. Its files were not kept, so we do not know why. |

The generator of 0.5.0's fixtures failed twice on the loaded machine, because a fifth cluster formed. It worked with its files in memory.
