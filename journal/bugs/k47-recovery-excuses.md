# K47: a recovery excused every voter near it

A model found it in our records. All outcomes of a voter were erased if any of the voter's clusters had not ended safely before a recovery.
Missing evidence was ignored for every cluster that was dealt before a recovery ended.

**Fix.** Each excuse now names its own cluster:

- A receipt is erased only if its subtotal is not in the final ledger, and the device got it at most 15 s after the recovery.
- "Not saved" is excused only for a cluster whose end the recovery could drop, within the same time. A final `closed` is never erased.
- Evidence may be missing only if the disk of each honest holder that attested it was replaced after the deals.

Of 80 attack seeds, with 24 losses of disks, none needed more. `test_recovery_simulation.py` now exceeds the limit on stale servers, and
`test_recovery_from_logs_before_the_opening_keeps_the_election_key` keeps no disk with the key.

**Test.** `test_recovery_excuses_only_the_receipts_from_before_it`.

**No fix is possible** for the strictest form, because no disk has the subtotal any more.
`test_receipts_outlast_a_recovery_from_older_disks` is expected to fail.

**Cost.** None for the product: this concerns only its tests.
