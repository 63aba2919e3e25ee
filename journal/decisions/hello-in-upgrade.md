# The Hello in the upgrade request

**Problem.** The p99 device has a 500 ms round trip. It paid three of them, for TCP, TLS and the
WebSocket upgrade, before it could send its join.

**Options.** We built only the first.

| Option | Assessment |
| --- | --- |
| The Hello in a header of the upgrade request (chosen) | Valid HTTP. Browsers cannot set headers, so they keep the first message. |
| A WebSocket frame sent before the response | RFC 6455 forbids it. |
| The Hello in the URL or the subprotocol list | Open to browsers, but they cannot pause between TLS and the upgrade, so each hedge would put the join on another gateway. |
| TLS early data | Needs an earlier session, which a cold device lacks. |

The client hedges up to the end of TLS and upgrades only the winner. It reports half of that time as
its round trip. aiohttp cannot pause there, so the client now uses picows; see
[device-cpu.md](device-cpu.md).

**Result.** 8 servers on a dedicated 32-core machine,
`ruvera trace --voters 12000 --seed 11 --return-delay-s 3`, three alternating runs, all promises held:

| | Before (847cb37) | After (5628804) |
| --- | --- | --- |
| p50, s | 1.47, 1.73, 1.51 | 1.44, 1.43, 1.42 |
| p99, s | 3.62, 5.00, 3.84 | 3.19, 3.26, 3.21 |

The simulator adds round trips itself, so that table alone would prove nothing.
`tests/client/test_round_trips.py` puts a TCP proxy with logical clocks between the real client and a
real server. The answer to the Hello arrives after three round trips with the header and after four
without. The same file checks that the simulated link charges three.

**Costs and limits.**

- A server that stalls between TLS and the upgrade now costs the frame timeout, about 3 s, instead of
  the 1 s hedge delay.
- The simulated latencies are those of the Python client. A browser needs one more round trip.
- Neither the link nor the proxy models DNS, bandwidth or TCP slow start. A roster can exceed the
  usual initial window of 14 KB, which would cost a real device one more round trip, with or without
  this change.
