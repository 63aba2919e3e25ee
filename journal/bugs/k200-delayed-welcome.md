# K200: a delayed Welcome admits a voter who began after the close

- **Found by** a model tester: with 72 servers, two voters who began 3.2 and 3.8 s after the close were counted.
- **Cause.** We traced the first. It declined one `Welcome`, which took 0.9 s. Its stalled process then sent the `Hello` 4.8 s after the next `Open`. A device compares its own time since the
  beginning with the gateway's time since the close, so each second for which a `Welcome` is delayed counts as a second begun earlier.
- **No fix possible** without refusing timely voters. A member who began 1 s before the close, with a clock 4 s fast and a delayed `Open`, observes the same frames at the same times.
  Asking again does not help on a link that stays slow. The error is at most that delay, and these ballots precede the legal deadline, the end of the grace.
- **Test.** `test_only_a_timely_voter_is_admitted_after_a_slow_exchange` in `tests/protocol/test_begin_time.py` has both members. The late one is expected to fail.
- **Cost.** None, since the product is unchanged.
