# K220: on a slow disk, `amend extend` missed the close

- **Found by** a model tester. With a 2.5 s fsync in a bare quorum under load, the command took up to 398 s, and 122 members got `too_late`.
- **Cause.** Each of its reads and its submission needed a read barrier, which timed out after 2 s. The client also gave a submission only 3 s.
- **Fix.** The barrier [waits for slow disks](k197-receipts-on-slow-disks.md). That alone left 109 s. A live server now submits an acceptable amendment without a barrier, since its answer promises nothing.
  A rejection still needs one, so an attempt lasts as long as the read before it, up to 10 s. That left 88 and 105 s. A read also cancelled its hedged requests after each answer, and now keeps them.
- **Result.** The extension committed after 23 s, and the command ended after 54 s (one run of the tester's script).
- **Tests.** `test_acceptable_amendment_is_submitted_without_a_read_barrier` in `tests/server/test_officer_api.py`, `test_slow_read_asks_each_server_once`, and `tests/simulation/test_slow_barrier.py`.
- **Cost.** A lagging server may submit an amendment that the ledger then rejects. With many servers, a read can still take `f + 1` barriers in sequence.
