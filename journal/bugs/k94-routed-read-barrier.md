# K94: the read barrier was not routed

A model tester cut the links between followers. They answered no `Open` in the grace, and a timely voter was lost.

**Cause.** The barrier sent one direct request to each server.

**Fix.** It repeats the request every 0.4 s to the live servers that have not answered, and probes them. Requests and replies then travel in signed envelopes.
A replayed reply is harmless, because each barrier has a random ID.

**Test.** `tests/simulation/test_routed_barrier.py`. **Cost.** The first barrier across a broken link takes about 1.7 s.
