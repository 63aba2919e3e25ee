# Readers of the API

## Problem

In 0.2.0, status pages polled every 5 s however many there were, each stalled reader held a whole
ledger page, and four slow downloads took all the slots that `ruvera export` needed.

## Options

- **Slots with a queue** bound memory, but a stalled reader holds its slot until a timeout, and honest
  readers wait behind it. Rejected without building it.
- **A budget of unsent bytes** (chosen): past 24 MiB, the longest stalled reader is disconnected.
  Nobody waits for another reader's socket. A slow honest reader can lose its connection, so export
  resumes. During voting, bodies are also built in order of arrival within 10% of a core.
- **Closing after each status response** would make 16,000 pages cost 3,200 handshakes a second, over
  two cores. Instead each response assigns the time of the next (`refresh_after_s`), 30 a second.
  With 16,000 pages on one server, each refreshes every 9 minutes.

## Results

`benchmarks/api_readers.py`: one server process gets all readers and 40 voters a second, without
network delay, on a shared 32-core host. Readers arrive within 20 s. The scenarios run in this order
on one process, so each memory peak includes the earlier ones. 0.2.0 ran once, before the three runs
of 0.3.0, which also has the public port's limit of 512 HTTP connections. The limits were not measured
one at a time.

| Readers | 0.2.0: p99, peak memory | 0.3.0: p99 | 0.3.0: peak memory |
| --- | --- | --- | --- |
| None | 0.95 s, 81 MB | 0.89, 0.87, 0.91 s | 85, 90, 113 MB |
| 16,000 status pages | 71 s, 301 MB | 2.39, 1.77, 2.77 s | 143, 138, 141 MB |
| 1,000 stalled ledger readers | 20 s, 1,346 MB | 0.88, 0.87, 0.88 s | 152, 148, 149 MB |

Status pages still cost voters 1 to 2 s at p99. They arrive at 800 a second, each needs a TLS
handshake, and a server cannot tell a reader from a voter before it.

With eight stalled roll downloads on each of three servers and a roll of 250,000, export failed after
8 s in 0.2.0, and takes 1.8 s now. `/v1/record` keeps its four slots; export does not use it.

## What failed

The first run with every limit in place reached 455 MB with status pages. Each failed TLS handshake
left a cycle of exception, traceback and transport, which held its buffers until one of the server's
rare garbage collections. Dropping the traceback alone took the peak to about 140 MB.

## Export against faulty servers

| Fault | 0.3.0 | Now |
| --- | --- | --- |
| A server sends the roll slowly | Hangs: the only timeout was between two reads | The roll comes in hedged ranges of 512 KiB |
| A server sends 1 GB | All of it is written | A range has an exact size, and evidence at most 4 MiB |
| Empty, slow or huge ledger pages | Loops, crawls or fills the memory | A page must advance; a slow server is replaced; a size limit doubles with each restart |
| Evidence is lost everywhere | Retries for 5 minutes, then fails | After `f + 1` refusals and one wait of 30 s, the record has an empty line for it |
| SIGTERM or SIGKILL | A rerun refuses the directory | SIGTERM cleans up, and a rerun deletes what SIGKILL left |

After false data the client shuffles its servers. Rotating them, as before, demoted the server that
answered last, which need not be the one that lied. My first SIGTERM handler raised
`KeyboardInterrupt`, as the synchronous commands do, and the export hung in both test runs. It now
cancels the task from the event loop.

## One budget for every endpoint

Release 0.3.0 paced only the handlers that asked for it. 200 connections that polled `/v1/voted` took
the whole event loop, and so did `/metrics`. A middleware now runs every request in a turn, measures the
CPU time of each of its steps, and sends the response. All requests get 15% of a core. Each route has a
queue, and the route that has used least goes next, so status answers during a flood elsewhere. One
queue for all was rejected without building it: status would wait behind 200 requests.

Voters' p99 with 200 connections that poll, on a 32-core host with a load of 10 to 30:

| Endpoint | Before (one run) | With the budget (each run) |
| --- | --- | --- |
| No readers | 0.89 s | 1.13, 1.11 s |
| `/v1/voted` | 38.6 s | 1.14, 1.12 s |
| `/metrics` | 8.35 s | 1.11 s |
| `/healthz`, reconnecting each time | 1.71 s | 1.12 s |
| `/v1/status` | not run | 1.14 s |
| An unknown path | not run | 1.33 s |

The two columns are different commits of the whole server, so compare each with its first row.

Two mistakes of mine showed only in the benchmark's memory:

- With 1,000 stalled readers the peak was 574 MB. I blamed a reference cycle in the meter, which was
  real, but removing it left 578 MB. aiohttp keeps a connection's last response, which now held a body.
  Dropping the body gave 189 MB.
- With 16,000 status pages it was 379 MB, because the requests of evicted connections stayed queued.
  Cancelling them gave 158 to 173 MB.

