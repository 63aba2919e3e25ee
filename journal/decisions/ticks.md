# Time by ticks

## Problem

Servers reconstructed past outages from their disks, their key directories, their peers and their wall clocks. After nine fixes, the certificate still had
false or short outages ([K98](../bugs/k98-false-outages.md), [K192](../bugs/k192-evicted-outage.md), [K218](../bugs/k218-slow-witnesses.md)), and the grace was too long or too short
([K29](../bugs/k29-false-pauses.md), [K90](../bugs/k90-suspended-machines.md), [K199](../bugs/k199-live-time-as-outage.md), [K226](../bugs/k226-rebooted-fast-clocks.md)).
The cause was the same each time: nobody knows afterwards what happened while it was down. The ledger now records live time as it passes.
[The manual](../../docs/key-and-close.md#ticks) has the rules.

## What the first design got wrong

In that design, each statement carried its signer's median clock and total live time, and a tick took both medians. It was checked by reasoning, and by a
throwaway model that enumerated signers and clocks. Restarts, slow disks and withheld statements were checked on the real code in the simulation.

| First design | Flaw | Built |
| --- | --- | --- |
| `2f + 1` statements, and at least three | Three exceed the quorum of 1 to 3 servers, so one stopped server of three is an outage. | `2f + 1`, which no quorum of 1 to 200 servers is below |
| The signer's median clock | After a restart beside a stopped server, a wrong clock is its own median. Of 62,498 cases with 1 to 25 servers and a wrong minority, 8,375 allowed a tick in the future, and 8,374 one before the last tick. | The latest time that more clocks have reached than a minority has: 0 in the future, 9,470 before the last tick. Counting clocks behind the ledger as wrong made that 0 too. |
| The median of a majority's live times | A malicious leader uses up the grace with 1 honest live server of 5, 1 of 9, or 47 of 200. | All signers state the same lower bound. That takes 2, 3 and 97. |
| A statement covers the previous tick, and a gap is an outage | Withheld ticks are an outage for good. A tick in the future hides later outages. A listed outage includes up to 30 s of live time. | A statement names a fixed interval, and the ledger keeps a set. Late ticks fill a gap, and a listed outage has no live time. |
| Only time after `grace_started` counts | A leader lengthens the grace by withholding that entry. | The count starts when the clocks pass the closing time. Until the entry, it is capped by the time since then, so a brief error uses none. |
| A grace tick every 5 s, or sooner in a short grace | A restart returns up to 5 s. A tick that waits for the previous one falls behind on slow disks, where a commit takes 12 s. | Every 2 s and at `grace_s`, with up to 32 pending |
| Statements cover `closes_at` and `recovery_digest` | None. | Kept. The time that a recovery drops is an outage, and returns to the grace, since its ballots are gone. |

## What failed on the way

- **Each signer stated its own pause.** A tick that waited for a server with less live time then had a median pause of 0, and the certified end was 12 s early.
  The pause is now the time since the closing time minus the tick's count, and is signed again each second. A later tick removes a pause that only came from a late tick.
- **Pauses were the only evidence against a leader.** One that let half of the servers be live for 1 s in 12 got no tick, hence no pause, and stayed. Ticks that are 15 s overdue now count as a pause.
- **Followers collected a tick after 5 s,** like other statements. With fsyncs of 2.5 s, their duplicates deposed an honest leader. They now wait 15 s.
- **The last tick and `grace_ended` are two commits.** With fsyncs of 3 s, that looked like 20 s without progress. The last tick now counts as progress.
- **Clocks behind the ledger counted toward the end of the grace.** That fixed [K198](../bugs/k198-slow-clocks-block-the-close.md), and is sound for a wrong minority. But two clocks of four then
  closed an election, which the simulation's monitor refused, and the end is final. They count only toward the start, and K198 stays open.
- **Holding statements back while the clocks disagree** would date K218's outage exactly, but a restart in that time would certify a false outage, which is K199. Not built.
  A server instead states those seconds again once a majority of the clocks agrees.

## Cost

One core of a loaded host, three runs of 20 verifications:

| Entry | Servers | Signatures | Bytes | Verification on each server |
| --- | --- | --- | --- | --- |
| `voting_ticked` | 5 | 3 | 226 | 0.16 to 0.17 ms |
| `voting_ticked` | 200 | 9 | 634 | 0.65 to 0.75 ms |
| `grace_ticked` | 5 | 3 | 240 | 0.17 ms |
| `grace_ticked` | 200 | 101 | 7,006 | 6.8 to 8.2 ms |

By multiplication, four weeks on 200 servers add 80,640 entries, 51 MB and a minute of verification, and a grace of 300 s adds 150 entries, 1.1 MB and 1.2 s.
Each tick also takes one statement from each server, and one commit. An idle simulated election, one run each:

| Servers | Messages a second, before | While open | In the grace | Result after the grace, before | Now |
| --- | --- | --- | --- | --- | --- |
| 5 | 55 | 56 | 67 | 0.83 s | 0.87 s |
| 25 | 338 | 344 | 427 | 0.80 s | 0.95 s |
| 200 | not run | 2,675 | 3,074 | not run | 0.96 s |

All 200 servers together send 0.7 MB a second while open, and 3.7 MB in the grace.
The write to the data directory each second, and to the key directory every 2 s, are gone. `downtime.py`, `witnesses.py`, `live_time.py` and `outages.py` had 735 lines;
`ticker.py` and `ticks.py` have about 300.

On real processes, a stop of all six servers from 10 s before the close until 65 s after it certified one outage and paused the grace by 68 s, including the restart.
With the leader's clock a day off and another 90 s slow, the grace ended on the second, without an outage. Each ran once, and counted 691 ballots.

## Limits

[Both bounds of the time](time-bounds.md) later replaced the third and the fourth of these.

- The certificate resolves outages to 30 s at each end. In the grace, it gives the sum of the pauses to about 2 s.
- A forward step of a majority's clocks is an outage, and delays the close by a minute. Paused machines see the same, and their voters need the grace.
- If the right clocks that run are no majority, slow ones date ticks early. An outage then ends too early by at most their error (K218), and so may the certified end of the grace. The grace's length is not affected.
- A malicious leader can keep early statements, and so omit from the certified end the time for which it kept some servers from being live.
- No server can tell when a client began (K29, K200).

## Tests

`test_downtime.py` is now `tests/node/test_ticks.py`. Its tests of outages run twice: with 30 s intervals, and with 2 s intervals, so that outages of seconds still show.
They require no listed outage outside a true one, within the former 4 s, and each true one within an interval plus 2 s.

**Kept** with their faults and assertions: those not named below in `test_ticks.py`, `test_election_clock.py` and `test_false_pauses.py`, and `test_live_list_monitor.py`, formerly `test_outage_monitor.py`.
Servers that denied a downtime now state every tick. Withheld reports are now dropped statements, and false reports are overstated pauses.

**Converted,** with the same faults:

| Test | New assertion |
| --- | --- |
| The expected failures of K90, K98, K192 and K199, and `test_outage_under_the_leader_of_a_bare_quorum_pauses_the_grace` | The same, and they pass |
| K218: `…shorten_the_record_by_at_most_their_error` | The outage may end early by the clocks' error |
| K226: `…boot_with_fast_clocks_use_none_of_the_grace` | No server's grace expires, and no outage is false. Two servers of five still report a wrong time. |
| K29: `test_leader_cannot_pause_the_grace_of_servers_that_admit_voters` | Live servers stop on time, and the others after at most the time that they lost |
| K29 and K200: `test_only_modified_clients_can_begin…`, `test_slow_exchange_admits…` | The limit |
| The four tests of recoveries from backups (K214, K243) | One outage, from the backup to the resumption |
| `test_short_outages_before_the_clocks_agree…` | The remaining grace matches the measured live time within 4 s. The former 16 s counted each undetected failure as live. With 5 servers, the outage may end early as in K218. |
| `test_second_outage_during_the_wait_for_clocks…`, `test_grace_pauses_while_the_ledger_is_down`, `test_recovery_by_a_bare_quorum_with_empty_disks…` | Outages to within an interval; the first two also date the pauses within 4 s |
| `test_step_of_all_clocks_counts_as_an_outage…` | The step leaves the grace, unless it exceeds the hour; the end follows within the extension window |
| `test_tick_in_the_future_does_not_delay_the_close` | A tick replaces the reports |
| `test_follower_that_states_an_old_pause_in_parts…` | Only that no leader is deposed; the reports that completed an outage no longer exist |
| K21: `test_ledger_does_not_grow_with_one_servers_valid_entries` | Signed openings replace the reports, and rejected entries count too |
| `test_nine_voters_are_told…`, `test_ledger_pages_hash_to_the_checkpoint` | An idle ledger may gain ticks, and nothing else |
| `test_backlog_of_voters_near_close…` | Its baseline starts 1 s later, after the tick that the step of the clocks causes |

**Deleted,** as tests of internals: `test_witnesses_hide_no_earlier_outage…`, `test_live_time_and_downtimes_are_stored`, and the five tests of reports in `test_closing_rules.py`, which tests of the ticks' rules replace.

**New:** `tests/simulation/time_monitor.py` compares ticks, outages and admission with sampled liveness at the end of every simulated election, and `test_planted_time_bugs.py` plants four bugs.
The simulation skips to the close by stepping all clocks, so it hides that gap from its servers.
With that monitor, 182 fresh seeds ran without a failure, which is too few to compare with the earlier rate of about 1 in 450.

## A leader that collects no statements

Followers at first requested statements only for the next grace tick, each after its own 15 s. Under such a leader, a grace of 6 s then closed 36 s late, and only
once the leader was deposed, which failed `test_followers_close_if_the_leader_collects_no_statements`. Every reached tick now has its own timer, and that test is unchanged.

The simulation's monitor demanded a tick for a single instant of liveness just before a step of all clocks, which no periodic measurement sees. It now needs one full sample interval.
