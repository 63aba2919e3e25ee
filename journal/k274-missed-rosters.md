# K274: a device that misses five rosters is told that too few members were voting

A model tester suspected it from [K244](k244-slow-device-storage.md), and a model showed it in simulation at 120 ballots a minute.
A device that was offline for 12 s at four rosters in a row was counted after 179 s. After five, its cast expired. With 4 s offline, six misses were counted and eight were not.

**Cause.** Each miss after the second lengthens the voter's backoff, to at most 120 s. A gateway refuses every expired cast as `too_few_voters`.

**Fix.** The command and the page name both causes. A model review found that the page's text in the grace still named one, which is fixed too. A device cannot tell them apart, since it may never have seen the rosters. The reason code is unchanged.

**Test.** `tests/simulation/test_missed_rosters.py`, in which the next cast is counted. **Cost.** None.

**Remainder.** The cast itself still expires, which is an expected failure there. Servers see the same frames from a voter who never deals in order to delay clusters.
A shorter backoff would move the limit and let that voter delay more clusters, so we did not try one.
