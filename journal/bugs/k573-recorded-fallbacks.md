# K573: recorded fallbacks prolong a CPU shortage (open)

A model found it in a collapsed run of 200 processes, and a model tester's script showed it with 22 servers and their devices on two cores. After a shortage of 10 s, the median cast took 107 s.

**Cause.** Gateways just below congestion record the fallbacks of about 40% of the members whom peers then count. The limit of 35 a second exceeds the traffic, and departed or slow devices have none.

**Failed attempt.** A budget of a tenth of the seated casts restored the median in three of four runs, but left 8 of 1,841 members uncounted when a region never returned. A narrower form lost 4, and gained nothing.
Both were undone; [the decision](../decisions/held-deposits.md#the-budget) has the runs. A budget first needs a second copy of each held deposit.

**Test.** `test_loaded_gateways_record_few_fallbacks_of_voters_whom_peers_count` in `tests/simulation/test_deposit_backlog.py` is a strict expected failure at a load of 65%.
