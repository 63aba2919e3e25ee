# K210: the voter page said "Voting closed" in a cut-off region during an extension

- **Found by** a model tester, in Chromium, with two of eight servers and their members cut off. It is a remainder of K161.
- **Cause.** If no server with a quorum answers, `f + 1` others are accepted. The status page checks whether such an answer is current, and the voter page did not.
- **Fix.** The voter page takes neither the grace nor the close from it, and says that the closing time cannot be confirmed.
- **Test.** "servers without a quorum do not end voting" in `web/tests/browser/schedule.test.ts`.
- **Cost.** During an outage after the closing time, the page shows no closing time and no end of the grace.
