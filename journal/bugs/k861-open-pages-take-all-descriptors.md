# K861: open pages took all descriptors, and locked out every cast

A model tester ran three idle servers with a hard limit of 1,024 open files, and opened 2,500 pages. None of the 60 members who then cast was counted, and `ruvera status` was reset. 0.6.0 has the same limits.

**Cause.** The listener refused every client at three quarters of the limit, but the gateway evicted open pages only above a constant number of sessions.

**Fix.** The sessions' limit is at most half of the descriptors that peers leave.

**Test.** `tests/server/test_descriptor_limit.py`. The tester's script then counted all 60.

**Cost.** With a low limit, pages are evicted sooner.
