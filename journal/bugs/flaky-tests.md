# Tests that failed only sometimes

We repeated the real-time tests on 32 cores at a load average of 35 to 80. Four failed occasionally,
each because a voter found no cluster. None had a wrong count.

| Test | Failures | Cause | Change |
| --- | --- | --- | --- |
| Follower with a slow disk | 1 of 103 | The root seated 20 of 24 voters. | Any gateway's failure extends a burst. |
| Malicious replica | 3 of 60 | It hosted the root lobby when the 15 s grace began. | The test has the default grace; then 0 of 60. |
| Page leaves a paused gateway | 1 of 4 | In steady traffic, the root seated 20 of 21 voters. | The root waits for a gap of 0.2 s between arrivals. |
| Firefox | 1 of 4 | A Python device waited until its timeout; we did not find whether it was late or excluded. | None. We withdrew a longer deal timeout for lack of evidence. |

**The slow disk was a bug.** A gateway redirects its voters 1.5 s after it leaves the live servers, and
withdraws their tickets. The root restarted its 5 s wait only after the loss of a root, so the wait could
end while those voters moved. Our first guess, a slow root, was wrong, and 308 simulated bursts with fast
devices showed nothing. With a round trip of 400 ms, 2 of 8 timings stranded four voters, and none do now.
The restart does not apply to the grace's quiet period, which a flapping server could otherwise prolong.

**A short grace does not outlast a malicious root**, whose turn is 30 s. We considered shorter turns in a
short grace, and did not build them: the default grace has ten turns.

**The 21st voter** was a bug too, which we first avoided by giving each test 20 voters.
Devices that first try a paused server arrive a second late,
which can hide the burst. A script without a browser left a voter waiting in 4 of 10 runs.
With the gap and a [reserve in all steady traffic](../decisions/four-lobby-rules.md), it left none in 10.

## A receipt of the wrong version

The independent check with a malicious leader failed in one of the first two runs of the whole 0.4.0 suite. It was a
bug, not load: the malicious gateway had changed the version of one of 930 receipts from 2 to 1, and the device
saved it. No signature covers that field. The ballot was counted, but a verifier written from `docs/formats.md`
would have refused the voter's file. Both clients now refuse a version 1 receipt whose checkpoint has a kind.

## The order of `localStorage`

`random-actions.test.ts` waited until two tabs had the same `JSON.stringify(localStorage)`. Chromium sometimes lists the same two keys in opposite orders, which a logged run showed, so that wait never ended. It now compares the sorted entries.
