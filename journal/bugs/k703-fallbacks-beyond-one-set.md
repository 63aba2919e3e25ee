# K703: proven fallbacks beyond one set's limit stayed uncounted

Model testers found it on 0.6.0's processes. Members had a deposit's proof and were told that they may leave, but were not counted: 1 of 519 without a fault, 39 of 232 after a pause of 6 s, and 480 of 1,012 after their network was down.
No status warned. Thousands of seeds had missed it, because the model had no limit on a set's size.

## Cause

A set took at most 500 fallbacks, or 180 of the reference ballot, and each set needs ten exclusive deposits. So the reserve had to grow with the fallbacks. That was an estimate, which lagged behind any burst.

## Fix

The [reserve is constant](../decisions/constant-reserve.md), and the last set takes every pending deposit, [in pages](../decisions/paged-last-set.md) if necessary.

Invariant: with honest servers, `t` working trustees and no recovery, the ledger can count every proven deposit, once ten members have voted.

Cost: two new entries and two new drafts under manifest version 5. A backlog's last receipts come only after all of its pages are verified.

## Tests

| File | Covers |
| --- | --- |
| `tests/ledger/test_paged_set.py` | The rules, restorations, the officer's waiver, and the work of each entry. `test_last_set_counts_every_deposit` fails with the cap. |
| `tests/audit/test_paged_sets.py`, `tests/independent/test_paged_record.py` | Pages and heads that all attesters forge. |
| `tests/trustee/test_paged_sets.py`, `test_key_holder.py` | The release, a dropped set, and forgeries against the trustees' key part. |
| `tests/simulation/test_paged_set.py` | Lost leaders, disks and evidence, and recoveries before and after the head. |
| `tests/standing_model`, `tests/standing_mutants` | A mutant for each rule. |
