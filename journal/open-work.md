# Open work

[bugs](bugs/README.md) has the state and the tests of each id. [Known issues](../docs/known-issues.md) describes each open bug, and [performance](../docs/performance.md) each missed target.

## Next, worst first

1. Overload. Each bug has a strict expected failure.
   - [K620](bugs/k620-late-deposit-requests.md): at the start of a sudden overload, about 20% of the members who leave after 3 s get no deposit request in time.
   - [K573](decisions/starved-hosts.md#options-for-k573): recorded fallbacks prolong an overload, and one of three runs of 200 processes on a contended host collapses, where 0.5.0 does not.
     A lower rate loses members with a region, so first store each held deposit on a second server. That would also help [a region's loss near the capacity](decisions/starved-hosts.md#a-regions-loss-near-the-capacity), whose p99 deposits about double.
   - [K600](decisions/admission-at-the-limit.md#what-remains): 200 machines collapsed after three minutes at 1.35 times their capacity. No rate bounds the resets, and a short grace moves queued devices long before the close.
2. Malicious servers can leave timely members uncounted, without a receipt.
   - [K610](decisions/fallbacks-without-a-reserve.md#a-proof-for-each-join): a leader can keep a signer of the reserve's proof stale. Let signers confirm their commits, and measure that in light traffic and in an overload.
   - [K550](bugs/k550-live-without-commits.md): a server of a bare quorum that signs only occasional rounds delays a proof by 14 to 29 s while the grace runs.
3. After a recovery, K302, K310 and K468 remain limits, and the members who [replace a lost reserve](bugs/k538-receipts-after-a-lost-reserve.md) wait about five minutes or more for their receipts. `ruvera status` still counts lost deposits toward the reserve.
   The scenario `trustees` has no mirror, and rarely two recoveries. [Two excuses](reviews/last-changes-0.6.md) of the monitors are wider than they need to be.
4. The reserve's members wait up to about a minute for a receipt in heavy traffic, so [p99.9](decisions/reserve-turnover.md#three-rules-by-the-traffic) is 19 s or more.
5. [Capacity](measurements/where-the-time-goes.md#with-a-proof-for-each-join) misses 500,000 a minute and the targets for CPU time. [Entries in columns and slower ticks](decisions/follower-redesigns.md) gained too little,
   and [sessions and coordinators in workers](decisions/sessions-in-workers.md) were faster but unsafe. Untried: a standby that can submit its cluster's opening, and packed voter indexes that native code judges.
   [Three changes](measurements/capacity-gains.md#not-separated) have no gain measured by themselves. Not run: a partition or a loss of power on 200 machines, and a trustee's disk since it stores whole deposits.
6. The other bugs of malicious servers, floods and slow disks: K21, K25, K26, K31 to K33, K40, K46, K187, K224, K255, K271, K280, K299 and K690.
7. The model checker has no time and no cryptography, and no seed reaches `consensus/recent_commits.py`. Most browser tests use a patched lobby. Safari, phones, SSH and systemd are untested.
   The fixtures of 0.6.0 have [no recovery, abort or void](reviews/changed-tests-0.6.md#the-fixtures-generator).
8. A yes/no ballot's frames are 8% over their target, which lies below [their floor](decisions/ballot-bytes-and-proofs.md). Python 3.14 waits for a [binding](decisions/secp256k1-binding.md).
9. Written twice: `consensus/recent_commits.py` and `witnesses.py` each request, expire and answer the witnesses' reports.
   `node/reserve_prover.py` and `coordinator/join_attestations.py` each collect `f + 1` signatures from the nearest servers.
10. Texts: `deployment check` names a server twice in a blocker's line. After the result, a trustee's `key.step` is `awaiting_close`.

## Leads that nobody has tried

The settled ones are in [leads-clients](reviews/leads-clients.md), [leads-ledger](reviews/leads-ledger.md), [leads-lobby](reviews/leads-lobby.md) and [leads-tools](reviews/leads-tools.md).
[promise-verdicts](reviews/promise-verdicts.md) compares the documents with the brief.

- After an earlier fork, a stranger might displace a mirror's offer for about a second ([mirror-wait](reviews/mirror-wait.md)).
- One saturated run of `worker_scaling.sh` exited with 1 although every promise held. Its log was not kept.
- `test_record_verifies_without_any_full_copy` failed once under load, without a kept traceback. Its timeout did not allow for the extension window, which it now does.
- With slow disks, a link that is cut before the roster, and no other gateway, some simulated devices had no result after 60 s (K276).
- On slow disks, an acknowledgement with a later term can make a new leader step down at once (K278).
- Duplicate entries above capacity, a read-only remount, and corruption on several servers have no verdict.
- With a stale follower that was neither a gateway nor the root lobby, a connected cast once ended without a receipt, while no trustee ran ([changed-tests-0.6](reviews/changed-tests-0.6.md)). We infer K26.
