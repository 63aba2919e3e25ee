# Terms that survive a restored disk

## Problem

A recovery or cold start from backups reused terms, so the log that it dropped could have the higher lock. A malicious server
could make the next recovery resume that log. Counting `recovered` entries did not order logs with equally many, and also
counted rejected ones.

## Options

Only the last was built.

| Option | Judgement |
| --- | --- |
| A recovery's term follows the wall clock | In a bare quorum of four, one liar and one wrong clock cannot be told from two correct clocks. A fast clock would block cold starts. |
| Consents sign a time | It has the same dependence, and a cold start from backups has no consents. |
| **The key directory keeps the last vote's term** | It is already trusted not to roll back. Two quorums share an honest voter, so each view's term exceeds all earlier ones. |

This deletes the proofs of recoveries in lock offers. `safety.py` is unchanged.

The change also exposed a race: the 60 s wait for a higher lock could end just after its holder had consented. It now starts again, once, at that consent.

## Cost and limits

- Each vote replaces one file in the key directory, on the event loop. Its effect on a failover was not measured.
- A restored key directory already counts against `f`. With more than `f`, terms can be reused, so a halt still needs a quorum's proofs.
- An upgraded ledger records no vote before its first two-phase commit, since release 0.3.0 must still read the file.
- An empty server that starts before any holder of the real log can still be given the dropped one.
