# K265: two errors in the simulation's record of lost voters

A model found both while tracing failing seeds. No product code changed, and no excuse was added.

| Seeds | Error | Correction | Test in `tests/simulation/test_excuses.py` |
| --- | --- | --- | --- |
| 2000060; with `--large-election` 2100110 and 5100104 | The servers counted as admitting only if a majority of all were honest and live. In a fork whose quorum included the malicious ones, the record showed an outage while clusters committed. | The honest members of a quorum suffice. | `test_record_shows_no_outage_while_malicious_servers_complete_the_quorum` |
| 5005018 | A roster was full of exposed voters, and one of them missed the set. The check took that for room for a voter who was still waiting. | A voter outside the roster needs room in the roster too. | `test_room_that_a_seated_member_leaves_is_no_room_for_a_waiting_voter` |

**Failed attempts.** A model reviewer found that the first form of each correction also passed runs that it should not. The first let `attacked_grace` apply in a fork, so those three seeds passed
although they lose voters to [K23](k22-attacked-voters.md). It now only narrows `outage`. The second weighed a dropout by its exposures at the end of the run, and now uses the stated count.

**Cost.** None.
