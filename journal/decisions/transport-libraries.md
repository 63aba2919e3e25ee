# Whether aiofastnet and picows are worth their pins

## Problem

We use one private name of each library, so both are pinned exactly. In
[server-transport.md](server-transport.md) their gains were near the noise.

## Cold connections

Release 0.2.0 with one library replaced at a time on the server, run in rotation on a shared 32-core
host: `ruvera trace --voters 3000 --rate 10000 --returns 0`, `ruvera simulate --servers 8 --workers 3`.
Every run passed the promise checks. The aiohttp endpoint was a prototype without the production limits.

| WebSocket | TLS | Server CPU a ballot, ms | Peak memory, MB | Each of 2,000 new idle connections, KB |
| --- | --- | --- | --- | --- |
| picows | aiofastnet | 13.2, 12.9, 12.6 | 78, 79, 78 | 38 |
| picows | uvloop | 14.3, 13.0, 12.2 | 109, 106, 107 | 39 |
| aiohttp | aiofastnet | 13.6, 13.9, 13.8 | 91, 92, 91 | 41 |
| aiohttp | uvloop | 13.5, 14.1, 14.1 | 103, 102, 102 | 42 |

## Open connections

**Wrong guess.** By CPU time and by the last column, aiofastnet gains nothing. But its peak memory
was lower, so we measured what 0.3.0 does: many long connections that come and go. One server,
`ruvera trace --voters 4000 --rate 4000 --returns 0`, alternating:

| TLS | Server CPU a ballot, ms | Peak memory, MB |
| --- | --- | --- |
| aiofastnet | 6.5, 6.1, 5.6 | 131, 131, 131 |
| uvloop | 6.1, 5.3, 5.4 | 364, 367, 370 |

The likely cause is uvloop's fixed 256 KiB buffer for each connection, which costs little while its
pages are new, and its full size once the allocator reuses memory.

## Decision

Both stay. picows saves 0.9 ms a ballot (7%) on aiofastnet, where the runs do not overlap.
aiofastnet saves no CPU time, and may cost 0.2 to 0.8 ms, but it saves 236 MB at
4,000 ballots a minute on one server. The Python client's use of picows was not measured again.
