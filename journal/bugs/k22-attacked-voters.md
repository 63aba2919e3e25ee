# K22 and K23: voters whom a malicious server leaves uncounted

Both came from the simulation's attack seeds, and **both are partly open**. At bf7642c we read the root's state, the ledger and lost voters' frames in 16 failing seeds,
and more of them after each change.

| Cause | Seeds | State | Test |
| --- | --- | --- | --- |
| A gateway sent an invalid frame, usually instead of the roster. The device replaced its join, and so lost its seat. | 80000, 80016, 80065, 80077 | Fixed: only a second gateway's invalid frame replaces the join | `test_lying_gateway.py`: 20 of 20 were lost, also with the default grace |
| A gateway corrupted a deal, and the last set omitted that member | 80073 | Fixed if 60 s of the grace are left: the roster dissolves. Open if the gateway drops the deal | The same file |
| One root, which dropped tickets, spanned the grace | 80006, 80016 | Fixed: a short grace has three turns. One server can still draw them all | `test_omission_watch.py` |
| An invented cluster held its voters, or the root | 80014, 80041 | Shortened to 20 s; see [K27](k27-chosen-voter.md) | `test_invented_clusters.py` |
| An invented cluster marked its voters as exposed | 80023, 80074, 510006, 510016, 510017 | Fixed for the first 1,000 ballots of the election and of the grace. Open in between, and for replayed joins | `test_voters_of_an_invented_cluster_are_counted` |
| Invented dissolves reported them, or named them as absent | 80055, 800274, 800309, 800357, 800431, 800509, 930074 | Fixed outside heavy traffic | `test_invented_clusters.py` |
| An invented adoption after a fault held the root for 20 s | 80019, 80028 | Open. After a real fault, that wait saves the adopted members | `test_last_voters_are_counted_although_one_root_forms_no_roster` shows a root that does not seat |
| An invented or stalled cluster held the root until 2.5 s before the end of a 30 s grace. The root was then malicious, or the only rosters failed | 2000060; with `--large-election` 2100110 and 5100104 | Open, as the previous row. | The same |
| A malicious gateway had 9 of 22 members. Two rosters never opened, and only its voters then left the root, which suggests unanswered claims. The third had too few deals in time | 5020268 with `--large-election` at 6893601 | Open, as a gateway that drops deals or tickets. A ticket's claim fails at most twice | `test_lying_gateway.py` has the related expected failures, but none for claims |
| Two invented clusters marked the same voters | 2100103 with `--large-election` | Fixed as [K254](k254-second-invented-mark.md) | `test_invented_clusters.py` |

We did not establish why three rosters of 80011 never opened. Seeds name the code at which they were traced: any change shifts their events.

Every server now also keeps a proved roster, so a successor can dissolve one that was never sent. A coordinator that requests the abort itself is faster.

**Cost.** A peer's invalid roster costs a device two failovers instead of one. A voter with an invalid deal can dissolve two last rosters. With a grace of 30 s, 80 honest seeds lost
1 of 2,108 voters with the short turns, and 2 without.

## Invented clusters

**Reports and absences** explained nine of the ten failing seeds that we traced at 3c110ef. A dissolve proof needs no voter's key, so one server named any voters in an abort. Such voters get only spare seats, and the
last roster left them over. The root now asks all servers for the roster behind a waiting voter's penalty, and ignores that abort if none arrives in 1 s (`node/lobby/incident_check.py`).
It accepts the next abort of a voter whom it has seated, so evicting the rosters helps an invalid dealer only once on each root. This costs a request to all servers for each such abort, and delays a last roster by up to 1 s.

**Marks.** With [K19's permits](k19-uncounted-exposures.md), a cluster releases nothing unless its abort would mark its voters. That made the first failed attempt below safe, and we restored it for marks.
A recovery may drop a proof, so the clusters that it finds open return to the budget. Submitted with the proposal, the proof made two latency tests exceed their limits by 0.02 s and 0.08 s, so it now follows the opening at once.
It costs the ledger about 100 rosters of 25 KB, and one for each cluster that fails meanwhile. The simulation's elections never reach 1,000 ballots, so only `--large-election` runs the later rules.

## Failed attempts

- **A device changes its gateway 13 s after its deal**, if no proposal has arrived. The voters of a gateway that drops deals were then counted. But a coordinator accepts a report only through the member's first gateway.
  `test_falsely_reported_voter_joins_the_last_cluster` recorded none, so one late invalid dealer could have dissolved every last roster.
- **No mark or report without a proved roster**, for the first 1,000 ballots of the election and of the grace (dc1d773). In 215 attack seeds, falsely marked losses fell from 101 to 0.
  But a coordinator that skipped the proof obtained a sum that marked nobody, [K189](k189-skipped-proof.md), so we undid it in a9d690d.
- **A hold until 50 s after the close**, so that a device leaves a gateway that withholds its ticket. That test then passed. We did not keep it: a gateway that claims a queue keeps
  the device for 200 s, and every last voter would wait 30 s longer.
- Servers' statements that no draft exists can hide a released sum (42d1130, reverted).

## Totals

Seeds 80000 to 80079 and 510000 to 510135, without 510099, with their grace of 30 s. Few seeds cause most losses, so only large differences mean anything.

| Code | Timely voters | Lost | Falsely marked | Unseated, although enough |
| --- | --- | --- | --- | --- |
| bf7642c | About 20,000 | At least 288 | 101 | 124 |
| With the undone rule | 18,085 | 135 | 0 | 35 |
| a9d690d | 20,054 | 136 | 52 | 37 |

Seed 510082 fails there with K22's first symptom. Invented clusters marked 20 voters, and one with two marks still waited for 20 companions after 900 s.
[K19's fix](k19-uncounted-exposures.md) makes that likelier, since 0.4.0 counted at most one mark. K22's three original seeds finish, but lose 1, 1 and 24 falsely marked voters.

## Did a fix double the losses?

An earlier run found 108 unseated voters at cd32b01, against 55 at 2123dab, each in four seeds. We found no fix behind that. We reproduced the 55, but only 78 in three seeds at cd32b01.

| Seed | 2123dab | cd32b01 | Cause |
| --- | --- | --- | --- |
| 510023 | 10 | 0 | A root that dropped tickets spanned the grace |
| 510057 | 12 | 18 | The same, in both |
| 510071 | 18 | 34 | The same, in both |
| 510029 | 15, and 35 exposed | 26 | An honest root had no tickets; later, it waited for stalled clusters |

The same seeds fail, and such a root loses whoever waits at the close. That number changes with every shift of the events.

## The fix hid the budget rule from the tests

No scenario reaches 1,000 ballots, so most ran only the rule with proofs. We ran `tests/simulation` and `tests/privacy` once with `PROVED_BALLOT_COUNT` at 0: 1,036 passed and 3 failed.
The 41 tests of the TypeScript device were skipped there. All three failures are this bug's open part, an invented cluster's first mark: the two tests of its fix, and
`test_every_message_and_entry_type_is_forged`, in which a forged opening marked three voters and one stayed uncounted. No monitor of secrecy or of the count fired.

The fixture `proved_ballot_count` now runs 258 cases under both rules, which adds about 10 CPU-minutes.
