# Tenth review

This reviewer, a model, wrote none of the code, so this is no expert audit. It was short: it scripted two suspicions, and judged the rest
by reading. It found no fork, wrong count, second total or leak.

| | Fault | Breaks a claim | Test that failed before |
| --- | --- | --- | --- |
| 1 | One server's clock sets the time of a restarted server | Yes: a minority's clocks do not move the deadline | `test_clock_of_one_server_makes_no_restarted_server_report_a_downtime` |
| 2 | A server ignores a preempted opening whose verdict it fetched | Probably: a leader that takes a voter's clusters is deposed | `test_preempted_openings_count_on_servers_that_fetched_their_verdicts` |
| 3 | A snapshot with an ended cluster's `abort_requested` raises `KeyError` at each start | Yes: the result is obtainable | By reading; also found separately, and already fixed |

## 1. The first clock

**The design assumed that the median of the known clocks is a majority's time.** After a start, a server may know only one peer's clock, and then used that.
A leader's clock was a day ahead, and two of five servers restarted in turn while the honest replies were lost. A server in that state reports a day of downtime.
With the leader's own report that is a majority, and the ledger recorded 27 s of outage that never happened. By reading, this can pause the grace for an hour.

An unread clock now counts as equal to the server's own, so only a majority can move a correct one. Waiting for `2f + 1` clocks was not built,
because more than `f` clocks may be wrong. The cost: a server whose own clock is wrong keeps it until it has read half of all clocks from its peers.

## 2. Fetched verdicts

The leader monitor compared a rejection by identity, but a decoded verdict holds a plain string. The test gives every server decoded verdicts, and the leader stayed.
We did not script a leader that forces the fetch. A search found no other such comparison.

## Each claim

| Claim | Tried, by reading unless stated | Result |
| --- | --- | --- |
| P3, P6, P7; the count is exact | Extreme indexes, epochs, holders and `wall_time_s` in entries; a subtotal or abort of an adopted cluster | Held |
| P5; one total, after the close | `officer_waived` replayed after another recovery, signed on earlier consents, or followed by an opening | Held: it names the recovery, two quorums share an honest server, and no cluster opens |
| The result is obtainable | The last dealer forges unsigned share confirmations; abort requests displace other statements; replay of snapshots | Finding 3. The dealer's polynomial cannot satisfy a majority that way. |
| The deadline | Script 1; NaN and extreme times in replies | Finding 1 |
| Delays are bounded | Script 2; extreme waits and holds in tickets and queue replies; forged envelopes | Finding 2 |
| Evidence | Wrong, late and unsolicited responses; uploads that replace or delete a committed copy | Held |

## Suspected, by reading

- A server with an empty disk takes the start of its downtime from any one server's report, which can shorten a pause.
- A last dealer can forge some servers' share confirmations, and those servers then do not complain. Others still can.

## Not covered

P1, P2, P4, P8, recoveries and exposure had no attack. No fuzzer ran, and no script used more than five servers or real processes. Not read: consensus, the rules of versions 1 and 2,
the gateway's sessions and admission, the lobby's ticket pool, seating and placement, the device, and the client's HTTP API.
