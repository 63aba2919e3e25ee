# Malicious servers in the simulation, and suspensions

## Problem

After the [two-phase close](two-phase-close.md), one server could no longer learn a ballot directly.
It could still stop all voting after the first cluster, whose sum is then the tally. `ClusterOpened`
was unsigned, so it could reserve any voters for ever, in any server's name. It could also dissolve or
stall each cluster that it coordinated, and server 0 was the root lobby for good.

## Options

| Option | Result |
| --- | --- |
| Verify each join, or each `ClusterOpened`, on all servers | Not built: 16 ms or 0.6 ms a ballot at 200 servers, by the 80 µs of one check. Neither stops a real cluster's sabotage |
| The leader compares the submitter with the coordinator | Not built: relays and complaints pass on others' entries |
| Sign the entry; only the leader verifies it, and the others only if the cluster is slow or aborted | Chosen. A forgery then proves the leader malicious |
| Suspend a server after some failures | Not built: dropouts and malicious voters could suspend everyone |
| Suspend the `f` servers with the most failures | Not built: a server saves up a day's allowance and spends it in the grace |
| A Misra-Gries summary of coordinators, with `f` counters | Built, and failed |
| The same for lobbies and coordinators together, with `2f` counters | Chosen |

I guessed that rotating the root lobby would suffice against a malicious lobby. The simulation showed
otherwise. A lobby that gave each roster to two coordinators caused 5 stalls in 254 s, which all counted
against honest servers, and a voter ran out of time. The coordinator now names the lobby, and a failure
counts against both. That needs no signature of the lobby, since a false accusation costs its author as
much. Two separate summaries would fail: alternating roles cancels each score with an honest server's.

Other findings:

- A leader that forged coordinators' names evaded its suspension, and judging it by failed clusters
  takes 100 s. Followers now verify each opening that has no subtotal after 5 s, and depose it.
- The shared exposure budget is gone, since each cluster has a responsible server. The budget also
  lost its floor of 250, which exceeded a small roll. The price: on a roll of 1,000 with `f = 1`, the
  ledger stops counting after two stalled clusters of one coordinator. Devices still count.
- On real processes, one stalling coordinator left 332 of 900 voters with a receipt, since it kept its
  clusters for 70 s. A suspended server now loses them after 10 s. The next run had 881, but an
  earlier one without this had 882, so the comparison is weak.
- A voter with three false reports was never seated: each change of gateway restarted the penalty.
- A roster in each abort request would show that the exposed voters had joined. It costs 25 KB and 20
  signatures on every server for each stall, and an honest successor may lack the roster. Not built.

## The simulated adversary

Forgeries come from each type's schema and from observed values, so a new message or entry type is
covered without new code. Random mutation rarely yields a valid attack, so twelve are targeted. A
fork that lasts through the close comes from running each malicious server twice, once for each half
of a partition; I found no simpler way to obtain two closing roots.

## Results

Signing an opening takes 31 to 34 µs on the coordinator, and verifying it 70 to 75 µs on the leader.

Of seeds 0 to 415, one failed, because the harness stopped the newer of two processes and restarted
neither. It passes after that correction. A seed took 5.1 s of CPU on a fully loaded host, twice the
target. Timers are about 40% of it. Caching signature checks broke with a change of library, and went.

| Removed rule | First seed that catches it |
| --- | --- |
| Judge, then sign | 5 |
| Proved authority | 3 |
| `f + 1` attesters | 1 |
| Closing quorum | 26 |
| Deposing a censor; consent to aborts | 2; 1 |
| Opening quorum | None of 1 to 40; only its targeted test |
| A superseded process exits | 3 |
