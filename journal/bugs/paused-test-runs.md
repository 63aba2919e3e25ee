# A search for races in the real-time tests of 0.5.0

We read the Python tests of the client, the server, the tools and the whole system that were added from bf7642c to 3c110ef. Those with threads, sockets or processes then ran 20 times each on two cores,
while SIGSTOP paused the test processes at random. We found no race, and changed no test.

| Suspicion | Longest pause | Runs | Failures |
| --- | --- | --- | --- |
| The state's writer thread races the virtual clock or a short timeout | 0.3 s | 2,240 | 38, see below |
| A bare quorum flaps during `status`, or the leaking server breaks a third promise | 1.6 s | 60 | 0 |
| A hedge reorders scripted responses, or a reset overtakes a JSON error | 2.5 s | 440 | 0 |

The 38 came from repeating a test in one process: two cases of `test_failed_region_costs_a_bounded_time` use up the mock in their parameter. Each passed its first run.
