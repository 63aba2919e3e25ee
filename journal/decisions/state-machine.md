# The election state machine

## Problem

A Merkle leaf holds the entry's verdict, and a follower signs the root in its acknowledgement. So
the verdict is needed before the commit, and must be undone after a truncation. Every server applies
about 550 entries a second at ten times the peak, and a wiped one replays 160,000.

## Choice

`judge_entry` (signatures, proofs) runs once. `apply_entry` (no checks) runs twice, on a speculative
and on a committed state. Truncation copies the committed state and reapplies the rest. I did not
build an undo log: it needs an inverse for each entry type, on a path that rarely runs. The copy took
4 to 18 ms with 2,000,000 voters in twelve runs, and 103 ms in one earlier run.

Replay passes the stored verdict and skips the rules. For that, a verdict must hold everything that
applying needs, which is why it has `is_dissolved`.

CPU seconds of one server, from `python -m benchmarks.state_machine [--options 8]`: 200 servers,
80,000 subtotals of 25 random voters, three alternating runs on a busy shared machine. No disk,
network or Merkle tree is included.

| | 2 options | 8 options |
| --- | --- | --- |
| 160,000 entries, all rules | 24.3, 23.9, 27.3 | 41.1, 35.0, 36.4 |
| 160,000 entries, known verdicts | 4.7, 4.9, 4.8 | 12.0, 12.1, 11.9 |
| Close, 101 shares and the counts, all rules | 0.07, 0.07, 0.07 | 0.35, 0.30, 0.31 |

Live traffic costs 0.15 to 0.17 ms for each entry with two options: 9% of a core at 550 entries a
second. Four fifths of it is the rules, which verify three Ed25519 attestations for each subtotal.
Followers could trust the leader's verdict, but then one server could forge a subtotal.

## The encrypted total

Seconds to add 80,000 subtotals, three alternating runs:

| | 2 options | 8 options |
| --- | --- | --- |
| One addition for each subtotal | 1.30, 1.43, 1.29 | 8.3, 8.3, 8.7 |
| Batches of 64 (chosen) | 0.37, 0.43, 0.34 | 2.9, 2.8, 3.1 |
| All at close | 0.69, 0.76, 0.63 | 5.0, 5.2, 5.3 |

This departs from the design, in which each server adds the subtotals after close. That would block
the event loop of all servers at once, for up to 5 s. One large batch was also slower in total than
small ones, although it has the fewest inversions.

## Other decisions

- Rejections are fixed codes. A library's error text in a verdict would give servers with different
  library versions different Merkle roots.
- Turnout over time comes from the coordinator's clock in `SubtotalCommitted`, clamped to the voting
  period, in at most 288 buckets. Local arrival times would differ between servers and after a
  replay. The time is not attested, so a wrong clock can move ballots between buckets.
- The ledger has no attempt numbers, so `ClusterOpened` does not report superseded joins as the
  design says. Reservation alone gives exactly-once counting.

## Mistake

The first 8-option benchmark put 28 votes in each cluster of 25. The state machine refused to report
a result, as it should. The benchmark was wrong.
