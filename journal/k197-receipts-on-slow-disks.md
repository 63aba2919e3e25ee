# K197: slow disks make receipt look-ups fail

- **Found by** a model tester of the last fix of K8. With an fsync of 2 s under load, 119 of 304 look-ups got 503, and 96 of 145 in a bare quorum. Before that fix, none did.
- **Cause.** A repeated receipt now needs a read barrier. That waits until a quorum's locks are committed here, and times out after a fixed 2 s.
- **Open, no attempt.** No answer is wrong, so the fix of K8 stays. Next: a receipt needs only a quorum's replies from this branch, not their latest commits.
- **Test.** `tests/simulation/test_slow_barrier.py` has an expected failure.
