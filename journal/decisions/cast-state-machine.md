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
