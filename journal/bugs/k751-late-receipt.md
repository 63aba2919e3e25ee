# K751: a late receipt called the member's own ballot "an earlier ballot"

A model tester found it in Chromium, on real processes. A member deposited one ballot and stayed. The receipt came after more than 285 s, as is usual in a quiet election, and the page said "An earlier ballot with this code is saved". It said the same when an earlier choice really counted.

**Cause.** The end of a cast erased the digests of its commitments together with the choice.

**Fix.** The digests last until the next cast, the receipt, or "Finish and clear this page". They are public, and hide the choice. The page compares a receipt with those of the tab's last cast or, in a tab without one, of the browser's. It has three outcomes: "saved", "the ballot that you cast last here does not count", and, if it knows no cast, "a ballot with this code is saved".

The id of the browser's last cast is in `localStorage`. The device state cannot supply it: a choice that waits for another tab's lock never reaches that state, and a new tab would call the other tab's ballot saved. A tab also keeps its digests in memory, since another tab deletes the state at the receipt.

**Tests.** `web/tests/unit/voter-runner.test.ts`, and the tests with two tabs in `web/tests/browser/recovery.test.ts`.

**Cost.** Translation files have version 6. The device state has no new field.

**Limit.** If writes fail in the middle of a cast, the cast then seals another ballot, and the page is reloaded, the stored digests lack that ballot. Its receipt is then called another ballot's.
