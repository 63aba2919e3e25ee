# K840 to K842: three untrue texts on the voter page

**Open.** A model tester found them in Chromium, with five servers and four trustees. No vote was lost, and no receipt was wrong. There was no time to fix and retest the page before 0.7.0, so none of the proposed fixes has been tried.

## K840: a receipt is promised for a deposit that can no longer count

With postal voters and fewer than ten deposits, the grace ends and the close awaits the paper ballots, which can take days. The status page says "Deposited ballots that were not counted: 1". The voter page still says "If you stay, the receipt appears here". The tester saw it in both elections that reached this state.

**Cause.** Only the status page reads `isOnlineTotalFinal`. `deriveScreenState` has no such input, and `get_final_index` refuses a depositor only at the close.

**Proposed fix.** Pass `isOnlineTotalFinal` to `deriveScreenState`, and replace the promise on both deposit screens. The status is one server's unproven claim, so the page must keep the deposit and keep polling for a receipt until the close is proven.

## K841: waived paper ballots are described as counted

After `postal waive` and the result, a postal voter's link says "The election officer counts the paper ballots". The status page says that none is in the result. The tester saw it once.

**Cause.** `failure.postal_closed.text` is shown whatever `paper.status` is. By the code, the text is also untrue for `too_few`; that case was not run.

**Proposed fix.** Return `conduct.paper` from `usePublicSchedule`, and select the sentence by its status, as `PaperCard` does.

## K842: a link opened in an outage shows the closing time from before an extension

After an extension to 22 January, with two of five servers killed, a newly opened link said "Closing time: 15 Jan" above the ballot. A tab that was already open said 22 January. The tester saw it once.

**Cause.** For an idle member, `followSchedule` only requests a verified status, which cannot arrive without a quorum. The page keeps the manifest's closing time, and `isCloseUnconfirmed` stays false in the open period.

**Proposed fix.** Show the reported schedule until the member has a verified one, or say that the closing time cannot be confirmed.

## Tests

`web/tests/browser/open-screens.test.ts` has one expected failure for each, named by its id. Each was run once as a plain test, and failed only at its last assertion, with the text above.

All three mock fields of `/v1/status`. The deposit, the postal mark and the extension are real; the wait for paper ballots, the waiver and the outage are not. K842's test also drops the Welcome frame instead of killing servers. A fix of K840 in the gateway alone would need another test. The final files are not covered.

K748's test in that file now shares their `overrideStatus` function. Its mock and its assertions are unchanged.
