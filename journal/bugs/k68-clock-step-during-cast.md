# K68: no seat after a sleep or a clock step

**Found.** Two model testers, on 0.4.0, in both clients. After a step of 275 s, a cast waited 265 s with healthy servers.

**Cause.** The `Hello` stated its wait by the wall clock, so gateways took the cast as expired. The client's own deadline was monotonic.

**Fix.** A running cast takes both from the monotonic clock, and so continues. The wall clock only carries its age across a restart. Ending
the cast at once would have been simpler, but costs the vote of a member who does not look.

**Test.** `test_clock_step_does_not_change_the_stated_wait`, and its counterpart in `voter.test.ts`. No real suspend was run.

**Cost.** Time asleep may not count toward the 5 minutes.
