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
