# One function decides what a voter's screen says

**Problem.** Each screen read its own part of the election's state, so K748, K749, K753 and K754 were each a pair of states that one screen had forgotten.

**Decision.** `deriveScreenState` in `web/src/voter/screen-state.ts` takes the election's phase and interruption, the worker's view and the member's record. It returns the view to show, the notices, and whether to advise a new vote. Unknown is a value of the phase and of the record. Its test covers 36 states of the election, 22 views and 4 records.

The worker still decides whether a member can cast, from proofs. The polled state replaces a view only for a cancellation and for a postal voter's close, on which `f + 1` servers or the final files must agree.

**Rejected.**

- Keeping the voting connection open on a receipt would report a cancellation at once, but holds a session for each finished member. Polling pauses in a hidden tab, and the server sets its interval.
- A receipt that polls after 10 s, like a cast, would cost many members a second handshake in a burst. The 30 s are a guess, and the load was not measured.
- Hiding "Vote again" on "No receipt" in a closed period would let one gateway's unproven statement hide it.

**Size.** The new code and messages added 2.1 KB with gzip. The voter page now omits the messages of the status page and the certificate, and `ruvera certificate --site` reads them from `status.html`.
