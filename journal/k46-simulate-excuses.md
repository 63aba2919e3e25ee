# K46: `ruvera simulate` believed every reason

A model found it in our records. A run exited with 0 for any number of voters whom the servers refused as `too_few_voters`.
Any reason became `lost_majority` while no leader existed, so servers that hung excused themselves.

**Fix.** Each uncounted cast needs the evidence that `docs/simulation.md` lists, from the devices' own records and the injected faults.
`driver_late` already was a device's own measurement, and now excuses only `closed`.

**Tests.** `tests/simulator/test_uncounted.py`. On 0.4.0, three cases fail at their assertion; the other five need the new fields.

**Open.** The checker sees only what devices and the public API show. It cannot see a ballot or a partial result in a server's memory, so its
checks of P2 and P5 stay shallow, and no test of it can show that. The deterministic simulation checks both at every event.
A fleet's merge does not know the injected faults, so any outage still excuses a timeout there. A voter who was exposed twice is
compared only with the other uncounted voters.

**Cost.** A voter whom only another device has exposed counts as unexposed, so such a loss can fail a run.
