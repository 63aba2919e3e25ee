# Review of rollback reports, mirrors, ticks and lost evidence

A language model that wrote none of this code read it and tried to break it. This is no expert audit. The host was loaded, so no time below is a measurement.
Elections with trustees were not tested.

## Promises

| Promise | Check in `tests/independent` | Result |
| --- | --- | --- |
| With a running mirror, only what is newer than it can be lost | `check_receipts`, `check_tally`, `check_evidence` | Broken in four ways, now fixed |
| A mirror survives kills, pauses, and old or empty directories, and exports the same record | Each scenario with a mirror | Held |
| A lost checkpoint pauses voting, the grace and the close, and the certificate lists it | `check_rollback_reports` | Held |
| No included, prepared, retired or forged checkpoint pauses anything | The same, and `report_seen_checkpoints` | Held |
| Outages and the end of the grace are true under a minority's clocks | `check_voting_ticks`, `check_grace_ticks`, `check_deadline` | Held on real processes; not in the simulation (K218, K29) |
| Only `--declare-lost` marks evidence as lost, and it marks only what is gone | `check_evidence` | Held |

## Bugs

In each, the servers started without receipted ballots that a running mirror had. All were found by reading, and reproduced in the simulation: see `tests/trustee/test_repair.py`.

| Fault | Cause | Fix |
| --- | --- | --- |
| Restored machines get their network over 15 s after they start | The wait for mirrors ran out while nobody could reach them. The peers then reconnected faster than the mirror retried. | A server waits for 8 s from when it hears a quorum again |
| The same, with empty directories and `--discard-unavailable-commits` | The tokens were lost with the data, so nothing waited | Such a server always waits for those 8 s |
| The network fails for over 60 s between a mirror's offer and its entries | Those polls counted against the offer | A reconnection restarts that timeout |
| One of four servers hangs during an upload | It held the mirror's only slot for 60 s, which is as long as the others wait | An upload of entries times out after 20 s, and has 128 KiB instead of 256 |

Restarting the whole 15 s at each new peer was tried first. It slowed a start beside a dead mirror from under 19 s to 19.6 s, which a test forbids.
A wait of 10 s outlasted the usual delay of a recovery, which two scripted attacks rely on. They also showed that the first fix overlooked the peers' polls.

Two limits remain, and the mirror's guide now names them. Servers that reach each other, but not the mirror, cannot tell it from one that is gone.
And servers resume some seconds before they have the evidence back: wiping the mirror right after the first new receipt lost the evidence of 5 subtotals.

## Runs on real processes

Most have 5 to 8 servers, and 5 to 12 casts a second. The scenarios with a mirror are in `rollback_scenarios.py`.

| Scenario | Result |
| --- | --- |
| All snapshots return in mid-vote with two wrong clocks, and after the result, beside a paused, restored and wiped mirror | Passes on 2 seeds, once it wipes the mirror only after an export |
| All data is lost, and then snapshots from before that recovery return | Passes on 2 seeds |
| A returning mirror reports a rollback under load; the operators recover, or return to the mirror's ledger | Each passes on 2 seeds |
| About 55,000 true and mutated reports, uploads and tokens, across a paused leader and a restore | Passes on 2 seeds |
| Once, during a restore: 24 stalled uploads, 6 of 5 MiB and 3 reports of 87 KB at a time, on each server | No loss. The first receipt came after 16 s, and no server exceeded 82 MB. |
| All processes pause for 85 s across the close, and two clocks are wrong | Passes |
| `ruvera status` reports a rollback in the grace | Passes. Three earlier attempts took the snapshots so late that they lost nothing which `status` had seen. |
| The earlier scenarios | 23 of 24 pass, once each |

Of 40 fresh simulation seeds with a mirror, two failed with a `KeyError`. The one that was traced came from the tests' malicious leader, which applied its own false verdicts. That is fixed.

**Open.** `run_forging_follower` left one timely voter of 691 uncounted, and was not run again. The voter dealt through the malicious gateway 2 s before the close, was excluded, and joined again at an honest server.
The last cluster reserved the voter, who never got its roster, and was then told `too_few_voters`. The cause was not established; it resembles K43 and K282.

## The checker

It now reads manifest version 4, with several questions. It gained checks of the outcomes, the ballots' proofs, the subtotals, amendment chains, recovery digests, reports and ticks.
`docs/formats.md` sufficed, except for the order of a subtotal's voters, a motion's `winning_options`, and the fields of an outage, which it now has.
The reviewer had read the product's code for ticks and reports before writing those checks, but not that for ballots and outcomes.
The checker's outcomes equal the product's for 20,000 random questions and counts.

## Changed fault tests, against release 0.5.0

| Test | Verdict |
| --- | --- |
| K9 | As strict as it can be. The old assertion is impossible. The new one would hold for any rollback, but the end-to-end test and the scenarios require the pause and the certificate. |
| K8, K10, K12, K13, K270, K279, K281 | As strict. Each keeps its fault and its assertion, the first four with a mirror. |
| K47, disks lost 1 s later | Eased. Without a mirror they are lost at once again. With one, a new test loses them at once, and requires that nothing of the mirror's is dropped. On this seed that is all 12 ballots. |
| Readiness within 180 s of a silent source's crash | Needlessly loose: it takes 79.0 s, and took 78.8 s in 0.5.0. The limit is 90 s again. |
| `test_short_outages_before_the_clocks_agree…`, five servers | **Eased, and a regression.** 0.5.0 dated that outage within 4 s. Ticks may end it early by the clocks' error of 60 s. The old bound is back, as an expected failure of K218. |
| K218's own test | Its assertion was dropped. It is back: it passes with intervals of 2 s, and is an expected failure with the real 30 s, where an outage from 50 s to 122 s is listed until 80 s. |
| K226, and K29's certified end | Their assertions were dropped while they still fail. Both are expected failures again. |
| `test_step_of_all_clocks…` | The close may take 58 s longer, since a step now counts as an outage. Accepted: K90's fix needs that. |
| The other tests of ticks; K21; the tests that allow a tick | As strict, within the resolution. The runs with 2 s intervals keep the old precision. |
| Tests of upgrades and of wire version 4 | Their fault no longer exists. Only their names were compared. |
| `test_dissolve_restarts_only…` | As strict: the dealer now corrupts every share. |
| `test_failing_seeds.py` | Deleted since its seeds shifted, so K282 is open without a test. |
| The time monitor's check of outages | Slightly eased: a quorum must be live in two consecutive samples, not one. Accepted, since a server measures periodically. |

**Seed 733024** of `test_malicious_simulation` is as its author explained. Four honest servers consent to a recovery, one of them without data. The malicious server
then leads, and lets three rejoin, which ends their consent. Status asks for a recovery, and after a second one the whole seed passes, with no commit lost.
The threat model allows this ("they can force a recovery"), but it costs the operators a second one. The seed still times out, and no rule bounds the repetitions.
