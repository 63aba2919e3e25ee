# Open work

[bugs](bugs/README.md) has the state and the tests of each id. [Known issues](../docs/known-issues.md) describes each open bug.

## Next, worst first

1. K294: a malicious gateway can leave a small election without exclusive deposits. Let a device neither deal nor make a fallback without a proof of the reserve, and measure its cost.
   K310: a restored set can take the reserve, and leave any number of fallbacks uncounted.
   [Seeds](reviews/standing-cluster-seeds.md) 9300208 and 9300211 of `trustees` leave voters uncounted after a recovery, with honest servers. They have no test, and neither has [K311](bugs/k311-withdrawn-mirror-offer.md).
2. Without spare CPU, members who leave early stay uncounted (4 of 832, untraced), and 28 servers on 4 cores stall. One run of 200 servers on a contended host had a p99 of 28 s.
   After a region's loss, the median was 1.4 to 2.9 times that with deposits off; repeat that on idle cores, at 80% of capacity.
3. [Capacity](measurements/capacity-first-steps.md) misses its targets for CPU time and p99. Next are the gateway, the coordinator and the attesters; idle timers (7 ms a second);
   immediate deposit copies; and TLS in workers, which gain at most 1.4 times for yes/no.
   Not measured: `benchmarks.cluster_feed` on 200 servers, capacity with workers, a restart up to `/readyz`, the memory of `export`, `verify` and trustees at 3,000,000 ballots,
   a mirror's rate on 200 servers, and anything on many machines. The figures for 200 machines in docs/performance.md are 0.4.0's, and it has no sizing guide.
4. 3,000 fresh seeds on one commit; [about 1,100](reviews/standing-cluster-seeds.md) ran over several, and 240 passed at 377ec96. First make the [weaker monitors](reviews/changed-tests-0.6.md#the-last-changes) strict again.
   A gateway that claims a queue holds a cast for 200 s, also in a short grace. The `trustees` scenario restores a set in only 1 of 60 seeds. Rule 31's turnover is unmeasured, and so is the need for standby, claims,
   roster_cache, ticket_lock and decline.
   If all machines are suspended in the grace's last seconds, the certificate can omit that outage, and slow clocks can then make its latest end too early.
5. The model checker covers neither the rounds' MACs nor the surge's endorsers. Unreviewed: the start-up mode, and the fixes of K287 to K290, K299 and K300.
   `tests/independent` does not judge `segment_encoded`, a set's selection, postal votes, cancelling or the key part. Most browser tests use a patched lobby.
6. Vector ballots missed two targets on a busy machine: 130 to 187 ms after the click for yes/no (120), and 7.6 to 8.5 ms to verify a reference ballot (7). Its p99 at 5,000 a minute is
   unmeasured. Python 3.14 waits for a [binding](decisions/secp256k1-binding.md). Mail sends 855 to 936 messages a second (1,000).
7. Evidence: encode a segment again when one of its subtotals is lost for good, bound the memory of encoding a large set near a bare quorum, and alert on `ruvera_evidence_backlog_seconds`.
   No test asserts the loss that is possible before the encoding. A trustee with a key part verifies evidence only after the close.
8. Texts: those under "Left as they are" in [the election from the guides](reviews/election-from-the-guides.md). No mail announces a cancellation, and the page's check of a receipt file omits it.
   A trustee logs no failed upload, and its status names all trustees as awaited while a deposit is fresh.
9. Delete `get_stalled_s`, which nothing calls. The manual beyond the README, the page's sizes, `make test-fast`'s time on 32 cores, the duplicated code, and 0.6.0's fixtures. `device.py` and `device.ts` have over 600 lines each.
   The time monitor exempts every outage with an uncertain tick.

## Leads that nobody has tried

The settled ones are in [leads-clients](reviews/leads-clients.md), [leads-ledger](reviews/leads-ledger.md), [leads-lobby](reviews/leads-lobby.md) and [leads-tools](reviews/leads-tools.md).
[promise-verdicts](reviews/promise-verdicts.md) compares the documents with the brief.

- After an earlier fork, a stranger might displace a mirror's offer for about a second ([mirror-wait](reviews/mirror-wait.md)).
- The browser test "a member with a fallback deposit who stays" failed once on saturated cores, for an unknown reason.
- With slow disks, a link that is cut before the roster, and no other gateway, some simulated devices had no result after 60 s (K276).
- On slow disks, an acknowledgement with a later term can make a new leader step down at once (K278).
- Duplicate entries above capacity, a read-only remount, and corruption on several servers have no verdict.
