# K222: an outage was recorded in the future, and the result waited for it

- **Found by** a model tester. With one of five servers down, two rebooted with clocks two hours ahead, and later the other two did. The close then waited for 6,723 s.
- **Cause.** After [120 s without agreement](k112-boot-clock.md), a server reported by its own median. Future periods of different minorities overlapped, and restarted peers took their ends for times that had passed.
- **Fix.** No server reports a downtime, or tells a peer its end, before half of all clocks have passed that end. It keeps the period on its monotonic clock, so a corrected clock dates it correctly.
  The close also ignores a stored outage that has not begun, as 0.4.0 may have left one.
- **Tests.** `test_fast_clocks_of_successive_minorities_record_no_future_outage` and the next one in `tests/node/test_downtime.py`.
- **Cost.** Correct servers that face as many slow clocks report only once those have caught up or are corrected. The close already waited for that ([K198](k198-slow-clocks-block-the-close.md)).
