# Changed tests: the result page and the voting command

| Test | Change | Reason |
| --- | --- | --- |
| `tests/client/test_failover.py::test_interrupted_cast_keeps_its_deadline_after_a_clock_step_without_a_gateway` | The killed case expects 285 s instead of 485 s. | K211's killed command is fixed. |
