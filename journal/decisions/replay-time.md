# The time to replay a ledger

## Problem

A server with 2,000,000 ballots needed 29 s to restart; the target is 10 s. It replays 200,000 entries. A profile
showed no single cause: each entry was applied to two states and passed to twelve listeners.

## Options

- **A snapshot of the state** would take about a second. It is a new stored format, and the Merkle tree would still
  need every entry. Not built.
- **Apply each entry once.** The speculative state exists only to compute verdicts, and a replay or a catch-up knows
  them. It is now built from the committed state when a verdict is first needed, which also replaces the
  eager rebuild after a truncation.
- **Call fewer listeners.** Four of them ignored the entry and now run once for each commit. Five others
  name the entry types that they need.

A whole server replayed 40,015 entries on a busy machine, alternately before and after both changes:
44.8, 39.3 and 51.0 us an entry became 32.5, 35.3 and 27.1. We did not time the two changes separately.

## The snapshot

The fleet then needed 17 s. [Cheaper entries](entry-cost.md) took a replay from 75 to 49 us a cluster, which would
still have missed 10 s. **Wrong guess:** we expected them to suffice.

A restart now has two passes. The first reads and hashes every entry and checks the checkpoints, as before, so a
corrupt log is still found at once. The second restores the state, and applies the entries after it. The Merkle
tree is not stored, because computing it is that check.

With 95,000 clusters and about 10,000 entries after the snapshot, `python -m benchmarks.entry_cost` replays in 1.67, 1.74
and 1.57 s: 17 us a cluster. The snapshot could then be 32,768 entries old (now [65,536](batch-application.md)), which we estimate to add 0.6 s. Without a snapshot
each entry is read twice. None of this was measured on the fleet.

- **Format.** A hand-written encoding would need an edit for each new field of the state, and a forgotten one would
  give wrong verdicts. So the state is pickled. Unpickling runs code, and operators copy data directories, so a MAC
  under the server's own key comes first. It also covers the root and the source code, which rules out stale files.
- **Location.** A table of the same database keeps it consistent with the log in every backup.
- **Cost.** It has 17 MB at the end. Writing it stalls the event loop for 0.09 to 0.18 s, about six times in an
  election. The 4 s timer that triggers it differs between servers. One dictionary of named tuples first made that 0.6 s.
- **Listeners** must still learn of open clusters, aborts, downtime and the close, so they get those entries again.
  The first version also passed every reassignment. One listener looks its cluster up, and would have raised for one
  that had ended.

24 seeds of the simulation passed with a snapshot every 3 entries, and restored 110 of them.

## Ten million members

With 10,000,000 members the voter table alone has 40 MB. Pickling, hashing, joining and binding it for SQLite all ran on the event loop, and the log's next
rounds waited for that transaction. The design measured a stall of 1.3 s with 20,000,000.

The event loop now only copies the state. A thread pickles the copy into `state.snapshot`, through a Python callback that lets the loop take the GIL after each frame.
It syncs every 4 MiB, so that the log's sync never finds much dirty data. The file need not be consistent with the database: its MAC covers the root,
and the size must be committed. An I/O error keeps the previous file.

`python -m benchmarks.snapshot_cost`, with 3,014,877 ballots, single runs on a busy machine. The restart includes hashing the whole log, and no roll file.

| Build | Restart, CPU s | Longest stall, s | Peak memory, MB |
| --- | --- | --- | --- |
| Before, and before [batch application](batch-application.md) | 3.4 | 0.301 | 560 |
| A copy and a thread | 2.6 | 0.050 | 424 |
| Arrays pickled from their buffers | 2.8 | 0.047 | 387 |

Not built: `fork`, which is unsafe beside the storage thread and absent from the simulation; and incremental snapshots, which need a hand-written format. The copy takes 22 ms
for the table and 4 ms for the ended clusters. Millions of postal marks or deposits would add their sets to it, which we have not measured.
