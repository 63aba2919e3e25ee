# Restarts and exports with 10,000,000 members

## Problem

With 10,000,000 members and 3,000,000 ballots, a server should be ready 10 s after a restart, never stall its event loop for
over 0.1 s, and need 500 MB without mapped files. Each start recomputed the roll's tree, and built a second roll of 360 MB in memory
to do so. Each start also rehashed the log, and `export` held the roll and the whole ledger in memory.

All figures are from a machine with a load average of 30 to 50, with a warm page cache. CPU times varied by a factor of two.

## The roll

| Option | Assessment | Decision |
| --- | --- | --- |
| Verify a Merkle proof for each key that is read | About 36 hashes for each ballot on each holder. A damaged file would be found during the vote, and not at the start. | Not built |
| That, with a scrub in the background | Over 20 s of CPU time after each restart, which may be in a surge | Not built |
| A flat digest of the file in the manifest | Needs no cache, but every device would carry a field that only servers use, and nothing ties it to `roll_root`. | Not built |
| Cache the file's size and modification time | Misses damage by the disk. | Rejected |
| Verify the tree once, and cache a flat digest in the key directory | 0.5 to 0.8 s at a start, which still refuses any damaged file. The key directory outlives a lost disk. | Chosen |

The file stays mapped, so a later change would have reached the process unnoticed. The flat digest is therefore built from one hash for
each 32 keys, and each read checks its chunk. A mismatch stops the process; as a `VerificationError` it would have refused the voter.
The tree's 40 MB are copied into memory, since a proof reads 20 scattered nodes.

| Alternating runs, 1,000,000 keys | Unchecked | Checked |
| --- | --- | --- |
| Reading a key, µs | 1.0, 0.5, 0.5 | 4.3, 2.7, 2.6 |
| A roster's proof, µs a member | 46, 24, 24 | 62, 39, 59 |

A trustee's worker processes map the file again, days after its start. So it recomputes the tree before it verifies the evidence.

## The log

**Wrong guess:** we planned to store the Merkle levels, verify entries on use and scrub the rest. Rehashing 296,000 entries takes only
1.0 to 2.0 s, and a restart meets its target with it. Stored levels would let a server acknowledge rounds before it knows that it still
has its log, and need a second path for a stale file. They are not built. Reconsider them above about 1,000,000 entries.

The profile found two other costs.

- Decoding the 49 MB snapshot stalled the loop for 0.26 to 0.48 s. It now precedes listening. The snapshot names its root, so that the
  MAC can be checked then, and the state is adopted only once the log has that root. A thread would not help, since unpickling holds
  the GIL. The initial and the decoded state now coexist, and the measured peak rose from 201 to 232 MB to about 295 MB. The earlier
  runs could not sample during the stall.
- `/readyz` waits for a scan of all subtotals, which was limited to 8,000 a second: 18.5 s. Each read decoded a 32 KiB block. With the last block
  cached, a subtotal that the server does not hold takes 10 µs instead of 67 (single runs, the second on a quieter machine). The limit is now 40,000 a second,
  within the same half of each tick. A server still reads all evidence that it holds, so with few servers the scan takes far longer.

## Result

`python -m benchmarks.restart_cost` starts a real process, one of 200, with 3,014,877 ballots. Its time ends with the replay, and includes the
polling of `/v1/status`. It excludes finding a quorum and that scan, which takes at least 3.7 s more.

| Start | Seconds | Slowest response, s | Memory, MB |
| --- | --- | --- | --- |
| Recomputing the roll's tree, as `init` does | 38.6, 36.2, 30.8 | 0.112, 0.058, 0.079 | 295, 295, 294 |
| With the cached digest | 6.5, 6.3, 5.8 | 0.082, 0.084, 0.095 | 294, 288, 295 |

## Export and verification

- Both forms of `export` spool the ledger to a temporary file, and keep 80 bytes for each entry. The roll is verified in its mapped file, with 4 bytes a key.
- The buffer of 100 MiB counted clusters of 20 ballots, but weighed a set in clusters of the largest size. Both now use the largest size.
- A task of `verify` had 16 subtotals, which is up to 64 MiB with sets, and four tasks wait for each process. A task now ends at 1 MiB.
- A trustee keeps evidence on disk. Its memory grows by a dictionary entry and a list for each member in a confirmed set.

`python -m benchmarks.export_cost` has one real server, a roll of 10,000,000 and filler evidence. Single runs on one core of a busy machine; memory excludes mapped files.

| Command | 300,000 ballots | 3,000,000 ballots |
| --- | --- | --- |
| `export`, sharing the core with its server | 57 s, 73 MB | 322 s, 84 MB |
| `export --data` | 44 s, 89 MB | 132 s, 157 MB |
| The main process of `verify`: roll, replay and digests | 34 s, 68 MB | 101 s, 112 MB |

With real proofs, a roll of 300,000 and as many ballots (681404f), `verify` took 197 s of CPU time and 38 MB, and 21 MB in each worker. `certificate --site` took 211 s and 50 MB.
By growth, 3,000,000 ballots take 33 minutes of CPU time, of which the 101 s above are serial.

Memory still grows by about 400 bytes a cluster: the ledger's Merkle tree and the IDs of ended clusters, which the rules need. We left that.
Rehashing the roll takes 25 to 35 s in each command. Hashing it level by level took 23 to 25 s, since each call of SHA-256 costs a microsecond; not kept.
The profile of `export` is flat, at 1.2 ms a request on each side. Batches would help, but `verify` takes six times as long.

## Up to `/readyz`

`restart_cost` now gives the server its evidence and fragments, and waits for `/readyz`. It takes its peers for live, so the rejoin's round trips are still excluded.
The scan of all subtotals and fragments took as long as the rest among 200 servers, and nine times as long among 8.

| Option | Decision |
| --- | --- |
| A faster scan, with batched reads and all of the event loop | Not built. One of 8 servers would still read 2 GB. |
| Test only that each key exists | Not built. It still decodes every entry, and finds no corruption either. |
| A cursor that a trailing scan advances | Not built. It would cost each of 200 servers 25 µs a cluster. |
| A cursor in the evidence table, which advances while nothing is missing or due | Chosen. A wiped or restored disk takes it along, and a recovery resets it. |

A restarted server is thus ready with what a running one knows. It finds a corrupt row below the cursor only afterwards: the scan of the subtotals starts after 30 s, and reads 1,600 a second.

| Servers; page cache | Without a cursor, s | With it, s | Slowest response with it, s |
| --- | --- | --- | --- |
| 200; warm | 8.5, 10.0, 10.5 | 5.0, 4.0, 4.2 | 0.056 |
| 200; cold | 11.8, 8.8, 9.8 | 6.2, 4.8, 7.5 | 0.098 |
| 8; warm | 37.7 | 5.5, 5.6, 5.3 | 0.082 |
| 8; cold | 44.1 | **10.4**, 6.9, 6.2 | 0.085 |

Memory was at most 279 MB. After an upgrade the snapshot is invalid, and the replay takes 3 to 6 s longer.

## Snapshots

On 200 machines, all servers wrote their 47 MB at the same ledger size, and disk writes rose fivefold at once. Each server now has its own offset within the interval. The gain was not measured here.
