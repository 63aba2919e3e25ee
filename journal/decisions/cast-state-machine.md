# One state machine for a cast

**Problem.** A cast's state was spread over its session, the admitted casts, the deposits, the relay, the ticket sender and the session table.
They called each other back: closing a session changed three indexes and sent messages from inside a setter, and a deposit's change
re-entered the admitted casts. Each cast had three deadlines.

**Decision.** One `Cast` has the state, with a table for the cast and one for its deposit. Events return actions, and `CastDriver` performs them after it has
updated the indexes from the cast's state. A session knows only that it is casting, and what its heartbeats announce. The time, the ledger and the live servers
are one event, `advance`, which may be called needlessly, so a cast has one deadline beside its session's.

| Option | Result |
| --- | --- |
| One table for the session, the cast and the deposit | Rejected. The deposit runs beside the seat, so the states would multiply. |
| Pass every ledger fact in the event, as `protocol/device.py` gets frames | Rejected. A cast depends on about 15 facts, and each caller would collect them. It reads them through `CastEnvironment`. |
| Merge the relay and the ticket sender into `Cast` | Rejected: 560 lines in one file. They are its private parts, and append to its actions. |

**Cost.** The package grew from 2,800 to 3,200 lines, for the actions, the tables and the imports of smaller files. Choosing a lobby still updates
the placement's rate meter from inside an event.

**Changed behavior.** A cast now checks on every `advance` whether its deposit is proven or lost, and no longer only at entries that name its voter.

**Speed.** 8 servers at 4,200 casts a minute, one run each on shared cores (`benchmarks/server_profile.py`): a follower used 172.8 ms of CPU a second before, and 173.0 after.
The whole runs cost 24.2 and 24.9 ms a ballot, with a median receipt time of 1.20 and 1.18 s.

In that profile, the handlers of tickets, rosters, requests, replies and join attestations take 16 ms a second together, `Append` 24 and the evidence's verification 24.
So three further savings were not built. The standby already parses a roster only at a takeover. Skipping the encoding of messages to the same server, and caching
verified join signatures, would each save under 1% by estimate.
