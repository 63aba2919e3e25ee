# K155: the first scan of evidence could block the event loop

- **Found by** a model tester of 0.4.0, by reading. Shown only with simulated read times, not on a real cold disk.
- **Cause.** It read 800 subtotals in one callback. At 5 ms for each, the server would miss heartbeats for 4 s at a time.
- **Fix.** A callback also ends after 50 ms.
- **Test.** `test_scan_of_a_slow_disk_returns_to_the_event_loop` in `tests/node/test_evidence_repair.py`.
- **Cost.** The scan gets at most half of the event loop's time, so a server with a slow disk is ready later.
