# K174: the page's probe delayed other browsers

**Found.** A model tester, by reading; the tests below reproduce it.

**Cause.** After an outage, the fix of K115 made every browser wait for a `fetch`. Overloaded servers refuse those first, except Firefox's,
which they cannot tell from a WebSocket.

**Fix.** Only Firefox probes.

**Test.** "another browser returns after an outage" in `voter.test.ts`.

**Cost.** None.
