# Each round is appended to a log file

## Problem

On 200 servers, rounds dominate the cost, and every server stores every round. A model fitted to 24 to 200 servers gave 2.9 ms for
a follower's round, and a minimal prototype that appended to a file took 1.0 ms. In a profile of 128 servers, SQLite's commits took 5.2 of
41.6 ms a ballot. A round changed two tables and their indexes, rewrote the 7 KB lock, and wrote each page separately.

## Options

| Option | Assessment | Decision |
| --- | --- | --- |
| One file that only grows, with an index in SQLite | A lock of 103 signatures has 7 KB. At ten rounds a second, superseded locks take 6 GB a day, while the entries of 3,000,000 ballots take 0.26 GB. | Rejected by arithmetic. It was the plan. |
| That file, with the lock in two alternating slots | Two writes for a round, and a commit spans two torn regions | Not built |
| Independent queues for the file and SQLite | Loses the order and atomicity between entries, locks, terms and evidence. | Rejected |
| One queue that syncs both files in turn | A round that shares a transaction with evidence waits for two syncs, which breaks the limit of 3 s for slow disks. | Rejected |
| Everything in the file, evidence too | Deposits' shares could not be erased. | Rejected |
| A fixed file of frames, compacted into a flat file of entries | A compaction takes two syncs, and a transaction with rows needs a third mechanism. It would save part of the 14 µs a cluster below. | Not built |
| A fixed file of frames, compacted into 32 KiB blocks in SQLite | Each transaction is one sync of one file, so every order stays. A start reads only that file. | Chosen |

## Torn or corrupt

A checksum alone cannot tell a torn last frame from an acknowledged one that the disk damaged. Treating each as stale would
make an ordinary power cut use up the tolerance for stale servers. A seal that is synced before the acknowledgement doubles the syncs.
We write the seal before the acknowledgement, in another page, and let the next sync or the kernel make it durable. A damaged
frame then passes as torn only if it is the last, and a power cut also took its seal. SQLite's write-ahead log, which held the
last 4 MB before, silently ends at any invalid frame.

The file is reused, so old frames follow the new ones. A payload could imitate a frame there, so each generation has a random salt.
After a failed sync, Linux may keep pages that look clean and were never written. A start therefore compacts what it has recovered.

## The floor

CPU milliseconds for one 12 KB write every 10 ms, with uvloop, on ext4 in a busy virtual machine. Three alternating runs each.

| Variant | ms |
| --- | --- |
| Only the loop's sleep | 0.13 to 0.14 |
| Only the hand-off to a thread and back | 0.26 to 0.41 |
| Thread, write and `fdatasync`, growing file | 0.58 to 0.63 |
| The same, preallocated | 0.53 to 0.62 |
| The same, with the seal (**chosen**) | 0.65 to 0.73 |
| The same, preallocated page by page | 0.58 to 0.64 |
| With the seal, on the event loop | 0.53 to 0.63 |
| `O_DSYNC`, no seal | 0.64 to 0.68 |
| `O_DIRECT` and `O_DSYNC`, without and with the seal | 0.50 to 0.61; 0.54 to 0.61 |

**Wrong guesses.** We expected preallocation to save much CPU, and the thread to cost most of the rest. Each is worth about 0.1 ms or less.
The thread stays, since a slow sync must not stall the gateway. `O_DIRECT` saves about 0.1 ms, but not every file system has it, and
the next sync would no longer cover the seal.

## Result

`python -m benchmarks.round_storage --rounds 300`, alternating with the parent commit on the same busy machine, with a file of 2 MiB. CPU includes the loop's sleep.

| Entries a round | Figure | SQLite rows | Log file |
| --- | --- | --- | --- |
| 6 | CPU, ms | 1.25, 1.20, 0.96 | 0.83, 0.85, 0.90 |
| 6 | p50 / p99, ms | 1.2 to 1.8 / 6.3 to 9.7 | 1.0 to 1.2 / 5.7 to 6.8 |
| 70 | CPU, ms | 1.96, 1.81, 1.87 | 1.22, 1.34, 1.34 |
| 70 | p50 / p99, ms | 2.3 to 3.5 / 19 to 20 | 1.2 to 1.6 / **26 to 31** |
| 70 | Reading 21,000 entries, s | 0.22 to 0.24 | 0.07 to 0.10 |

So storage was about 1.1 ms of a round, and not the 1.9 ms between the model and the prototype. The rest is messages and signatures.
A cluster's two entries cost about 14 µs instead of 23.

| File size, at 70 entries a round | CPU, ms | p99, ms | Longest staging on the event loop, ms |
| --- | --- | --- | --- |
| 2 MiB | 1.32 to 1.37 | 29 to 51 | 4.4 to 7.3 |
| 1 MiB (**chosen**) | 1.29 to 1.33 | 18 to 30 | 3.2 to 3.9 |
| 512 KiB | 1.13 to 1.35 | 21 to 42 | 2.1 |

A smaller file would compact more often than every 80 rounds at low load. A directory with 602,000 entries, 403 MB, opened in 7 ms, and
reading every entry took 1.2 s with a warm cache.

**Costs.** A compaction's round is slower, which raises p99 in a surge. A data directory has 1 MiB more, and opens 10 to 30 ms later.
A read of one old entry decodes its 32 KiB block. A transaction with evidence costs about what it did.

## Tests that changed

| Test | Change |
| --- | --- |
| A flipped bit in a row of the log (`tests/consensus/test_store.py`) | Those rows are gone. `tests/server/test_log_storage.py` flips a bit in every byte of each frame, and `test_log_directory.py` in a block. |
| A missing entry stops the server | It deletes a block. |
| A replaced entry stops the server, with and without a snapshot | A write now replaces the suffix, so these write the later entries again. |
| The independent check of durability | It parses blocks and frames from `docs/formats.md`. |
| Tests of rows that used the table `log` | They use `metadata`. |
