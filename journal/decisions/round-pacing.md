# Fewer and cheaper rounds, and endorsers that check a surge

## Problem

At 20,000 ballots a minute, each of 200 servers used 10% of a core, although it served under two voters a second. The target was 45% less,
with a p99 of 2.0 s. A second target was a leader under 30% of a core at 350 clusters a second, with a commit p99 under 0.6 s.

## Profile

We timed every handler of 200 servers in virtual time, at 20,000 a minute with 30 to 90 ms between regions (4d80e771, one run of 2 s, on a busy machine).
That omits sockets, disks and the event loop, but its counts are exact.

| A mean follower | Calls a second | CPU, ms a second |
| --- | --- | --- |
| Rounds, relayed or received | 17.7 | 17.0 |
| Endorsing | 1.4 | 5.0 |
| Timers | About 70 | 5 |
| Copies of evidence | 32 | 2.8 |
| Copies of deposits (in the first 2 s) | 1.0 (5.5) | 0.9 (3.0) |
| Read barriers, requests and replies | 7.0 | 0.1 |
| All handlers | | 37 |

**Wrong guess.** The earlier fleet had ten rounds a second, and we took that for the network's limit. Without CPU time the limit is 17, so each saving
in a round would have been spent on more rounds.

`python -m benchmarks.server_profile` then ran 200 processes at 3,000 a minute, with pacing and MACs, and SQLite as the log. It ran once, on an overloaded machine.
A follower used 46 ms a second: 6.6 for rounds, 4.0 for the commit thread, 2.6 for writes to peers, 3.3 for endorsing, 8 for timers, 1.5 for the key directory, and 14 outside handlers.
With the appended log and the smaller changes below, a second such run had 41 ms, and a leader of 190, of which 84 went to acknowledgements.
Below that the profile is flat. An empty timer takes 45 µs, and a round's handler without any signature check 0.7 ms, since the caches are cold.

**Roofline.** The design's minimal follower takes 1.0 ms a round, or 10 ms a second. Its own voters add 8 ms at their roofline of 4.7 ms each. That is 11 ms a ballot.

**The regression of 0.5.0.** Beside the evidence copies, the key directory's record costs 1.5 ms a second, or 0.9 ms a ballot. Barriers cause 7 messages a second on each server,
which we estimate at 1 ms a ballot. These are profiles, not ablations. Both stay, since each is a fix. Of 0.6.0's additions, the copies of deposits and the grace ticks were worth a change.
Voting ticks and join attestations each cost under 0.3 ms a second.

## Changes

Each row turns one change off and on, with all others on. The processes are 26 of `python -m benchmarks.cluster_feed` at f34754cf, with the interval of 200 servers,
in three alternating runs on four cores of a busy machine. Every count was exact.

| Change | Load | Figure | Without | With |
| --- | --- | --- | --- | --- |
| Pacing | 200 servers in virtual time, 32 entries a second, one seed | A server's messages; writes, a second | 32.8; 12.4 | 20.2; 7.8 |
| | | Commit p50 / p99, ms | 189 / 240 | 293 / 370 |
| | Processes, 16 clusters a second, no delay | Mean follower, % of a core | 8.41, 8.21, 7.50 | 3.13, 2.91, 2.88 |
| | | Commit p99, ms | 124, 139, 132 | 317, 315, 318 |
| Aggregate MACs | The same | Mean follower, % of a core | 3.34, 3.48, 3.26 | 3.13, 2.91, 2.88 |
| A surge's endorsers | Processes, 140 clusters a second, 30 to 90 ms | Leader, % of a core | 25.3, 24.2, 20.0* | 13.9, 13.6, 12.5 |
| | | Mean follower, % of a core | 8.79, 8.52, 7.05* | 9.46, 9.22, 9.11 |
| | | Commit p99, ms | 645, 623, 2,168* | 532, 539, 500 |

The run marked * shared its cores with tests. Unpaced, 26 servers run more rounds than 200 can, so those rows overstate both the gain and the delay.

Three smaller changes were not timed alone:

