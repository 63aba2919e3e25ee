# TLS workers

## Problem

With only [verification in workers](worker-processes.md), further cores gained a yes/no ballot at most 1.4 times. The target for four cores is 2.3.
A device's connection is about 40% of one server's time, and needs none of its state.

## Options

| Option | Objection or numbers | Decision |
| --- | --- | --- |
| `SO_REUSEPORT` | The handshake throttle would need the gateway's queue in every process. The kernel would keep giving a paused worker its share, readers included. | Not built. |
| **The main process accepts and admits, and passes the descriptor** | About 3% of the main process. Admission is unchanged, and readers and trustees stay there. | **Chosen.** |
| Connections in the job workers | One draft would delay heartbeats, and a job that ends its worker would disconnect voters. | Not built. TLS workers are further processes, of about 60 MB. |
| Signatures of joins and deals verified in the TLS worker | Up to 11% of the main process. But the process that parses the network's bytes would authenticate voters. | Not built. |
| Jobs written once in each loop iteration, and workers under `SCHED_BATCH` | Ballots a second on four cores, without and with: 113 and 100, 108 and 92, 92 and 97. | Built and dropped. |
| `SCHED_BATCH` alone, on two cores | 63 and 67, 65 and 60. | Dropped. |
| A faster encoding of jobs | Pickling a join takes 11 us, and its job 255. | Not built. |

## Design

`RequestRouter`, `DeviceProtocol` and `DeviceConnection` run in both kinds of process. In a worker, their session forwards each event to the real one.

- The messages of one loop iteration share a frame. The upgrade's response waits for the session's first output, so it still shares the `Welcome`'s packet.
- The send buffer of the descriptors' socket is the queue, of about 40. When all are full, the main process serves the connection, so a worker's overload shows as lag.
- A worker's writes block, so a stalled server stops it from reading devices' frames. The server's writes never block.
- Firefox's readers have a device's ClientHello. A worker relays their plaintext over a new socket pair, and the main process applies its usual limits.
- The limits on handshakes, unrouted connections and large buffers hold for each process. The gateway's limit on sessions holds for the server.
- A worker that cannot load the certificate's files exits, and the main process serves with the certificate that it has.

**What it costs.** A worker holds the TLS keys, and sees encrypted shares. Its failure disconnects its devices, which is the loss of a gateway for them and can expose a seated one.
The server's total CPU time for a ballot rises by up to 45% under overload, and by about 40% below it, because each frame wakes two processes.

## Measurements

**We had no idle machine, and too few cores for the devices that saturate four.** A device takes 12 ms for a yes/no ballot, and about 70 for the reference ballot.
So the servers took turns on the same cores: a script stopped and continued each one's process group, for 8 ms in every 32. Fixed costs then weigh four times as much, and the ratio
is only an estimate. Each server was a whole election, with cold connections and seed 6. The order alternated, and all promises held. `benchmarks/worker_scaling.sh` is the direct measurement for 32 idle cores.

| Yes/no, overloaded, at a quarter of the time | One core | Four cores | Ratio |
| --- | --- | --- | --- |
| Ballots a second, of 55 and 125 offered | 37.4, 50.0, 37.5 | 69.4, 67.8, 71.9 | 1.86, 1.36, 1.92 |
| Main process, ms a ballot | 6.65, 4.94, 6.47 | 3.30, 3.08, 2.99 | 2.0, 1.6, 2.2 |
| Workers, ms a ballot | | 4.42, 4.08, 3.98 | |

One run with three servers gave 43.4, 56.8 and 88.8 on one, two and four cores. Two earlier runs that were ended before the count gave ratios of 2.14 and 2.10.

| At half of the time, with the same load on both | One core, ms a ballot | Main process of four cores | Its workers |
| --- | --- | --- | --- |
| Yes/no, 75 a second | 5.55, 6.20, 7.28 | 3.62, 4.15, 5.22 | 4.07, 4.46, 4.75 |
| Reference, 12 a second | 35.9, 28.7, 43.1 | 20.1, 16.6, 30.0 | 21.1, 18.5, 25.9 |

At that rate, rounds, mirrors and window tables fill the main process for the reference ballot, and the gain is 1.4 to 1.8. One run on two whole cores, at 43 a second, had 9.3 ms in the main
process and 14.0 in the workers, which allows at most 2.5. Our attempts to overload four cores with that ballot overloaded the devices instead.

## What stands in the way

**The target is missed for yes/no, at about 1.9, and not shown for the reference ballot.** The main process is saturated while the workers' cores are half idle.
By `perf` it is 64% interpreter, 12% kernel and 9% Ed25519. By `py-spy`, at 200 ballots a second:

| Part of the main process | Share |
| --- | --- |
| The coordinator's handling of replies, of which deals have 7 | 16% |
| A Hello, of which its signature has 4 | 10% |
| Other messages of the lobby, coordinator, gateway and ledger | 10% |
| Storage threads | 7% |
| Mirrors' requests | 5% |
| Timers | 4% |
| Accepting and passing sockets, and the frames to and from TLS workers | 4% |
| Outside any Python frame: the event loop, its reads and wake-ups | 25% |

No stateless part of any size is left but the two signatures. The next step is a cluster's coordinator in a worker, which needs the ledger's events and a signing key there.
[Sessions and coordinators in workers](sessions-in-workers.md) has that prototype, and the checks that have moved since.
