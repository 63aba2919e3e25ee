# K600, the device's part: retries and moves fed an overload

A run on 200 machines collapsed at 1.35 times the capacity, and a model tester showed the same on five processes.

| Cause | Fix, in both devices | Tests |
| --- | --- | --- |
| A device that no server accepted retried every 5 s, and timeouts and hedges bypassed that. | A budget of about 15 attempts instead of 75 | `tests/client/test_retry_policy.py`, `web/tests/unit/retry-policy.test.ts` |
| Each queued device changed its gateway after a third of the grace. | With a proof of the overload, it stays for two thirds. | `tests/simulation/test_overload_proof.py`, `tests/protocol/test_overload_proof.py` |
| A device that waited for a set changed its gateway every 45 s. | It follows the queue's timeouts. | `test_waiting_cast_changes_its_gateway_once` |

The [decision](../decisions/retry-budget.md) has the figures, the costs and what remains. The bound on a cast's attempts replaces the expected failure on the listener's resets.
