# Where a ballot's CPU time goes at peak, and the ledger's round

## Problem

On 200 one-core servers at 40,000 a minute, a ballot cost 35 ms of server CPU against a target of 18, and a commit took
about 0.3 s of the wait. A fit had put 8% of each core down to "fixed costs", without saying what they were.

## Profile

We timed every message handler and timer with the thread's CPU clock, on all 200 machines, for 24 s at 680 ballots a second.
These are single runs, and each cluster has other machines. The timing itself is included.

| Milliseconds a ballot | b97b78c | b984ca4 | One call at b984ca4 |
| --- | --- | --- | --- |
| A follower handles a round | 5.8 | 5.0 | 1.7 ms, a third of it five signature checks |
| Staging, fsync and acknowledgement | 2.7 | 2.5 | 0.8 ms |
| Endorsers | 1.1 | 1.0 | 8.8 ms |
| Writing to peers | 0.8 | 0.8 | 0.1 ms |
| Attesters | 3.2 | 3.0 | 18 ms for a cluster |
| Timers | 2.2 | 1.9 | 0.02 to 0.2 ms |
| Everything else: gateways, their TLS, lobbies, coordinators, reading from peers, the event loop | 13.4 | 14.2 | |
| All | 29.2 | 28.4 | |

A sampling profile is flat below that. The interpreter has 45% of a gateway, the kernel 16%, and the three cryptographic
libraries 21%. Even an empty tick takes 45 µs, since the caches are cold after each sleep.

**The floor.** The first four rows depend on the rounds, not on the ballots: 9.3 ms at ten rounds a second. Attesters and a
gateway's own checks and handshake add about 7 ms. So 18 ms leaves under 2 ms for every frame, timer and wake-up. Half as many
rounds would save about 4 ms and add 0.25 s to each wait, by arithmetic. The wait is our number, so we kept the rounds. A faster
round costs CPU for the same reason: with the leader in its best region, a ballot took 31.6 ms.

## Options

| Option | Result | Decision |
| --- | --- | --- |
| Endorsers get 80% of the signatures early | The wait for endorsements fell from 12.4 to 8.7 ms. A commit has it three times. | Kept |
| The first election follows the order of succession | A round takes 77 ms with the leader in the second region, 88 in the first and 96 in the fourth. The starts of the servers used to decide. | Kept |
| Followers age clusters every 0.4 s; no scan of clocks or holders without a reason | About 0.35 ms | Kept |
| fsync on the event loop instead of a thread | About 1.4 ms, after allowing for 14% more rounds in that run | Rejected: each slow fsync would stall the gateway. A [leaner thread](entry-cost.md) got part of it. |
| Huge pages for the heap, on every third server | 1.72 ms a round, against 1.66 and 1.68 on the others | Rejected |
| Endorsers send each follower a MAC instead of a signature | Estimated: 0.7 ms | Not built |
| The leader measures the regions and resigns for a better one | Estimated: 30 ms on average | Not built. It needs round trips that key generation does not distort, and a handover. |

**Wrong guesses.** We expected misses in the address translation to explain the cold caches, so that huge pages would help.
We expected the previews to save 6 ms a round; the entries' own checks and two hops remain.

The operator now decides the leader's region through the order of the inventory. On our machines that order happens to be the
best one, which `docs/performance.md` says. Its "0.1 s longer" in the fourth region compares runs of two commits, b984ca4 and 09e96e8.

## A surge

At 300,000 a minute the leader spends 20% of its core on acknowledgements and the entries that come with them, and sends
4.3 MB a second, 2.7 of it to the endorsers. The same trace ran on two clusters, with nearly the same code:

| Commit | Machines' cores at 200,000 a minute | Leader's machine at 300,000 | p50 / p99 at 300,000, s | Highest rate that kept p99 under 5 s |
| --- | --- | --- | --- | --- |
| 3de0289 | 86 | 56% busy | 2.22 / 3.60 | 366,000 a minute, for 13 s |
| 09e96e8 | 96 | 83% busy | 3.12 / 4.75 | 300,000, for 28 s |

We attribute the difference to the machines, but did not run both commits on one cluster. Near 400,000 a minute the servers' machines
use 20 to 25 ms for a ballot, of which the tunnels and the host take a third. 600,000 a minute would need all 200 cores at 20 ms, with
no room for a burst or a slow machine. After the loss of a region, 150 cores cannot serve 400,000 a minute and the reconnections.
