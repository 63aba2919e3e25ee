# K253: a short grace left out a member who waited on a second device

- **Found by** a model, in seed 2000069 at e7a1833, with honest servers. The member cast on two devices. The seated one vanished at the last roster, and the other stayed alone.
- **Cause.** [K95's](k95-barred-coordinator.md) second roster for such a member needed 60 s of the grace. With less, the wait for the late deal also used up the time for one.
- **Fix.** With under 60 s left, the roster dissolves after 2.5 s, as long as over 10 s remain and a confirmation quorum has dealt. A barred dealer's second roster no longer waits for late deals either.
  The seed then counts every voter.
- **Test.** `test_member_whose_seated_device_leaves_is_counted_on_the_waiting_one` in `tests/simulation/test_short_grace.py`. With a grace of 30 s, 6 of 6 runs lost the member before, and none after, also with an invalid dealer.
- **Cost.** About 6 s of the grace for each dissolve, at most two for a voter. An accomplice, or a gateway that withholds a deal, can cause them, and the next roster may meet a malicious coordinator.
- **No fix** with under about 13 s left at the roster, since a dissolve would then risk all other members. That case is an expected failure.
