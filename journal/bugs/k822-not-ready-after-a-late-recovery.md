# K822: servers stayed unready after a recovery that followed the result

A model tester found it on real processes. `/readyz` answered 503 on every server until another restart.

**Cause.** A recovery cleared the copier's `is_restored`. Only a scan sets it again, and none runs once the deposits are erased.

**Fix.** A copier that has erased its deposits stays restored.

**Test.** `tests/simulation/test_recovery_after_result.py`.

**Cost.** None.