**The budget does not help against 800 new connections a second**, and may hurt. A handshake comes before
the server can tell a reader from a voter, and a page that is evicted from the queue returns with
another. Voters' p99 beside 16,000 status pages that open within 20 s:

| Variant | p99 of each run |
| --- | --- |
| No CPU limit | 3.1, 3.9 s, and one run that did not end within 150 s |
| The budget | 2.1, 3.3, 3.6, 3.8, 6.0, 7.1, 10.4 s |
| Handshakes are not charged | 3.4 s |
| They are charged only while under 256 requests wait | 3.0, 5.2, 9.7 s |

The host's load varied too much to rank them, so the last rule was not kept. A separate port or process
for readers would remove the cause.

## New status pages behind a long queue

Counting connections settled what latencies could not. The budget served about 25 pages a second, and
the full pool evicted the others, each of which returned with another handshake. Now, while 256 requests
wait, a connection's first status and turnout requests skip the queue. Its later ones wait, so a poller
gains nothing, and fewer than 256 readers that reconnect stay within the budget.

The benchmark had understated the load: aiohttp's client could not open 800 connections a second on the
busy host. The pages now use plain streams, so these figures do not compare with those above. Both builds
ran at the same time, three times, for 40 s, on an empty ledger and at a load of 40 to 50. Without readers
p99 was 1.3 s.

| Pages within 20 s | Build | Connections, thousands | Refreshes, thousands | Server CPU, s | Voters' p99, s |
| --- | --- | --- | --- | --- | --- |
| 4,000 | Before | 10.7, 9.7, 9.7 | 0.8, 0.7, 0.9 | 25, 26, 29 | 3.3, 3.0, 1.3 |
| 4,000 | After | 5.0, 4.0, 4.0 | 5.0, 4.0, 4.0 | 18, 15, 18 | 2.7, 3.1, 1.2 |
| 16,000 | Before | 39, 38, 40 | 1.0, 1.1, 0.3 | 32, 28, 36 | 8.8, 16.0, 15.7 |
| 16,000 | After | 35, 31, 26 | 7.2, 7.0, 13.5 | 33, 29, 32 | 13.2, 21.1, 10.8 |

So the budget did multiply handshakes and CPU time, and that is fixed. **Voters' p99 is no better.** A
page costs about 2 ms on this host, so 800 a second fill the core in either build. With 8,000 pages, p99
was 3.8 s before, 4.7 and 2.8 s after, and 3.9 s without any budget. Refusing status with a 503 instead
gave 29 s in one run with 16,000.

## Devices before readers, by the ClientHello

**Wrong guess.** We had concluded that only a separate port or name tells a reader from a voter before the handshake.
But the ClientHello has arrived when the server accepts a connection, and its ALPN list differs:

| Browser | WebSocket | `fetch` |
| --- | --- | --- |
| Chromium 156, WebKitGTK | `http/1.1` | `h2`, `http/1.1` |
| Firefox 153 | `h2`, `http/1.1` | The same |

Safari itself was not tested. The server peeks at the ClientHello and starts a WebSocket's handshake at once. Any other
connection waits in a queue of 256, from which one starts in each iteration of the event loop. So the kernel's queue stays
empty, iterations stay short, and readers get the CPU time that is left. The list is a hint, and no defense against an attacker.

A fixed rate for readers was rejected without building it. A status page that gets no answer tries up to 16 servers, so
refusing pages while the core is idle would multiply their connections.

The defect is real, but needs a saturated core. On an idle host 800 pages a second no longer fill it, and p99 was 1.47 s before
and 0.92 s after, against 0.91 s without readers. So we opened the 16,000 pages within 8 s, from eight processes, with voters
for 12 s. Alternating on a dedicated 32-core machine:

| Build | Voters' p50, s | p99, s | Refreshes in 20 s, thousands |
| --- | --- | --- | --- |
| Before | 2.28, 2.09, 2.11 | 29.4, 26.8, 29.0 | 12.2, 13.9, 13.4 |
| After | 0.73, 0.71 | 1.08, 0.96 | 10.4, 11.6 |
| After, second series | 0.72, 0.72, 0.74 | 0.98, 0.99, 1.04 | 10.7, 10.9, 10.4 |
| The same, but voters without the ALPN list | 1.50, 1.39, 1.95 | 20.9, 15.8, 14.0 | 10.9, 11.2, 9.3 |

The last row stood for Firefox. Against stalled servers, the page's link in Firefox 153 tried further ones after 2, 7 and 12 s, which does not
help if all have such readers. Firefox's WebSocket and `fetch` send the same extensions. So all its handshakes now go first,
recognized by `record_size_limit`. This assumes that few readers use Firefox. We tested the order with a captured ClientHello, and did not
repeat the benchmark.

A third run of the first series' new build timed out with almost no CPU time. We had cut the benchmark's first phase to 300 ballots, and
that phase alone then hangs in about one run of ten, in both builds. It abandons each process's last 50 voters, which probably
leaves others without a cluster.
