# K70: one silent address hid the server

**Found.** A model tester, on 0.4.0. With IPv6 dropping packets, `ruvera vote` reached no server.

**Cause.** `create_connection` tries addresses in series, each without a timeout.

**Fix.** The client races them with `run_hedged`. asyncio's `happy_eyeballs_delay` would be shorter, but uvloop lacks it.

**Test.** `test_address_that_drops_packets_does_not_hide_the_next`.

**Cost.** 1 s for each connection on such a network.
