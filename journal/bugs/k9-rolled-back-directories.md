# K9: old data directories carried a cold start

A model tester restored, copied or initialized most data directories. The cold start lost 20 or 40 receipted ballots, and no command reported it.

**Cause.** Nothing outside a data directory knew how long its log had been.

**Fix.**

- Each second, a thread writes the size and root of the latest durable commit to the key directory. A log without that prefix loses `has_data` until it has rejoined. So does another server's directory.
- Fetching the prefix does not restore `has_data`. The record lags, so the server may also have lost later commits.
- The directory remembers which record it lacked. Otherwise a crash just after a recovery would look like a second rollback.
- `init` is refused once the key directory has a vote or a commit. After `opens_at` its directory counts only in a start of all servers, which finds any surviving log.
  Refusing a late `init` would have broken elections that open at once.

**Failed attempt.** The first version flushed the database before each record. That delayed the passive servers' acknowledgements, and failed a test. It now waits for the next ordinary flush.

**What no server can detect.** If both directories of `V` servers return to one moment, and no newer server is reachable, every bit on those machines equals that after a power cut at that moment.
That start must work unattended. Only the clock differs, and it differs equally after a long outage. The same holds if all servers are rebuilt from keys that predate `init`.
Only the officer's history and the members' receipts reveal these. A rollback of under a second is not detected either.

**Tests.** `tests/consensus/test_rollback.py`, with an expected failure for snapshots, and the model's schedules for `detect_rollback` and `is_initialized_late`.

**Cost.** A restored disk counts like an empty one: with five servers, one restored and one down, the start now needs the fifth or a recovery. While the ledger grows, each server has two more fsyncs a second.
A full key volume now stops its server at the next commit, instead of at the next election.
