# K573: recorded fallbacks prolonged a CPU shortage

A model found it in a collapsed run of 200 processes, and a model tester's script showed it with 22 servers and their devices on two cores. After a shortage of 10 s, the median cast took 107 s.

**Cause.** Gateways just below congestion recorded the fallbacks of about 40% of the members whom peers then counted. The limit of 35 a second exceeded the traffic, and departed or slow devices had none.

**Fix.** A loaded gateway records fallbacks only for a tenth of the seated casts, whether or not their devices are connected. See [the decision](../decisions/held-deposits.md#the-budget).

**Tests.** `test_loaded_gateways_record_few_fallbacks_of_voters_whom_peers_count` and the tests of the budget in `tests/simulation/test_deposit_backlog.py`.

**Cost.** When many casts stall on loaded servers, their proofs come later. In one of two rushes on three cores, 4 of 1,835 members were lost with a region that never returned.

**What remains.** At 25 casts a second, that setup still does not return to its earlier median within 30 s: it had 5.5 to 13.9 s, against 4.0 and 9.5 s before and 0.9 s without any recording. No test in virtual time shows that.
