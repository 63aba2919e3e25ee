# K53: a recovery gave up a transfer that was only slow

A model tester put the only holder behind a slow or lossy link. The others recovered without it after about 40 s, and lost 40 of 40 receipted ballots.

**Cause.** Each request was repeated every second, so duplicates filled the link. After four attempts the server ignored a certificate that it had verified.

**Fix.**

- A verified commit is stored in the data directory, passed on to peers, and blocks every vote of a cold start or recovery (`Safety.may_vote`). Passing it on is what makes
  `--discard-unavailable-commits` need `Q` operators; otherwise servers that never heard the holder would fill the quorum.
- A replaying server offers its stored certificate.
- No timer repeats a request. Links deliver in order, so the echo of a later probe proves a loss. Offers are repeated by the same rule.
- Slices start at 16 KB, double while they take under a second, and halve on a loss. The catch-up under a leader also halves lost slices.
- A further source is asked each time that the wait doubles.

**Failed attempts.** The first version repeated offers every second, and asked a second source that was just as slow for every slice. In the simulation the holders' queues then never drained.
It also chose further sources at random, and so waited exponentially long behind stopped ones. Now the first source to echo a probe gets the request.

**Tests.** `tests/consensus/test_proved_commits.py`, `test_recovery_simulation.py`, and the model's schedules for `lacks_proved_commit`. On real processes the recovery took 25 s and lost nothing (one run).

**Cost.** If the only holder dies for good after its offer, the operators must recover a second time. A lock that is only prepared delays a start by 60 s instead of 20.
Every server still fetches from the holder until one of them has finished, so many servers on one slow link take long.
