# The confirmation quorum, and peers that lie to a coordinator

## Problem

A certificate left with `t + 2` confirmations, so three members who confirmed and then released
garbage stalled a cluster that could no longer dissolve. That exposed 22 clustermates.

## Change and cost

The certificate now needs `t + ceil(n / 4) - 1` confirmations: 16 of 20. In virtual time at 40,000 a
minute ([method](four-lobby-rules.md), seed 1):

| Confirmations | Confirm step, s | p50, s | p99, s | Dissolved |
| --- | --- | --- | --- | --- |
| `t + 2` = 14 | 0.106 | 0.951 | 1.775 | 0 of 374 |
| 16 | 0.136 | 0.982 | 1.822 | 0 of 374 |

A roster of 12 or fewer still tolerates only two such members.

**One departure.** A successor repeats a certificate with only `t` confirmations if a quarter of the
roster says that it has released and the rest cannot dissolve. The certificate is then already out, and
refusing would turn a countable cluster into an abort that exposes everyone.

## Takeover

A successor waited for 0.7 s of silence before it dissolved, and each straggler restarted that wait. It
now dissolves as soon as the answers rule out a certificate. For casts in the 3 s before a region is
killed (12 servers, 12,000 a minute, `--region-loss-s`), p99 fell from 5.52 / 5.33 / 6.06 s to
4.54 / 4.78 / 4.64 s. The target of 4 s is missed: the reassignment commits only 1.7 to 1.8 s after
the loss. A standby would need the same detection, so none was built.

## What one lying server could do

| Message | Before | Now |
| --- | --- | --- |
| Ticket, `StartCluster` | A forged header made every device refuse the roster. A gateway index was not checked. | Lobby and coordinator verify each ticket. |
| A ticket with an invalid ballot | Dissolved every cluster that it joined. | The dissolve reports its voter. |
| `AttachMember` | Replaced a member's route. | Adds a route. |
| `ForwardReply` | Was accepted from anyone. A wrong deal or release used up the member's turn. | Needs a route. Unsigned frames count only from the ticket's gateway, and a correct release replaces a wrong one. |
| `RosterCopy` | A malformed copy raised in a successor's timer. | Is verified before use. |
| A holder's draft | Could be a valid draft of another set. | Needs four members' confirmations. |
| `AdoptionRequest` | Could use up all servers' quota. | Has a quota for each server. |
| A live coordinator's silence | Ended in an abort with exposure. | A successor takes over after 70 s. |

These come from reading the code. A member's `Progress` is still unsigned, so a server that forges it
can make a successor dissolve too early, which may end in an abort.

## Broken links

Choosing roles only among servers that all reach each other would need an agreed view of every link,
and would put all voters on the leader when followers reach only it. Instead a server pings a peer
whose reply is late, and after 1 s without an answer sends that peer's messages through the leader,
signed. Pinging on every send would add about four packets to a ballot's 32.

A lagging server gets no role for 30 s. We first allowed that for a third of all servers, which could
have moved a whole overloaded region's work to the others. The limit is now 2%.
