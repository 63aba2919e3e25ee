# Open work

[bugs](bugs/README.md) has the state and the tests of each id. [Known issues](../docs/known-issues.md) describes each open bug, and [performance](../docs/performance.md) each missed target.

## Next, worst first

1. Trace [K532 and K533](reviews/standing-cluster-seeds.md#after-the-last-fixes), two seeds whose deposits were not counted after a recovery.
   Four further bugs leave timely members uncounted, without a receipt. Each has a strict expected failure.
   - [K469](bugs/k469-held-fallbacks-and-the-reserve.md), with honest servers: the reserve omits the fallbacks that congested gateways hold. Let load reports state their number.
   - [K436](bugs/k436-too-few-holders.md): the grace runs while a malicious server of a bare quorum stores no deposit.
   - [K531](bugs/k530-last-seeds.md): such a server delays the grace's first entry, and gateways admit nobody meanwhile. That page also has K530, an error of the monitor.
   - [K294](decisions/fallbacks-without-a-reserve.md): a reserve proof never expires. Put the join's attestations into the roster and the fallback request, which costs a round trip.
2. Without spare CPU, members who leave early stay uncounted: [about 40% on one saturated core](decisions/failover-waits.md#what-stands-in-the-way).
   200 processes on a contended host collapsed in one of three [runs](measurements/release-0.6.md), where 0.5.0 did not; the cause is unknown.
   Near the capacity, a region's loss costs up to 0.8 s more at p99 with deposits than without.
3. The reserve's members wait up to 170 s for a receipt at any load, which makes p99.9 worse than 0.5.0's. In the last minute, over 1% of 5,000 casts a minute wait 15 s. At 6 casts a minute, 3% of the receipts take over five minutes.
4. [Capacity](measurements/where-the-time-goes.md#what-stands-in-the-way) misses 500,000 a minute and the targets for CPU time. Untried: sessions and coordinators in workers,
   entries in columns, relayed load reports, and a standby that can submit its cluster's opening. Read barriers are quadratic when all servers are asked for the result.
   Not run: 400,000 a minute for more than 30 s, and a partition or a loss of power on 200 machines.
5. The bugs of malicious servers and slow disks in the known issues: K21, K25, K26, K31 to K33, K187, K224, K255, K271, K280, K299 and K467.
6. [K467's fix is incomplete](reviews/last-review-0.6.md#the-review-of-the-last-fixes) for `f` of 8 or more, with a strict expected failure. K466's case of a late heartbeat has a test only for the Python device.
   The model checker has no time and no cryptography. Most browser tests use a patched lobby. Safari, phones, SSH and systemd are untested.
7. A yes/no ballot's frames are 10% over their target, which lies below [their floor](decisions/ballot-bytes-and-proofs.md). Python 3.14 waits for a [binding](decisions/secp256k1-binding.md).
8. Evidence: bound the memory of encoding a large set near a bare quorum.
9. Texts: a restarted trustee briefly says that it generates the election key, and `fleet merge` prints all of P2 although it reads no server's files.

## Leads that nobody has tried

The settled ones are in [leads-clients](reviews/leads-clients.md), [leads-ledger](reviews/leads-ledger.md), [leads-lobby](reviews/leads-lobby.md) and [leads-tools](reviews/leads-tools.md).
[promise-verdicts](reviews/promise-verdicts.md) compares the documents with the brief.

- After an earlier fork, a stranger might displace a mirror's offer for about a second ([mirror-wait](reviews/mirror-wait.md)).
- One saturated run of `worker_scaling.sh` exited with 1 although every promise held. Its log was not kept.
- `test_record_verifies_without_any_full_copy` failed once under load, without a kept traceback. Its timeout did not allow for the extension window, which it now does.
- With slow disks, a link that is cut before the roster, and no other gateway, some simulated devices had no result after 60 s (K276).
- On slow disks, an acknowledgement with a later term can make a new leader step down at once (K278).
- Duplicate entries above capacity, a read-only remount, and corruption on several servers have no verdict.
