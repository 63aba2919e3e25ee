# K880: no set opens while every cast comes from a queue

**Open.** A model tester found it with `benchmarks.overload`. At three times the capacity, 2,600 deposits were pending while sets had counted ten.

## Cause

A set during voting needs ten exclusive deposits beyond the reserve. The root lobby requests them only from casts under 1.5 s old, since an older one has made its fallback. A queue leaves it no such cast.

The same holds after a rush that no traffic follows. 0.6.0 hid that case on an empty reserve, where the whole rush was exclusive.

## Effect

No ballot is lost. A member whom no cluster can count has the deposit's proof, and gets the receipt only after the overload, or after the grace. The cast may end with `deposited` before that.

## Option

A ticket could state that its cast's fallback is still held and can be upgraded, and the lobby could ask for that. It was not built. The fallback may also be on an earlier gateway, and its member would then read that an earlier ballot may count.

## Test

`tests/simulation/test_sets_in_overload.py` has a strict expected failure, and a control without the queue.
