# Evidence under lying peers

## Problem

A holder in 0.2.0 believed any peer. One peer could send a false draft first and so block the real
one, overwrite a completion after it was attested, evict 1,024 pending drafts, or fill the disk with
invented clusters. A holder that rejected a draft kept it in memory, and later acknowledged the
completion without having stored the draft. The ledger named only the draft's digest, so a false
completion from one holder spread through repair and into exports.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who may write | Any peer, after verification; the coordinator in the committed ledger | The coordinator. Verification is not enough: nothing signs a draft's coefficient commitments, so one valid draft has unlimited valid variants. An early message waits for the commit in a buffer of 16 for each sender. |
| Two versions of a part | First wins; last wins until attested; keys with the digest | Digests. A successor can honestly collect another completion while its predecessor's entry is in flight, and either may commit. The loser is deleted when the cluster ends. |
| Flooding | A limit for each cluster; one for each sender | 16 MiB of open clusters for each sender. A liar could use up a cluster's limit for its honest successor. |
| Checking a fetched copy | Verify it; compare f+1 copies; a digest in the entry | `completion_digest`, signed by the attesters: 34 bytes for each subtotal. Verification would add 0.78 ms a ballot to every export, 26 CPU minutes for two million. Version 1 entries have no digest, so a server verifies their copies. |

The first two rows were decided by analysis; only the chosen option was built.

The coordinator now counts its own attestation only after its own fsync, and the entry lists every
attester as a holder. So one listed holder is honest and has verified and stored those exact bytes.

## Cost

`benchmarks/evidence_cpu.py` on a shared 32-core host: an attester spends 0.78, 1.94 and 3.85 ms a
ballot with 2, 4 and 8 options. At f = 4, five attesters instead of three therefore add 1.55 ms a
ballot with 2 options. Up to 12 servers the count is unchanged. The added latency was not measured
by itself; the entry already waited for five holders' fsyncs.

## Repair

A row of the evidence table with a wrong checksum reads as missing, and a request for it starts a
fetch. Damage to SQLite's own structure still stops the server.

Readiness used to require every copy, so evidence that was lost everywhere kept `/readyz` at 503.
Ignoring all failures would be wrong too, since operators wait for `/readyz` before they wipe the
next disk. A failure now blocks readiness only if a live candidate did not answer.

## Wrong guesses

- We stored a durable marker for each attestation, for the rule against censorship. Closing needs
  none, because it prepares no root while a cluster is open. The marker was removed.
- A retry added an attester when only the coordinator's own fsync was outstanding. The existing test
  of the verification count caught it.
- Of 14 mutations of the new guards here and in the server process, three survived at first. Two
  got tests, and the third was a duplicate check, which was deleted.

## The first retry

Nearly every cluster has a holder in each region, so a region's loss delays it by the first retry.
That now comes after 0.4 s instead of 1 s. In virtual time with 12 servers and three seeds, p90 of the
casts in the 3 s after the loss fell from 2.28, 2.07 and 2.03 s to 1.71, 1.60 and 1.61 s; p99 went from
2.76, 4.16 and 2.49 s to 2.27, 4.11 and 2.32 s. Those runs always used 0.4 s. The product keeps 1 s in a
surge or while servers lag, because we did not measure the CPU cost of early retries under load.

## Backups after a partition

With 200 machines, three servers logged that no server sent a cluster's evidence. Each did so 10 s into a region's partition, which is
five holders' timeouts. That loses nothing: a failed search schedules a scan 30 s later, and a test now covers it.

Reading that code showed a real gap. A backup that returns from a partition applies many subtotals at once, and dropped each request
beyond its 64 concurrent fetches. No scan followed until a restart or a server's loss. A skipped fetch now schedules one too.
