# K722: `verify` accepted a cancelled record without evidence, and duplicate JSON keys

A model tester blanked all evidence of a cancelled election's record, and repeated keys in `result.json` and `ledger.jsonl`. `verify` exited with 0.

**Cause.** The cancellation's path returned before the check of defects. The JSON decoder keeps the last of two values, while another program may show the first.

**Fix.** A cancellation's certificate lists unverified subtotals. `verify` exits with 3 for them and for a rollback, and `verify_record` raises. The record's reader refuses a duplicate key in any document or line, for every release.

**Tests.** `tests/audit/test_unchecked_parts.py`.

**Cost.** Each line is parsed twice. That was not measured.
