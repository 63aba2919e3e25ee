# K71: casts without an answer in 5 minutes

**Found.** A model tester, on 0.4.0. A stalled IndexedDB hung the cast, and one that waited behind another tab took 459 s.

**Cause.** Neither storage nor the tab lock had a timeout, and the deadline began after both.

**Fix.** The deadline begins at the click, and covers the lock. A storage access fails after ten timers of 1 s, which a suspended page does
not use up. Nothing is sent without its write. The last look-up takes 4 s instead of 8, so that the sum stays under 300 s. `ruvera vote`
gives up after 295 s. The library calls its store synchronously, so a stalled store blocks the caller's event loop.

**Test.** "stalled storage is reported" in `pages.test.ts`, "the wait for another tab counts toward the deadline" in `voter.test.ts`, and
`test_vote_ends_while_a_write_of_its_state_stalls`.

**Cost.** A browser whose write takes over 10 s reports a storage error.
