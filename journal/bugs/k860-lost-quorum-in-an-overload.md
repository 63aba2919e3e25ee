# K860: the goodput does not return after a lost quorum during an overload

**Open, after three attempts.** A model found it in virtual time, with five slow servers at 1.3 times their capacity and two of them cut off for 30 s. The goodput stayed at 2 to 10 of 35 a second while the load lasted. It was not run on real processes, or to a count.

Lag delays the reserve's certificate, so devices deposit exclusively, and recording those deposits keeps the lag. [Accept once, and keep](../decisions/overload-admission.md#what-stands-in-the-way) has the attempts.
A cut that left a quorum did not show it, on 8 or 16 servers.

Test: `tests/end_to_end/test_benchmarks.py::test_goodput_returns_after_a_lost_quorum_during_an_overload`, a strict expected failure.
