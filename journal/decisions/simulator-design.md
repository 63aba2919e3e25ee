# Simulator design

Figures are single runs on a 32-core machine that other jobs shared (load average 20 to 90).

## Opening and closing times are fixed before start-up

The manifest holds both times, and key generation depends on its digest. The driver therefore has to
predict start-up, which took from 2 s (idle machine) to over 8 s (load 90) for five servers.

| Option | Result |
| --- | --- |
| Open in the past and start devices when ready | Not built: `--close-s` would shrink by the unknown start-up time. |
| A fixed, generous delay | Not built: every small run would pay for 200 servers. |
| Estimate; on a miss discard the election and allow twice the measured time | Chosen. A test forces the miss. |

Wrong guesses about the default close:

- A fixed 2.5 s after the last possible join refused 3 of 30 voters at load 90. The margin now grows
  with the load average, up to threefold. Pass `--close-s` for a reproducible close.
- The queue model that covers bursts first used another CPU cost than the choice of the worker count.
  It predicted a backlog that did not exist, and closed a 37.5 s trace at 55.5 s. Both now use one cost.
- Waiting for the last possible return leaves an idle tail, during which the last lobby is held. A
  30 s trace at 40,000 a minute reported 20,281 a minute. `sustained_ballots_per_minute` omits the
  tail; `ballots_per_minute` keeps the definition that anyone can recompute from the history.

## Faults without hooks in the server

- **Partition.** Packet filters need root, and 200 servers would need 19,900 proxied connections. The
  simulator's entry point subclasses the peer transport and drops frames instead. TCP stays up, so
  this does not exercise reconnection after a partition; separate machines do.
- **Rollback.** Copying files needs a pause, which is itself a fault. SQLite's online backup does not.
- **Orphans.** A thread that waits for the end of stdin cannot end a paused server, so Linux also
  gets `PR_SET_PDEATHSIG`.
- **Ports.** Bind, close and reuse would race with parallel runs at every restart. The driver keeps a
  bound socket that does not listen on each port.

## Checking 2,000,000 ballots without collecting them

A history line is about 330 bytes, so a fleet's histories are 660 MB, and the subtotals about 150 MB.

| Option | Cost at 800 shards |
| --- | --- |
| Collect the histories | 660 MB, ten times what could be fetched. |
| Each shard reads all subtotals | 120 GB from the servers. |
| Each shard looks up all its voters | 2,000,000 requests, each verifying 101 signatures. |
| Compare additive hashes of (voter, cluster, commitment); look up only voters without a receipt | About 40,000 requests. Chosen. |

The hashes show that the sets differ, but not where; that takes the histories, which stay on the
shards. Latencies travel as whole milliseconds, so merged percentiles are exact.

The first version polled for the key with the client's failover. While no server is ready, each poll
of each shard would have opened 200 TLS connections. It now asks one random server for each poll.

Measured: `fleet prepare` for 200 servers and 2,000,000 voters 22 s (73 s of CPU), `fleet stamp` 0.9 s,
a trace of 2,000,000 voters 19 s, loading one shard of it 1.4 s.

## Is the generator the bottleneck?

At 40,000 a minute on 8 servers, 32 workers started devices 48 ms late at p99, and the busiest used
40% of a core. In a profile of one worker, protocol code took 53% of the samples and the event loop
and TLS most of the rest; no simulator function was among the 16 largest entries.

With 200 server processes on the same machine (commit `5628804`), start-up met its planned 43 s, key
generation took 12.1 s, and 3,000 voters at 9,000 a minute were counted exactly, with p50 1.6 s. The
whole run took 84 s. On two cores, `ruvera demo` took 60 s, with the busiest worker at 39%.
