# K126: the member's own link turned "saved" into "already voted"

**Found.** A model tester of the fix of K62 opened the same link again in a casting tab. The count was right.

**Cause.** A link cleared the tab's record, and with it the `castId`.

**Fix.** A link keeps the `castId`. It is random, so it matches no other member's state.

**Test.** `recovery.test.ts`, "the member's link, opened again during the cast".

**Cost.** None.
