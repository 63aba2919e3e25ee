# K434: a new leader left old ticks uncommitted

- **Found by** seed 41004436 of `attacks`. Seven servers had stated an interval when a partition began. The leader after it had just restarted, and had not.
- **Cause.** A leader collects statements only on the intervals that it states itself, and other servers took over only their last two. The certificate then listed the older ones as an outage.
  In the directed test, statements were withheld for 130 s, and the certificate had a false outage of 90 s.
- **A wrong first diagnosis** blamed the time monitor, since the seed's clocks had just stepped. Commit 7ff94f75 exempted the 2 s after a step. A directed test did not reproduce that explanation, and the commit was reverted.
- **Fix.** A server collects the statements on any interval that it states, after 15 s without its tick. An interval with too few statements costs each of its at most `2f` signers one request a minute, while it is among their last 32.
- **Test.** `tests/simulation/test_pending_ticks.py`.
