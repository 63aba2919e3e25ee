# K173: a hung name look-up kept `ruvera vote` from exiting

**Found.** A model tester, by reading; the tests below reproduce it.

**Cause.** Python joins an executor's threads at exit.

**Fix.** Devices use the servers' resolver, which runs each look-up in a daemon thread.

**Test.** `test_vote_exits_while_a_name_lookup_hangs`.

**Cost.** None.
