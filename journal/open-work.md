# Open work

[bugs](bugs/README.md) has the state and the tests of each id. [Known issues](../docs/known-issues.md) describes each open bug, and [performance](../docs/performance.md) each missed target.

## Next, worst first

0. On 200 machines, five minutes at 500,000 a minute gave no result. The queue collapses at half of the grace ([K910](bugs/k910-collapse-in-the-grace.md)), and the trustees are slow on a large pool ([K911](bugs/k911-slow-sets-after-the-grace.md)). Neither has a test.
   A device with a slow clock and no Welcome can miss the grace (K870), and 1.4% of the members who leave a rush after 3 s get no connection in time.
1. Loss and secrecy. Each has a strict expected failure.
   - [K920](bugs/k920-cold-start-hides-a-later-branch.md): a start on recovered snapshots loses a later branch without a report. [K790](bugs/k790-replay-of-a-refused-amendment.md) remains after a recovery.
   - [L13](bugs/l13-held-deposits-in-memory.md): a held deposit needs a second copy. That also unblocks [K573](bugs/k573-recorded-fallbacks.md) and L21, whose budget lost members without it.
   - L25 is worse than in 0.6.0: three voids cost every pending fallback ([constant reserve](decisions/constant-reserve.md)). After that, a gateway can replay the reserve's certificate ([K946](reviews/changed-tests-overload-0.7.md)).
   - [K759](bugs/k759-two-sums-of-one-cluster.md)'s remainder, a dissolved cluster's sum, and [K930](bugs/k930-malicious-order-of-casts.md), an older cast that a coordinator counts.
   - Without a test: a gateway keeps the last of two unproven deposits, which can be the older choice.
