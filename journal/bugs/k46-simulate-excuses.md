# K46: `ruvera simulate` believed every reason

A model found it in our records. A run exited with 0 for any number of voters whom the servers refused as `too_few_voters`.
Any reason became `lost_majority` while no leader existed, so servers that hung excused themselves.

**Fix.** Each uncounted cast needs the evidence that `docs/simulation.md` lists, from the devices' own records and the injected faults.
`driver_late` already was a device's own measurement, and now excuses only `closed`.

**Tests.** `tests/simulator/test_uncounted.py`. On 0.4.0, three cases fail at their assertion; the other five need the new fields.

**Secrecy.** A run now also fails if a server's files hold a sampled device's encrypted shares, if a decryption share precedes the close, or if a result is served in the grace.
`tests/end_to_end/test_secrecy_checks.py` runs a server that does the first two, which passed before.

**Fleets.** The merge infers faults from the observer's samples, and excuses a timeout only if no quorum answered. A partition that the observer does not see now fails the merge.

**Open.** The checker sees no memory, and finds a share only raw or in hexadecimal. In a fleet, servers that hang give the same samples as paused ones. Both are expected failures.
A voter who was exposed twice is compared only with the other uncounted voters.

**Cost.** A voter whom only another device has exposed counts as unexposed, so such a loss can fail a run.
