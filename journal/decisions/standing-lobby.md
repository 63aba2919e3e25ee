# The lobby of the standing cluster

## Problem

The earlier lobby held twelve voters back for the last arrivals, and members do not wait: at 20 casts a minute, 0 of 188 were counted.
With deposits, a lobby only has to seat voters quickly and to keep the ledger's reserve of exclusive deposits full.

## Decisions

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Who requests exclusive deposits? | Only the root | Each lobby would fill the same gap, and 200 servers can have 200 lobbies. Not measured. |
| A lobby's remainder | Forwarded to the root after 0.5 s, without holds or measured waits | The design had no handover and turns of a minute. A quiet region's voters would then wait for the ticket's refresh at 3 s, after their fallback. The turn stays 30 s, so the gateway's code is unchanged. Not measured. |
| Turnover in the last minute | Once the oldest deposit is 15 s old | The design asked for ten more throughout. In its model, at a close with 1,400 casts a minute, that put 2.78% into sets, and the variant with 15 s put 0.74%. The variants also differ in other rules. |
| Turnover before | 150 s, as designed | The model gives a p99 of 154 to 185 s at 6 to 200 casts a minute, and up to 204 s with 200 s. The stay does not depend on it. Not measured in the product. |
| Which casts are asked? | Those under 1.5 s old | The first version used the ticket's age. A slow, cold device already had its gateway's request, and lost its ticket for 3 s. |
| Join attestations | `f` of the nearest servers, and twice the missing number after a timeout that starts at 125 ms | Asking `2f` at once doubles the signature checks. The members deal meanwhile. |
| Abort | Each server endorses it after 20 s of a live ledger | A request adds an entry and a dependence on the coordinator or the leader. |
| A silent coordinator | Replaced after 12 s | At the earlier 70 s, the abort would come first and expose members whom a successor can count. |

Permits needed no change: the ledger treats every reservation as covered, and seats no exposed voter.

## Measurements

Each is one run, on a busy machine. Both lobbies had the same arrival rate, and 3% dropouts.

| Run | Lobby | p50, s | p99, s | Peer share | Other |
| --- | --- | --- | --- | --- | --- |
| Virtual time, no CPU limit: 9 servers, 40,000 a minute for 9 s | Earlier | 1.055 | 1.838 | 1 | |
| | New | 1.061 | 1.816 | 0.996 | Counting the 15 pending deposits as a set's |
| Real processes: 5 servers, one trace of 4,000 a minute for 45 s, members leave after 3 to 60 s | Earlier | 1.223 | 2.046 | 1 | 3 connected voters uncounted; 13.3 ms of server CPU a ballot |
| | New | 1.013 | 2.057 | 0.982 | None uncounted; `stay_p99_s` 1.78; 15.2 ms |

The second run lay wholly in the last minute, so it paid for the short turnover and the last reserve: 55 ballots.
The peak was not run on real processes, nor with 200 servers. These runs preceded the rule that defers rosters while the reserve is short.

`--scenario standing` passed seeds 0 to 29 and 1000 to 1059, and with lying trustees 2000 to 2099 and 3050 to 3149. They preceded that rule too.

## A wrong guess

Seven new tests failed in the time monitor, with an outage at 3 s. They stepped the clocks to the close before the first tick had committed.
`StandingElection.wait_until_open` now waits for that tick.

## Deleting the earlier lobby

Both lobbies ran on [the same traces on real processes](../reviews/trustees-on-real-processes.md) first. The new one counted everyone, and the earlier one
nobody at 6 to 35 casts a minute. Manifest version 4 has required trustees since 780f5ccb.

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Reports | Deleted, with `dealer_commitments`. A complaint only withholds a confirmation. | Keeping an invalid dealer out of the next roster saves its clustermates up to two dissolves. They deposit after 2 s anyway, and no server could verify a report. |
| `abort_requested` | Deleted | It remained only to unblock an amendment after a recovery, which now aborts every cluster. |
| The refusal `too_few_voters` | Deleted, with its read barrier and the devices' agreement on it | It remained only for a cast without a deposit after 270 s. That cast ends with `no_receipt` at 285 s. |
| An exposed join in a roster | The roster is invalid | A balance that honest devices never need. `exposure_count` stays an integer, so no header changed. |
| `absent_voters` | Kept, without a count in the ledger | A device that it names changes its gateway. |
| Rosters on disk | Deleted | A crash of all servers now exposes the members of a partly sent roster, and a set counts them. It saves an fsync before each roster; not measured. |
| The standby's copy of the opening | Deleted | The opening needs attestations, so it does not exist when the standby gets the roster. |
| Standby, claims, roster cache, ticket lock, decline | Kept | Without any of them, [stalling servers exposed voters](failover-mechanisms.md). |

A remainder of 10 or 11 voters now deposits, although it could form a set. That was the most common reason for which a [ported test](../reviews/old-lobby-tests.md) failed.
A roster of ten survives no dropout, so the limit stays at 12.

With an fsync of 2 s on every disk and three casts a second, the leader was deposed in 1 of 8 seeds, and read barriers failed for 17 s.
A follower had watched a `deposits_recorded` for 15 s, although it had committed elsewhere after 8 s. Why that follower was so late is not traced.

After a coordinator's crash, the gateways repeated its tickets before the lobby's next tick had dropped their seats. The lobby ignored them, so those voters
waited for the refresh at 3 s. It now drops such seats first. `test_roster_of_a_failed_coordinator_is_formed_again_before_the_tickets_refresh` failed before.
