# K760: a timely cast got its deposit request after a short grace

A model tester found it on real processes. With a grace of 1 s, three connected members who cast 0.2 s before the closing time were not counted, and three who cast 0.2 s after it were.

**Cause.** A gateway advanced the request to 3 s before the end of the grace only for a cast in the grace. An earlier one waited the usual 2 s.

**Fix.** Every cast uses the time until the closing time plus the remaining grace.

**A sibling,** from the same tester's leads: a cast that a gateway had held during an outage got no request while it stayed queued afterwards. The end of the outage now activates those deposits.

**Tests.** The last two of `tests/simulation/test_deposit_ownership.py`.

**Cost.** With a grace under 5 s, the last casts deposit earlier.
