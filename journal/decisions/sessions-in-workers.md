# Sessions and coordinators in workers

## Problem

With [job workers](worker-processes.md) and [TLS workers](tls-workers.md), four cores carried [1.5 times](ballot-hot-paths.md#workers) the yes/no ballots of one. The target is 2.3.
The main process was saturated. We had concluded that only sessions and coordinators in the workers could relieve it.

A change must keep one identity and one copy of each piece of logic. A worker's crash may cost only time, no share may reach a further process, and a one-core server must not get slower.

## Method

Eight cores of a shared host were available, at a load average of 45 to 75. A device takes 11 ms, so they cannot saturate a server with four cores.
So the main process of one server with `--workers 3` shared its core with one or three busy loops, and the workers had two other cores. The rest is `benchmarks.worker_scaling` with cold connections, and its best window of 12 s.
Most runs were ended after that window, so their counts were not checked. The profiles sample the main thread's stack, weighted by its CPU time.

**The throttled runs are noisy, and exaggerate a gain.** A slower variant is also more overloaded: at three times its capacity, accepting and refusing connections took a fifth of the main process.

## Where the time went

The main thread on half a core, at 24,000 casts a minute, in µs a ballot. Each column is one profile, and the first has few samples.

| Part | Before | After changes 1 and 2 |
| --- | --- | --- |
| The checks of a deal and of a confirmation, or their jobs | 202 | 29 |
| The rest of the coordinator, with releases and the roster's proof | 267 | 238 |
| A Hello's signature | 122 | 7 |
| `Session` itself | 70 | 45 |
| The rest of the gateway: casts, admission and receipts | 440 | 349 |
| Jobs, the frames of TLS workers, and accepting | 250 | 263 |
| Lobby, ledger, evidence, mirrors and the event loop | 280 | 397 |
| **Sum** | **1,630** | **1,330** |

The first run was more overloaded, so it queued more casts and served its mirrors less.

**Wrong guess.** We had rejected jobs for the signatures, since passing a job costs as much as a signature. That holds for a job for each frame, but not for a job for each cluster.
And the check of a deal costs three times its signature, because it decodes points.

## Changes

1. **One job verifies a cluster's deals, and one its confirmations** (8f4a3db6). A stage collects the replies until it could end, and takes no decision on a timeout before the result.
   A deal counts with its time of arrival, so a slow worker excludes nobody. The job has the digest of the shares, and returns the sum of the commitments, so the main process decodes no point.
   A reply from a further gateway is verified at once, since any server can send one. Releases stay in the main process, because they are shares of the sum. A cluster now waits for two more jobs, of about 3 and 1 ms.
2. **A TLS worker verifies a connection's first Hello** under the roll's key (0a569690), and the result enters the server's cache of headers. The gateway still takes the key from its ledger, and verifies itself if that differs.
   We had objected that the process that parses the network's bytes would authenticate voters. A server without workers is such a process too. Both caches of joins also evict in constant time now.
3. **The small jobs of one loop iteration share a frame and a pickler** (50c00c9a), up to 6 KB, and so do their results.

Ballots a second on a quarter of a core, in alternating order. Each row includes those above it.

| Variant | 267 offered | 350 offered | Main process at 267, ms a ballot |
| --- | --- | --- | --- |
| Before | 116, 130, 126 | | 2.24, 2.11, 2.07 |
| 1. Jobs for deals and confirmations | 159, 214, 101 | | 1.65, 1.23, 2.66 |
| 2. Hellos in TLS workers | 241, 258, 214 | 148, 169, 173 | 1.10, 1.03, 1.25 |
| 3. **Batches of jobs (chosen)** | 228, 221, 209 | 179, 197, 148 | 1.15, 1.19, 1.27 |
| Prototype: rounds in a worker | 241, 217, 242 | 269, 149, 293 | 1.06, 1.22, 1.10 |
| Prototype: and sessions in TLS workers | 243, 256, 265 | 252, 305, 334 | 1.09, 1.03, 1.07 |

About 255 is all of the load of 267. **These runs show no gain of change 3.** It is kept for the pool alone, where a join's job cost the main process 86, 97 and 113 µs in groups of four, and then 39, 25 and 30.
In the server's profile it saves about 35 µs a ballot.

Servers without workers, in pairs that ran at the same time, in ms a ballot:

| Load | Before | After |
| --- | --- | --- |
| One server on one core, 11,000 a minute | 3.55, 3.76, 3.89, 4.27 | 3.54, 3.89, 3.80, 4.15 |
| 8 servers, 8,000 a minute | 11.50, 11.76, 10.63 | 11.46, 11.72, 11.02 |

We had expected a batch's warm caches to save 2 to 3% there. No difference exceeds the noise. We did not measure 200 servers, or the reference ballot.

## The redesign, built and reverted

Both prototypes ran a whole election of 920 voters, and all promises held. They were measured on 614ceea9 with the three changes, and then rebased. cf62bcc0 reverts them.

| Prototype | Design | Why it is not kept |
| --- | --- | --- |
| Rounds in a worker (51a0f7f3) | A further process runs the unchanged stages. The server forwards their messages, and sends a view of the ledger with each batch. A takeover stays in the server. | That process has the signing key, the encrypted shares and the partial sums. Its view is a second, delayed copy of the ledger's state: the prototype has no amendments and no pause after a recovery, and a right one must not attest across either. |
| Sessions in TLS workers (f272c395) | `Session` decodes frames, and keeps the budget, heartbeats and timeouts in the worker. The gateway calls a proxy. | Heartbeats continue while the main process is stalled, so devices would not leave a paused gateway. The state is in both processes, since a cast reads and changes it synchronously. |

**They are faster.** By the profile, rounds can remove at most 270 of 1,330 µs, and sessions 45. Their medians at 350 offered are 1.5 and 1.7 times the chosen variant's, with the exaggeration above.
A `Cast` and the lobby read the ledger at every event, and stayed in the main process in both.

## Result

With half a core for the main process, and 2.3 times the load on four cores, one core carried 122, 157 and 135 ballots a second, and four 432, 433 and 425. The workers were not throttled, so this is an upper estimate.

`benchmarks/worker_scaling.sh 18000` ran twice on 32 idle cores, at 456cdb45. All promises held. The commit before the changes was not run again.

| Cores | Ballots a second | Main process, ms a ballot | Workers |
| --- | --- | --- | --- |
| 1 | 268, 270 | 3.71, 3.69 | |
| 2 | 313, 383 | 2.62, 2.14 | 3.00, 2.58 |
| 4 | 572, 588 | 1.54, 1.52 | 3.49, 3.27 |

**That is 2.14 and 2.18 times, and misses the target of 2.3.** The main process used 0.89 of a core, and its CPU time would allow 2.4. The devices' processes were saturated, and up to 5 s late in the runs on four cores,
so they may have limited it. In the main process, the rest is the state machines of the profile above, which read the ledger.

**Faults.** Four servers with two job workers and a TLS worker each took 11,000 casts a minute, while 30 workers were killed or paused. All promises held, and every connected honest device had a receipt.
`tests/end_to_end/test_workers.py` repeats this at a lower rate, and `tests/simulation/test_batched_replies.py` delays the jobs beyond the stages' timeouts.
