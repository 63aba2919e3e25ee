# K880: no set opened while every cast came from a queue

**Partly fixed.** A model tester found it with `benchmarks.overload`. At twice the capacity for five minutes, 12,507 deposits were pending while sets had counted 33. No ballot was lost, but members with a proof timed out without a receipt.

## Cause

A set during voting needs ten exclusive deposits beyond the reserve. The root lobby requests them only from casts under 1.5 s old, since an older one has made its fallback. A queue leaves it no such cast.
Earlier, draws and late reserve proofs had supplied them by accident.

## Fix

While a set is due, each gateway with a queue asks its last queued cast for an exclusive deposit, one at a time (`set_filler.py`). It asks only a cast whose fallback no other gateway can have, and that it still holds.

| Option | Assessment |
| --- | --- |
| The lobby asks old tickets too | It cannot tell whether the device can upgrade, and a request withholds the ticket. |
| Only casts that have not deposited yet | There are none in the grace. |

**Cost.** Each gateway may request one deposit more than a set needs. Sets now take CPU time during an overload.

**What stays.** A set takes only recorded fallbacks, and a congested gateway holds its own. Once its queue is empty and no member casts, they are recorded, and wait for the end of the grace.
In one run of `benchmarks.overload threefold` with the fix, sets counted 92 while the queues lasted, instead of 10. But 1,201 deposits were recorded after that, and waited. All 4,277 members who stayed were counted.

## Test

`tests/simulation/test_sets_in_overload.py`, with a strict expected failure for what stays.
