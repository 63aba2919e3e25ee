# K211: after a backward clock step, a reload extended a cast beyond 5 minutes

- **Found by** a model tester, in Chromium: the outcome came after 334 and 395 s.
- **Cause.** A running cast follows a monotonic timer, but a restarted device derives the age from the stored wall time of the cast.
- **Fix.** On a heartbeat, both devices store that time again if the clocks differ by a second or more.
- **Without a connection.** A second model tester got 377 s, since no heartbeat arrived. The page now compares the clocks each second, and the Python client when a cast is interrupted.
  See "a cast without a connection" in `voter.test.ts`, and `tests/client/test_failover.py::test_interrupted_cast_keeps_its_deadline_after_a_clock_step_without_a_gateway`.
- **No fix possible** for a step while the page is closed or the command is stopped: no monotonic clock outlives it. The cast then ends within 5 minutes of the reload.
- **A killed command** got its outcome after 485 s, since only a heartbeat or the exit of `cast` compared the clocks. The Python client now also compares them each second.
- **Tests.** `tests/protocol/test_begin_time.py::test_restart_after_a_clock_step_keeps_the_casts_age`, the expected failure beside it, and
  "a reload after a clock step" in `web/tests/unit/voter.test.ts`.
- **Cost.** One write for each step.
