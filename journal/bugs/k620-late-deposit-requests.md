# K620: late deposit requests at the start of an overload

**Fixed:** [the device deposits by its own timer](../decisions/device-timer.md), which has the figures and costs. A model tester found it with honest servers, after the code of 0.6.0 was frozen.
The sections up to the options describe 0.6.0.

## Symptom

Five real servers ran for 8 ms of every 108. The election's first 1,600 casts came within 12 s, from open pages, and half of the members left after 3 s. Everyone who stayed was counted.

| Version | Uncounted, of about 800 who left | Of those, with neither a request nor a deal | First request with the reserve's proof |
| --- | --- | --- | --- |
| `65c9e9c1`, two runs | 175; 146 | 171; 143, all from the first 5 s | After 6; 5 s |
| `e8f2d389`, before [K294's proof for each join](../decisions/fallbacks-without-a-reserve.md#a-proof-for-each-join), one run | 78 | 65 | Not extracted |
| `614ceea9`, two runs | 295; 287, mostly [K469](k469-held-fallbacks-and-the-reserve.md) | 23; 2 | Not extracted |

## Cause

`CastDeposit` sets a request's time to 2 s after the gateway has processed the Hello. The Hello and the timer each wait in the event loop, so a lag of 0.5 s exceeds the stay of 3 s.
A busy or stalled gateway therefore requests at once. That early request fails in two ways:

1. **It needs a reserve.** `activate` omits it while `is_needed_for_reserve`, since the deposit would be exclusive. The overload also delays the commit of the first ten exclusive deposits by seconds.
2. **With a reserve, it waits for the proof (since K294).** `_request_if_due` gives up only 2.4 s after the Hello's processing, whatever the lag. The batch's timer, the signer and its statement each wait in an event loop too.

A third, smaller cause is that a gateway sends no timed request while it does not see the ledger as live.

## Virtual time

An uncommitted script used `benchmarks.cpu_model` with five servers, and 800 casts within 6 s from open pages. Each cell counts those of the 400 leaving members who had no request after 3 s, for seeds 1 to 3.
An *instant proof* is signed without any message. It is no possible fix, and only isolates the second cause.

| Reserve at the start | Patch | Slowdown 15 | Slowdown 18 | Slowdown 21 |
| --- | --- | --- | --- | --- |
| Empty | None | 20; 59; 59 | 3; 10; 252 | 247; 237; 224 |
| Empty | Instant proof | 54; 48; 16 | 0; 7; 237 | 247; 237; 224 |
| Empty | Requests while the ledger is not live | 20; 41; 59 | 3; 10; 243 | 247; 240; 197 |
| Empty | Early requests without a reserve | 20; 59; 59 | 3; 10; 7 | 79; 41; 37 |
| Full | None | 6; 18; 0 | 13; 33; 33 | 90; 173; 138 |
| Full | Instant proof | 40; 4; 13 | 1; 5; 43 | 20; 29; 30 |

In the first row, every loss over 200 is a run whose reserve took over 8 s. In the others it took under 2 s.

## Only inferred

- That the first cause dominates the real runs. They began without a reserve, and their losses ended about when the first proofs appeared. No gateway's state was logged, so the shares of the causes are unknown.
- That K294 explains a part of the increase since `614ceea9`. One real run and the model's last two rows suggest it.
- The rest of that increase is unexplained. `614ceea9` sent its first rosters after 2 s, and the version before K294 after 4 s, so the reserve may now commit later. No older version was run in the model.

## Options

The last two were built.

| Option | Assessment |
| --- | --- |
| Request early without a reserve too | It removes most of the first cause in the model. Those casts deposit exclusively and forgo their peer clusters. Recording them adds load: in the one run that it changed at slowdown 18, the reserve was still missing after 10 s, instead of complete after 8.3 s. |
| Subtract twice `lag_s` from the request's delay and from the proof's timeout | It addresses both causes, and changes nothing on idle servers. The smoothed lag trails a sudden overload and is capped at 0.6 s. Each proof that times out makes a deposit exclusive. |
| Record the first reserve before admitting further casts | It would shorten the first cause, and leave the second. |
| The device deposits by its own timer | No lag delays it. It changes the protocol, and without a proof that deposit must be exclusive. |

## Test

`tests/simulation/test_overload_onset.py` delays every callback of one gateway by 0.55 s, and queues 20 members there who leave after 3 s. All must be counted, with or without a reserve, and without the signers' statements.
`test_deposit_timer.py` in `tests/protocol` and `tests/simulation` has each rule.
