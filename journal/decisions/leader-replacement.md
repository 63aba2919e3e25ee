# Replacing a failed leader sooner

## Problem

On 200 machines, the busiest region was lost together with the leader, and casts of the 3 s before had
a p99 of 6.2 s. Of the ledger's 1.5 s without a commit, 1.2 s were the election timeout. The floor is
two missed heartbeats and three round trips to a majority, about 0.7 s.

## Options

The one timeout had two jobs: it started a pre-vote, and it stopped the server from serving voters.
Halving it would have made every server refuse voters after one dead relay. A pre-vote has no effect
unless a majority has also lost the leader, so only that now starts early, after 0.6 s.

A needless election is most likely and most harmful under saturation. The wait therefore grows with
the size of recent rounds, to the former 1.2 s at 100 entries.

Seconds after the crash of the leader's region, with 200 simulated servers and 60 entries a second;
range of four seeds. Every run had exactly one candidate.

| | New leader | First commit | All servers know the live ones |
| --- | --- | --- | --- |
| One timeout, `5e1af6a` | 1.36-1.44 | 1.44-1.56 | 1.86-1.94 |
| Early pre-vote, `b845d0a` | 0.86-0.94 | 0.94-1.01 | 1.36-1.43 |

## Costs and side effects

- Under light load, a leader that stalls for 0.7 s is now replaced.
- A surviving leader still needs 1.5 s to drop a lost region, because each false eviction starts
  takeovers.
- The new timing exposed a fault in the closing monitor, which blamed a resumed leader for an outage.
  It now counts no interval that begins without a leader.
- After a fork, each server of the losing branch had to be elected to learn of the other branch: 104 s
  without a commit in one simulation. A server that sees a conflict now tells all peers. A test shows
  that they learn at once; that simulation was not timed again.
