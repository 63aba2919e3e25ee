# One election clock

## Problem

Release 0.2.0 inferred who might still arrive after close ([drain](drain.md),
[arrival tokens](arrival-tokens.md)), on three clocks: the server's own, bounds that the leader
relayed, and a stored drain time. One isolated server with a slow clock admitted 325 late ballots, and
a clock that was 30 s slow refused timely voters. Any peer could also send false bounds.

## The majority's time

| Option | Verdict |
| --- | --- |
| The leader relays bounds (0.2.0) | One server sets everyone's time |
| The leader relays signed readings | Not built: 101 verifications, 8.5 ms, on every server for each refresh |
| Each server polls one peer a second | Chosen: 2 messages sent a second by each server, at any cluster size, and no signature |

Readings never expire. With five servers, two down and one a day slow, the own clocks of the live
servers are no majority, and the grace would last a day. The remembered readings end it on time. The
price is that a reading is up to 200 s old at 200 servers.

The period uses the median of the known readings, but a statement does not: a restarted server that
has read only two fast clocks would sign with them. It needs its own clock or a majority of all clocks.

## Pausing the grace

| Option | Verdict |
| --- | --- |
| Each server counts its own live seconds | Rolling restarts and lost disks prolong the grace, and the record shows no outage |
| A signed time entry every 30 s | Not built: 2,880 entries of 6.9 KB a day, for a resolution of 30 s |
| Each server reports its downtime; the ledger intersects the reports | Chosen |

`grace_ended` names the end that the ledger computes, so a late report or an extension voids earlier
statements. A server signs only after its own report has committed, and every signer was down during a
real outage, so a majority's statements imply that it is recorded.

My first plan let a server with an empty disk report "down since the start". With three servers, that
and any earlier downtime of another server make a false outage. It now reports nothing. A server on an
old disk still overstates its downtime; that can only lengthen the grace.

## Cost

One server's CPU with a manifest of 200 servers, three runs on a shared 32-core host:

| Item | Ledger bytes | CPU |
| --- | --- | --- |
| `grace_started` or `grace_ended` | 6,896 | 8.3 to 8.5 ms |
| The 200 reports of one outage | 19,700 | 47 to 70 ms |

Nothing is added to a ballot's path. Each server writes its live time once a second.

## Lasting evidence

Release 0.3.0 published a result before the closing time when three of five clocks were an hour fast
for 2 s each, in turn. A statement rested on the server's own clock, and the collector added up the
statements of the last 5 s. A malicious leader could have kept them for ever.

| Option | Verdict |
| --- | --- |
| The own clock, for longer than a statement lasts | A statement carries no time, so a leader can still collect them one by one |
| Poll every peer each second near a transition | 80,000 messages a second at 200 servers, and a second polling mode |
| The lowest of each clock's last four readings | Chosen: no more messages after the first 4 s |

Each clock is read once in `n` seconds, so any servers' last four readings share at least `2n` seconds.
A steady clock delays nothing, because the readings are offsets. The price is that a majority's step
forward takes up to `4n` seconds to count.

My first version required four readings of each clock. A server that was lost in the first 3 s then
never counted, and one slow clock among the rest prolonged the grace by a day. A follower that
restarted behind a cut link also had no majority to read, so time messages now go through the leader.

## An empty disk's downtime

"Reports nothing" was wrong: in a recovery by a bare quorum with one empty disk, the reports were one
short of a majority, and the grace ended at once. The server now reports the time since the ledger's last
evidence of progress. That evidence is the end of the latest reported downtime before the process
started, or the opening. Wiped servers therefore do not add up with earlier downtimes, which was the
reason for the old rule. A subtotal's time would be tighter, but it is one coordinator's clock, and a
fast one would shorten the pause. An overstated downtime can only lengthen it.
