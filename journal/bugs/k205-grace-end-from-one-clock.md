# K205: one wrong clock moved the end of the grace that the pages state

- **Found by** a model tester, in Chromium. With one of five clocks 10 minutes fast, each page that asked that server stated an end 10 minutes late.
- **Cause.** The pages added `remaining_grace_s`, which follows the majority's clocks, to `time_s`, which is the server's own clock.
- **Fix.** The status has `election_time_s`. The pages use it for the grace, the turnout's axis, the time of the update and their refreshes.
  `time_s` keeps its meaning, since operators may monitor clocks with it.
- **Tests.** `tests/server/test_status.py::test_election_time_ignores_one_wrong_clock`, and "the stated end of the grace ignores the answering
  server's own clock" in `web/tests/browser/schedule.test.ts`.
- **Cost.** One more field. Pages of 0.5.0 need servers of 0.5.0.
