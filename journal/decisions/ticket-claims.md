# Claiming tickets before a roster

## Problem

On 200 machines, [896 timely voters stayed uncounted](surge-at-the-leader.md) after a region was killed at 400,000 a minute.
We suspected the clusters that died with their gateway. The device reports said otherwise: about 800 of those voters cast
**after** the kill, and seven were exposed for a second time 53 s after it.

We replayed a smaller surge in virtual time, with each handler's measured CPU time multiplied by 9 to 14: 12 servers,
18,000 casts a minute for 22 s, the busiest region killed for 10 s. In each abort without a proof that we read, the dealers
and the members who had dealt in **another** cluster added up to the roster. Under overload, a ticket waits in a slow
lobby's queue while its gateway repeats it to the root, or while its device fails over. Both lobbies seat it. Once fewer than
12 of 20 members accept a roster, it can neither finish nor dissolve. Its dealers return exposed after 20 s, when the traffic
may have ended.

## Options

| Option | Result |
| --- | --- |
| A deal in another cluster counts as a `Dissolve` | Not built. It changes the proof, both clients and the verifier. |
| Send the roster after `ClusterOpened` commits | Not built. A cluster with too few reservations would still block them for 20 s. |
| Claim every roster whose casts are over 1 s old | The fewest exposures, but a round trip more in light traffic. Two latency tests failed, by 20 and 40 ms. |
| Claim only after a sign of trouble (chosen) | No message in ordinary traffic. |

Exposed voters of about 6,500, in one run each. The runs are not repeatable, since they use measured CPU time.

| CPU factor; other delays | Before | Claim by age | Claim on trouble |
| --- | --- | --- | --- |
| 9 | 32 | 9 | 0 |
| 9; slow root and commits | 447 | 0 | 16 |
| 14; slow commits | 192 | 0 | 0 |
| 12; slow root | 411 | 0 | Not run |

The last two rows are so overloaded that the grace can end before the queue does.

## Companions

An exposed voter ends in the root, which got 80 new tickets a second, enough for 20 exposed voters. Each repeated ticket of an
exposed voter now makes its gateway send four more there. The reserve for the close grew from 200 companions to 1,000.

## Failures and limits

- A cancelled roster first raised the hold by 20 s, like a failed cluster. The root then moved before its second cancellation, and
  gateways that never answered caused six. The hold is now 5 s.
- A gateway that coordinates its own cluster can die after only some members got the roster. One run had nine exposed that way.
  In simulation, that exposed them only if the `ClusterOpened` was lost too, which in a surge waits for the next acknowledgement.
  The standby now submits it as well. Sending it at once would cost the leader a message for each cluster; neither ran on machines.
  Members can still be exposed if the standby or the leader fails too, or if the others deal elsewhere before that commit.
- A coordinator that stalls for longer than the lock can still send a stale roster.