- Endorsers check a grace tick's 101 signatures for everyone. That saves each server about 6 ms for each 2 s of the grace.
- A server that copies a deposit checks only what the ledger's digest omits: one signature, the ballot's digest and the shares' digests. An honest holder has verified the proofs.
- The statements' timer reuses digests, and skips the choice of trustees while no set can open. With the same profile of 200 processes, it took 1.1 ms a second instead of 1.7.

### Pacing

A token bucket of three rounds, with an interval of 0.5 ms for each server, up to 0.1 s. A commit takes 2.5 intervals, so this trades latency for CPU time. The old fleet's rounds already took 77 to 96 ms,
so by arithmetic it would lose 10 to 60 ms there, and gain only 4 to 23% of its rounds. Eight servers never reach the limit.

| Alternative | Why not |
| --- | --- |
| Bursts: one batch, its commit and its announcement, then a pause | By arithmetic the same mean latency for the same cost at a round trip of 60 ms (0.24 against 0.25 s), and a worse maximum (0.36 against 0.30 s). |
| An interval of 0.125 s | Estimated: 2 to 3 ms a ballot, for another 60 ms. |
| Announce a commit at once, only to its gateways | Estimated: 40 ms, for a second endorsement and 33 messages of 9 KB from the leader in each round. |
| No fsync for a round that only announces | Steady traffic on 200 servers has no such round. On 8 it would save about 1%. |

### Aggregate MACs

A follower checked five signatures a round. Each of the five signers now also computes a 12-byte MAC for every server, with the pairwise keys of the acknowledgements, and the round carries their XOR:
2.4 KB at 200 servers, where separate MACs would take 12. The signatures stay in the round, so a signer that spoils the MACs only restores the old cost. A MAC convinces only its receiver,
which suffices, since no server passes a round on as proof. A server derives all its keys when it first endorses, which takes an estimated 20 ms.
A multi-signature would save the bytes, but would be our own cryptography, and would leave one signature check.

### A surge's endorsers

An opening and a subtotal have 11 signatures, which the leader checked on arrival, and eight endorsers again during the round. Now nine stable endorsers get the entries in previews of 16, and the request names them by number.

The leader skips its own checks, and waits for `f + 1` endorsements. It then knows that the entries are admissible, so it still attaches only `f`, and followers did not change.
The price is that an inadmissible entry stalls a round until its timeout, of at most 0.75 s. The leader then checks everything itself for the rest of the term.
Distrusting only the sender would not do: entries arrive through relays, so one server could cause a stall for each of them.

| Alternative | Why not |
| --- | --- |
| A preview for each arrival | Estimated: 200 a second to nine servers, or 3% of the leader's core instead of 1%. |
| The leader also skips the signatures of acknowledgements | Estimated: 7% of its core. It could then not lock its own certificate before the endorsements. |
| Direct submissions instead of deferred ones | In virtual time at 700 entries a second, p50 / p99 fall from 344 / 397 to 287 / 369 ms, but the leader receives 985 messages a second instead of 353. |
| Five endorsers outside a surge, and three more after a delay | [Built later](loaded-rounds.md#fewer-messages). |

**A mistake.** The first version omitted the endorsers before it selected the root lobby. A malicious leader could thus have moved the root among ten servers, without the omissions that depose it.

### Not changed

- Every server still copies each deposit at once in light traffic. We estimate 0.2 s of all servers for a deposit, or 1.5 ms a ballot when 0.7% deposit. It is the fix for the loss of all holders.
- A barrier could ask 123 servers first, instead of 200. That is an estimated 0.4 ms a ballot, and would add 0.4 s when a region has just failed.

## Changed tests

| Test | Change |
| --- | --- |
| `test_leader_that_omits_an_empty_server_forces_no_second_recovery` | Deleted. Its seed 733024 reached K25 through the forger's random choice of a field, which a round's two new fields shift. The directed expected failures in `test_repeated_recovery.py` and `test_proved_commits.py` remain. |
| `test_vouching_skips_only_the_checks_of_clusters_and_grace_ticks` | Expects grace ticks too. |
| `use_small_limits` | A surge starts at 3 entries a second, so the seeds with 25 servers include surges. |
