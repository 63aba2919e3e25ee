# K71: casts without an answer in 5 minutes

**Found.** A model tester, on 0.4.0. A stalled IndexedDB hung the cast, and one that waited behind another tab took 459 s.

**Cause.** Neither storage nor the tab lock had a timeout, and the deadline began after both.

**Fix.** The deadline begins at the click, and covers the lock. A storage access fails after ten timers of 1 s, which a suspended page does
not use up. Nothing is sent without its write. The last look-up takes 4 s instead of 8, so that the sum stays under 300 s.

The library called its store in the event loop, so a stalled store also stopped the deadline. The command's own watchdog missed the fsync of a
new state directory. Each write now runs in a daemon thread, in order, and every frame waits for it. The last write gets 10 s, and its failure
is logged, since an exception would hide a receipt. A running write keeps the directory's lock, so it cannot overwrite a successor's state.
`open_file_store` and the constructor still read synchronously, before the cast.

**Test.** "stalled storage is reported" in `pages.test.ts`, "the wait for another tab counts toward the deadline" in `voter.test.ts`,
`test_vote_ends_while_a_write_of_its_state_stalls`, `test_library_cast_ends_while_a_write_of_its_state_stalls`, and `tests/client/test_slow_storage.py`.

**Cost.** A browser whose write takes over 10 s reports a storage error. A custom `StateStore` is written from other threads.
