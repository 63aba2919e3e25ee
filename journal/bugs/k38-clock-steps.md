# K38: clock steps, wrong clocks after a restart, and old disks

Known from the simulation and from models' reviews.

- **A majority's step took up to `4n` s to count.** A server now reads all clocks every 20 s once its own clock or `f + 1` others have stepped, so the median, the period and the end of admission follow within about 20 s of that.
  Test: `test_step_of_all_clocks_ends_admission_within_one_fast_turn`.
  The ledger's `grace_started` and `grace_ended` still take up to `4n` s, deliberately: nothing tells a correction from a brief error, and the close is final. `test_step_of_all_clocks_closes_within_four_fast_turns` is the expected failure.
- **An old disk overstated its downtime.** Fixed with [K98](k98-false-outages.md).
- **A restarted server keeps its wrong clock until it has read half of all clocks.** It now stores and reports no time until it has read the live servers' clocks, or after 3 s those of `Q - f`.
  The rest has no fix: fewer than half of the clocks may all be wrong, and [trusting them](../reviews/tenth-review.md) let one server set the time. Since [K226](k226-rebooted-fast-clocks.md), `f + 1` peers that have read a majority suffice too.

**Failed attempt.** At first the additional readings also counted toward the close. A majority's clocks that were wrong for 60 s could then close an election of 200 servers, instead of 600 s.
They now move only the median. Test: `test_clocks_that_are_wrong_for_under_three_regular_turns_do_not_close`.

**Cost.** With 200 servers, eleven polls a second instead of one, for 80 s. A majority's brief error stops admission sooner, until the clocks are right again.

**Why neither remainder has a fix.** A majority's step that lasts, and one that is undone after 100 s, give the same readings for those 100 s. A rule that closes the first within 80 s also closes the second, early and for good.
So the expected failure and the test of wrong clocks contradict each other, and only the threshold can move.
A restarted server that has read two unconfirmed clocks of five sees the same whether its own clock is wrong or those two are. Following them lets a minority move the period.
