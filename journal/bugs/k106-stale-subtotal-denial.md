# K106: cut-off servers denied a receipted subtotal

- **Found by** a model tester: with two of eight servers cut off, `get_evidence` ended with `no_subtotal` in 19 of 400 calls.
- **Cause.** `/v1/evidence` and `/v1/election-key` denied without a read barrier.
- **Fix.** Both pass one first, as `/v1/receipts` does.
- **Test.** `tests/server/test_stale_follower.py`. That test was flaky under load: after 15 s the follower left the leader that withheld its commits.
  It now keeps that leader, which is the stricter case.
- **Cost.** Each denial waits for a read barrier, and a server without a quorum denies nothing.
