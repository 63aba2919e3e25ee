# K115: Firefox came back after the last cluster

**Found.** A model tester. After 215 s without any of three servers, Firefox connected up to 49 s after their restart, and 1 to 3 of 8
members lost their vote.

**Cause.** Firefox delays a WebSocket to an address that has failed, by more each time. The page's retries raised that delay for every server.

**Fix.** After four WebSockets to a server that did not open, the page opens the next only once that server answers a `fetch`. Overloaded
servers reset HTTP connections first, so the count expires after 65 s. In the same script, all eight connected within 6 s and were counted.

**Test.** "an outage does not raise Firefox's delay" in `voter.test.ts`. Its model of the delay is from our memory of Firefox's source.

**Cost.** One more handshake for the first connection after a long outage.
