# K62: "saved" for the choice of another tab

**Found.** A model tester, on 0.4.0. A tab was reloaded while its choice waited for the tab lock. It then said "Your ballot is saved", and
the other tab's choice counted.

**Cause.** The tabs share one device state, and a resumed tab took that state's cast as its own.

**Fix.** Each click draws a random `castId`, which goes to `sessionStorage` before the worker hears of it, and into the state when the cast
starts. "Saved" needs the two to match. This replaces the separate comparison after a takeover.

**Test.** `recovery.test.ts`, "a tab that is reloaded while its choice waits". `random-actions.test.ts` mixes casts, reloads, links, closed
tabs and lost connections for two members in two tabs, and compares the screens with the decrypted tally.

**Cost.** A tab that only watched or took over a cast says "You have already voted". So does a cast of 0.4.0 that is resumed after the
upgrade.
