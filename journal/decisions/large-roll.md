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

None of these was measured with 3,000,000 ballots.
