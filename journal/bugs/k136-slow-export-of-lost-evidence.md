# K136: an export waited 38 s for every 64 lost subtotals

- **Found by** a model tester of the fix of K59: 116 s for 150 subtotals, against 39 s in 0.4.0.
- **Cause.** Each subtotal kept one of 64 request slots through its own 30 s wait.
- **Fix.** It releases the slot at its first miss, so up to 2,048 waits overlap.
- **Test.** `test_wait_for_missing_evidence_delays_no_other_request` in `tests/audit/test_export.py`.
- **Cost that stays.** `/v1/record` buffers only 64 subtotals, so it waits 30 s for each 64 that include a loss. Use `ruvera export` then.
