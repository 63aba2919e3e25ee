# K282: seeds that lose timely voters in a short grace

A model found them in the [last run of fresh seeds](../reviews/release-0.5-checks.md), at c9c0c73. Each has one malicious server and a grace of 30 s. None breaks a safety check.
We read each trace briefly, so the resemblances are not established causes. No fix was attempted.

| Seed | `--large-election` | Voters without a cause | Trace | Resembles |
| --- | --- | --- | --- | --- |
| 7300795 | Yes | 22 | Two servers were cut off, and the others had an outage 8 s before the end. | K275 |
| 7301010, 7301021 | Yes | 1 each | After an outage across the close, the voter's first `Hello` came 1 s after the last roster. | K2 |
| 7301118 | Yes | 3 | Exposed voters, with a malicious role throughout the grace | K22, K23 |
| 7301201 | Yes | 1 | An honest last roster omitted the voter. | |
| 7301381 | Yes | 14 | Malicious roles throughout the grace, and many marked voters | K22, K23 |
| 7400307 | No | 44 | An aborted cluster and two outages left time for one roster. | K23 |
| 7400533 | No | 1 | A last roster of 30 left five waiting voters. | |

**Test.** At f6776e8, `tests/simulation/test_failing_seeds.py` ran the two seeds that resemble nothing known, as expected failures. The formats of 0.6.0 shifted
their events, so both pass without any fix, and that file is deleted. The bug is open and has no test.
