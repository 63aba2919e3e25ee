# Worker processes

## Problem

A server used one core, and about half of its time went to proofs and signatures that need none of its state. A reference ballot's proofs take
12 ms, on its gateway, its coordinator and each attester, so one draft of 21 stalled the event loop for 0.25 s. The target is 2.3 times the ballots on four cores.

## Options

| Option | Numbers | Decision |
| --- | --- | --- |
| One server for each core | One compromised 8-core machine would exceed f = 4, and n would multiply. | Rejected. |
| Threads, since cffi releases the GIL | Wall time of a verification with one thread, and with three. Yes/no: 0.24, 0.34, 0.26 ms and 0.68, 0.67, 0.63. Reference: 11.5, 13.6, 12.5 and 11.7, 11.2, 15.5. | Rejected: the calls are too short, so threads mostly pass the GIL. |
| `ProcessPoolExecutor` | Not measured. It adds two threads that contend for the GIL, one crash fails every job, and it cannot end one hung worker. | Rejected. |
| `subprocess`, asyncio streams and `pickle` | Below. | **Chosen.** |
| TLS and WebSockets behind `SO_REUSEPORT` | A prototype with four processes shared connections evenly, at 1.86 against 1.68 ms. The model gave 2.8 times with it. | Built later with passed descriptors: [tls-workers.md](tls-workers.md). |

TLS first stayed in the main process because the handshake throttle, the descriptor limit and eviction read the gateway's queue directly. A worker that held
connections would also see encrypted shares and the TLS key, and its crash would disconnect voters. A job worker sees only public data.

## Design

`Runtime.run_job` takes a pure function. Without workers, and in the simulation, it runs in the next turn of the event loop, so callers have one code path.
Jobs verify a join, a draft (on attesters and the first coordinator), a completion, a holder's batch of deposits and a set's slices. Checks against the ledger follow the result.

- A worker has a queue of 64, so it does not idle while the event loop is busy. When all are full the event loop runs the job, which shows as lag. The wait for a job's start counts as lag too.
- The job that a worker ran when it failed runs on the event loop, so it cannot end every worker in turn. A bug in it stops the server, as before.
- A frame names the manifest by its digest, and a commitment key by its point. Each worker builds its own window tables.
- The default is a worker for each further core, and none if the host is loopback or shared. We considered starting workers under load, but that spends CPU on imports in a surge's first seconds.

**Wrong guess.** The first timeout was 3 s for a job. At a load average of 100 it killed five healthy workers, and their jobs then stalled the event loops.
Now a worker reports progress after each 50 ms of CPU time, for at most 10 s of one job, and the server counts four silent checks, so its own stall ends no worker.

## Measurements

`benchmarks.worker_scaling` with 8 servers, alternating 0 and 2 workers, on 8 cores that other work kept busy. Traces of 19 s with seed 6:
8,000 yes/no ballots a minute, and 900 reference ballots. All promises held in all twelve runs, and no worker failed.

| Ballot | No workers, ms a ballot | With workers: main | Workers | Their sum over main |
| --- | --- | --- | --- | --- |
| Yes/no | 15.5, 18.2, 18.5 | 12.6, 12.4, 17.5 | 4.1, 5.2, 7.0 | 1.33, 1.42, 1.40 |
| Reference | 225, 95, 392 | 84, 55, 61 | 165, 81, 143 | 2.95, 2.46, 3.33 |

The last column is the most that further cores can gain, and includes the cost of the frames. Runs differ so much because a slow one also records deposits for most voters.
By the medians of the main process, the gain is 1.45 for yes/no and 3.7 for the reference ballot. A worker takes about 37 MB. The kinds of job were not measured apart.

**No server was saturated, so these are ratios of CPU time and not of capacity.** `PINNED_CORE_COUNT` measures that on an idle machine.

**Yes/no ballots miss the target.** At this rate the rounds' fixed costs fill much of the main process. At 40,000 a minute a ballot took 9.0 ms, so moving
about 4 would give an estimated 1.8 times. The next steps are TLS (0.8 ms and the frames), and the signatures of joins' attesters, tickets, deals and confirmations.
A gateway's check of a deposit, a set's completion and a successor's draft also still run on the event loop.