2. Overload. [Performance](../docs/performance.md) has each target.
   - [K860](bugs/k860-lost-quorum-in-an-overload.md): the goodput stays low after a lost quorum. [K880](bugs/k880-no-set-in-an-overload.md): late fallbacks wait for the grace's end.
   - [K40](bugs/k40-overload.md): `amend extend` makes about eleven barrier reads in sequence, and needs one client for the whole command.
   - 80% of the capacity at twice the load needs a cheaper accept ([admission](decisions/overload-admission.md#what-stands-in-the-way)).
   - Load control has fewer constants than in 0.6.0, but more predicates: 42 against 37.
3. Untrue texts and statuses: `ruvera status` counts lost deposits toward the reserve (L10), and [K812](bugs/k812-complete-record-exits-with-3.md) remains for a file of 0.6.0.
4. Tests.
   - Four cases of `tests/compatibility/test_served_releases.py` run on no fixture until one has manifest version 5. The generator failed in its only run, on saturated cores. The fixtures also need a recovery, an abort, a void, a restoration and pages.
   - [K850](bugs/k850-shifted-seeds.md): three seeded tests miss a condition. [K924](bugs/k925-holder-without-a-consent.md) and [K940 to K949](reviews/changed-tests-overload-0.7.md) keep the originals of changed tests as expected failures.
   - Fork seed 810003 fails, since its harness does not expect the exit of a server that a named root leaves behind.
   - `ruvera simulate` samples no deposit's shares. The frame `overload_proven` is in no fuzz target and no browser test.
   - The model checker has no time and no cryptography. Most browser tests use a patched lobby. Safari, phones, SSH and systemd are untested.
5. [K550](bugs/k550-live-without-commits.md), and the other bugs of malicious servers, floods and slow disks: K21, K25, K26, K31 to K33, K40, K46, K187, K224, K255, K271, K280, K299 and K690.
   A malicious server can also open every set at once (K712).
6. After a recovery, K302, K310 and K468 remain limits, and the members who [replace a lost reserve](bugs/k538-receipts-after-a-lost-reserve.md) wait for their receipts. L7 needs a second sync in each round.
7. [Capacity](measurements/where-the-time-goes.md#with-a-retry-budget-and-held-deposits) misses 500,000 a minute and the targets for CPU time. [Entries in columns and slower ticks](decisions/follower-redesigns.md) gained too little,
   and [sessions and coordinators in workers](decisions/sessions-in-workers.md) were faster but unsafe. Untried: a standby that can submit its cluster's opening, and packed voter indexes that native code judges.
   A yes/no ballot's frames are 8% over their target, which lies below [their floor](decisions/ballot-bytes-and-proofs.md). Python 3.14 waits for a [binding](decisions/secp256k1-binding.md).
8. Written twice: `consensus/recent_commits.py` and `witnesses.py` each request, expire and answer the witnesses' reports.
   `node/reserve_prover.py` and `coordinator/join_attestations.py` each collect `f + 1` signatures from the nearest servers.

## Not run since the fixes

- A full campaign. About 560 fresh seeds ran during the overload's fixes, each on its author's code, and none on the last code. The model checker's long searches and the consensus mutants.
- K759's attack, K762, K831, K832, K835, K860, K921 and K790 on processes. No tester has tried the fixes of K861, K870, K882, K900, K901 and K925, or the rest of K842's. Nobody has reviewed the changes of the long overload's test and of `test_gateway_admits_few_casts_until_the_reserve_exists`. K721's script must now accept the exit status 3.
- Most controls of the testers' scripts, and the scripts of K780, K813 and K753. K712's ran only with 7,000 deposits.
  Three scripts no longer reach their trigger, and have no verdict: K702's wide share, K749's open receipt and K754's outage. The last two wait for a receipt from the unlocked reserve.
  On the last code, those of K705 to K707, K728, K746 to K748, K750, K752, K755 to K757 and K760 exit with 0. K707's lost 3 of 149 deposits once between its two fixes, and 0 of 88 and of 243 after them.
- Pages on over five servers or from a browser; K710 and the named root on 200 servers; an election over HTTPS with an unpatched lobby.
- The fixes that answered the testers (K791, K800, K811, K813, K820 to K822) were read by a further model at most, and not attacked on processes.

## Leads that nobody has tried

The settled ones are in [leads-clients](reviews/leads-clients.md), [leads-ledger](reviews/leads-ledger.md), [leads-lobby](reviews/leads-lobby.md) and [leads-tools](reviews/leads-tools.md).
[promise-verdicts](reviews/promise-verdicts.md) compares the documents with the brief.

| Part | Lead |
| --- | --- |
| Pages of a set | A prepared page has no fragments. A trustee who never saw a dropped set can void a member. Takeovers may multiply a page's uploads on 200 slow servers. |
| Deposits | After the grace, no device's last copy can be restored. A scan can read the disk once for each unfound deposit, without a limit. Just after a cold start, `f + 1` servers may call a sound deposit missing. A slow holder may charge its quota for counted voters. |
| Servers | An erasure writes its whole WAL on the event loop. A contained VerificationError in `Deadlines` would strand that tick's other casts. A Hello that names a set keeps an admission. `StoreSetEvidence` and `DepositCopyRequest` are not routed around broken links. |
| Devices | A dealt device with a failed write reconnects every 3 s. Ten voters, one with a damaged state, may count nobody. An open receipt may still say "will be counted" after a recovery drops it. |
| Overload | Two busy gateways of different regions that are cut off together keep their devices for 6 to 10 s. Once in five runs, a page with a fast clock that cast before the opening, during a pause, was counted after it instead of refused. `benchmarks.overload` has no smoke test. Six instrumented runs reported P6, three of them on 0.6.0, [probably through their script](measurements/one-machine-0.7.md). A ballot on 200 processes takes 3 to 6% more CPU time than in 0.6.0, untraced. |
| Recoveries | A data directory whose entries all follow its last stored checkpoint may be overwritten without a choice. Reconnecting devices may keep a mirror out for 15 s. Cut-off servers can omit a late rollback report from an export, or deny a cancellation. A stranger might displace a mirror's offer ([mirror-wait](reviews/mirror-wait.md)). |
| The officer | After a recovery drops a reissue with `--email`, a second copy can mail the replaced address. `amend list --codes` does not name a lost batch's members. A template with a valid but wrong language tag is silently unused. An election that is cancelled for a forged subtotal gets no certificate. |
| Deployment | `start.yml` does not create a lost disk's directory, and replaces `roll.bin` unverified. A blocked standard output stops a trustee's `status.json`. |
| Older | K276 and K278 on slow disks. Duplicate entries above capacity, a read-only remount, and corruption on several servers. A stale follower's cast without a receipt ([changed-tests-0.6](reviews/changed-tests-0.6.md)). One run each of `worker_scaling.sh` and `test_record_verifies_without_any_full_copy` failed without a kept log. |
