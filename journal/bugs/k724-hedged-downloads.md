# K724, K761: hedged downloads starved each other

Model testers found both on 0.6.0's processes. An export with a set of 2.2 MB never ended at 1.5 Mbit/s (K724). Two trustees at 0.3 Mbit/s never fetched 60 deposits, so the election never closed (K761).

## Cause

`run_hedged` started another copy of a download every 5 s, although bytes were arriving, and a fixed timeout then ended all of them.

## Fix

`client/progress.py` reports a body's bytes to the request's timeout and to `run_hedged`. Evidence, the roll, pages and all of a trustee's responses time out only on a stall.

| Option for the hedges | Result |
| --- | --- |
| None while a body arrives | Rejected: one server that sends slowly would hold a mirror or an export for as long as its body may be. |
| Exponential delays while a body arrives | Ends, but by calculation about three copies share the link. |
| The same, and a hedge is cancelled unless it is 2.5 times as fast | Chosen. In virtual time, a link of 0.1 to 1.5 Mbit/s carries under 1.5 bodies. |

A body below 2 KiB/s counts as stalled, since a byte every 29 s would otherwise hold a request for ever. The first version lacked that rule for the hedges: four such servers then used up the timeout before the fifth was asked.

Cost: a server that sends slowly, but above that rate, delays its hedge by 2.5 s, and each further one by 2.5 times as much.

## Test

`tests/client/test_slow_downloads.py`. The tester's export at 1 Mbit/s now ends after 43 s, with 5 MB received.
