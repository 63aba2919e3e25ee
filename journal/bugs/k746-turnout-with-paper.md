# K746: the result page's turnout omitted the paper ballots

Two model testers found it in Chromium. With 10 online and 10 paper ballots of 24, and a quorum of 18, the page said "The motion passed", and below it "10 of 24 members have voted. A decision needs a quorum of 18 ballots."

**Cause.** The turnout card took its count from `/v1/turnout`, which has only online ballots, also once there was a result.

**Fix.** With a result, from the servers or from the final files, the card uses the result's `ballot_count`, from which the decision was made. The chart adds the paper ballots at its end. Before the result, the page still says that the turnout has only online ballots.

**Test.** "the turnout and the quorum of a result include the paper ballots" in `web/tests/browser/status-page.test.ts`.

**Cost.** None.
