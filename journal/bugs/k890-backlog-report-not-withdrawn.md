# K890: an idle server left its backlog report in force

A model's review listed it as a lead, and a test of the load reports confirmed it. It was not seen on real processes.

**Cause.** A loaded server reports to its peers in turn, and an idle one sends nothing. If it became idle within one interval of its backlog's end, some peers counted that backlog for 30 s more, and so could pause the grace.

**Fix.** A server tells every peer when its backlog ends.

**Test.** `test_backlog_is_withdrawn_if_its_server_becomes_idle_just_after_its_end` in `tests/simulation/test_held_deposits.py`.

**Cost.** One message to each peer at the end of a backlog, which is at most every 3 s.
