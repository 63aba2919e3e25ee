# K211: after a backward clock step, a reload extended a cast beyond 5 minutes

- **Found by** a model tester, in Chromium: the outcome came after 334 and 395 s.
- **Cause.** A running cast follows a monotonic timer, but a restarted device derives the age from the stored wall time of the cast.
- **Fix.** On a heartbeat, both devices store that time again if the clocks differ by a second or more.
- **No fix possible** for a step after the last heartbeat, as while the page is closed: no monotonic clock outlives it. The cast then ends within 5 minutes of the reload.
- **Tests.** `tests/protocol/test_begin_time.py::test_restart_after_a_clock_step_keeps_the_casts_age`, the expected failure beside it, and
  "a reload after a clock step" in `web/tests/unit/voter.test.ts`.
- **Cost.** One write for each step.
