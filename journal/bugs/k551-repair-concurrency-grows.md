# K551: repair raised its concurrency while it congested a bare quorum (fixed), and K552

Two tests of `tests/node/test_evidence_repair.py` passed at 614ceea9 and failed at fe4aa78d. Both fail at 614ceea9 with other seeds, so both causes are older. The commit that changed seed 0's
run was not identified.

| Failures in seeds 0 to 8 | 614ceea9 | fe4aa78d |
| --- | --- | --- |
| `test_repair_from_one_source_leaves_a_bare_quorum_live[125000]` | 4 | 7 |
| `test_server_is_ready_without_a_copy_only_once_its_silent_source_is_down` | 3 | 4 |

Nine seeds do not show whether the first rate has risen.

## K551

- **Cause.** Each timely fetch raised the limit of concurrent fetches, although other servers or the segment cache had answered it. So did a failed search, once the congested source was no longer
  live. In seed 0, the limits rose from 2 to as much as 9 while the source's queue held 7 s.
- **Fix.** In a bare quorum, the limit only decreases for `CONGESTION_BACKOFF_S` after a late fetch. Repair is unchanged with one more live server, or without a late fetch.
- **Options**, at 125 kB/s:

  | Variant | Seeds with an outage over 5 s |
  | --- | --- |
  | Unchanged | 7 of 9 |
  | A failure is timely only if the silent servers answer no ping | 10 of 12 |
  | A timely success does not count once the search has reached the segment | 8 of 12 |
  | Both | 10 of 12 |
  | A constant limit of 2, rejected because it slows every repair | 0 of 12 |
  | A backoff of 15 s (chosen) or of 30 s | 2 of 18 |

- **What remains.** Seeds 3 and 13 stop the ledger for 17 and 20 s. In seed 3, every limit is at its minimum by then: that is [K271](k271-repair-saturates-uplink.md). The backoff's cost for a
  large repair in a bare quorum was not measured.

## K552: the test's silent source was not silent

The test dropped only the source's `EvidenceResponse`. If the source's turn as the segment's encoder came, it sent its copy in `CheckSegment`, and the holder correctly restored the evidence from
fragments. The test now drops both messages. Its assertions, times and seed are unchanged.
