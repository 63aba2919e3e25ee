# K840 to K842: three untrue texts on the voter page

A model tester found them in Chromium, with five servers and four trustees. No vote was lost, and no receipt was wrong.

| ID | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| K840 | With postal voters and fewer than ten deposits, the close awaits the paper ballots for days. The voter page still said "If you stay, the receipt appears here". | Only the status page read `isOnlineTotalFinal`. | Both deposit screens say that a server reports the end, and that the ballot is uncounted unless a receipt appears. That claim is unproven, so the page keeps the deposit and keeps asking. |
| K841 | After `postal waive`, a postal voter read "The election officer counts the paper ballots". | One text served every `paper.status`. | For `waived` and `too_few`, the page says that no paper ballot is in the result. |
| K842 | A link opened without a quorum showed the closing time from before an extension. | An idle member's schedule comes only from a Welcome, and was the manifest's until then. | Until the page has a schedule, the ballot says that the closing time cannot be confirmed. |

A second model tester found K842 on the code, loading and casting screens, with all five servers killed. Without a schedule, the casting screen now says the same, and so does any screen whose status request has failed.
A second K842 test covers the code and casting screens, and that tester's script passes on real servers. Until the request fails, which the loading screen starts after 10 s, the code and loading screens still show the manifest's time.

## Two more from the first tester

- **The header's links erased the answers,** which are only in memory. While the ballot is open, "Status" now opens a new tab, and "Vote" does nothing.
- **The servers' card said "Receipts remain valid" without a quorum,** although a recovery may follow and drop some. The sentence is gone. Both messages have new keys, so a stored translation does not bring it back.

## Tests

`web/tests/browser/open-screens.test.ts` has one test for each id, which was an expected failure, and one for the links. `status-page.test.ts` checks the card.
The first three mock fields of `/v1/status`. The deposit, the postal mark and the extension are real; the wait for paper ballots, the waiver and the outage are not. The tester's runs on real servers were not repeated.

**Cost.** A stored translation shows four messages in English until it has them. The built-in translations of the new sentences are by a model.
