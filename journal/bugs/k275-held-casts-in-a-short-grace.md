# K275: a cut-off gateway holds arriving casts through the end of the grace

- **Found by** a model, in seed 5030043 with `--large-election` at b07809d. Two of six servers were cut off, and a malicious one in the bare quorum went silent for 3 s, with 14 s of the grace left.
- **Cause.** In that outage every gateway sent its devices elsewhere. A cut-off gateway takes 20 arrivals for a total outage, and holds each cast for up to 10 s. Those voters missed the last rosters.
  We traced three of the lost voters. The test shows the hold with honest servers.
- **Tried, not kept.** Without the hold, the test passes, and so does `test_held_casts.py`. But the hold spares a total outage most of its handshakes, and we did not measure an outage under load without it.
  A cut-off gateway cannot tell the two cases apart, and its grace is paused. Ending the holds at the closing time is the option to measure.
- **Test.** `test_voters_who_reach_a_cut_off_gateway_late_in_the_grace_are_counted` in `tests/simulation/test_short_grace.py` is expected to fail with 30 devices, and passes with 15.
