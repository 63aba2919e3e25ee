# A device upgrades a fallback that the ledger lacks

[The device's timer](device-timer.md) has since replaced the proof for a fallback by a certificate and a rule of the holders. Deals keep theirs.

**Problem.** A fallback is counted only in a set with ten exclusive deposits. Two expected failures showed fallbacks that waited for those forever.

| Case | Result | Status |
| --- | --- | --- |
| Honest servers: a recovery drops the reserve, and 11 connected devices repeat their fallbacks | 0 of 11 counted | Fixed: 11 of 11 |
| A malicious gateway requests only fallbacks (K294) | 0 of 12 counted | Fixed by [the reserve proof](#the-reserve-proof): 12 of 12 |
| The same after the reserve was spent | 0 of 21 counted | Fixed by [a proof for each join](#a-proof-for-each-join): 21 of 21 |

The first guess was that both have one cause, and so one fix. In the first case the device is connected and the ledger lacks its deposit.
In the second the ledger has the deposit, the member has left, and the gateway does not cooperate.

## The rule

If a fallback's join could still deal, its device answers an exclusive request by signing the same shares as exclusive. It persists `is_exclusive` first,
and never deals afterwards. The upgrade reveals only a signature, and no rule of the trustees changes: they remember voters, not deposits.
The ledger records it like any deposit, so only if the voter has none.

A fallback's digest is now the hash of its upgrade's. A restoration thus recognizes a member's pending upgrade as the same ballot, and takes the fallback instead.

| Option | Result |
| --- | --- |
| A new exclusive deposit, from a new join of the same choice | Built first, since it changes no format. It counted the 11. But one connected member of a dropped set then blocked its restoration if the trustees started late: 0 of 13 counted instead of 13. A reloaded page also lacks the choice. |
| **Sign the same deposit again, with linked digests** | Chosen: 11 of 11, and 13 of 13. It needs the join's key, so a device that has changed its join keeps its fallback. |
| One digest for both kinds | Not built. Holders and trustees store by digest, so a server could supply the other kind. |

A gateway requests the upgrade only while the ledger has under ten exclusive deposits and none of the voter. With any short reserve as the condition,
an ordinary failover could race the first gateway's fallback, and the member would read that an earlier ballot may count.
A device whose recorded deposit has lost its shares would also send another digest, instead of restoring them.

The safety model now requests upgrades whatever the ledger has. It passes 20,000 seeds with 25,745 recorded upgrades, and all 46 mutants fail.
A device that upgrades after its deal, or deals after its upgrade, yields a set with under ten fresh ballots (seeds 3,161 and 206).
The second mutant survived until an action withheld the upgrades across a cluster and a recovery.
The simulator's monitor still forbids two deposits with one join, key or polynomial, except a fallback and its upgrade.

## Options for the malicious gateway

Only the last was built or modelled, since the others fail on the same counterexample. **A gateway can make a device deal without any ledger entry.** It sends a roster of
ten joins, taken from its own devices or from recorded deposits. The device then counts its seat as an exposure, and may make only a fallback.
This also bypasses the special case for rolls of up to 21, which was thought to be complete.

| Option | Gain | Why not |
| --- | --- | --- |
| The ledger lets a device declare its recorded fallback exclusive | Also covers a recovery that keeps the fallback | The malicious gateway never requests it, and the member leaves. The ledger must link both deposits, or a gateway could swap in a withheld choice. |
| The same, when the verdict in the deposit's own proof states a short reserve | No further proof to verify | A second commit within the stay, and new verdict and digest formats. A seated device cannot comply. |
| A request for a fallback carries a proof of the reserve | Replaces the special case, and would pass `test_fallback_requests.py` | It protects only until the gateway knows ten joins. It needs a new verdict field, and a proof stays valid after its reserve is spent or dropped. |
| Holders refuse the fallback of an unexposed join while the reserve is short | No new format. The member is not told "deposited", and can use another gateway. | The same bypass. With honest servers, it loses a fallback that races the unlocking, unless it applies only before the first reserve. |
| Holders refuse every fallback before the first reserve | No bypass | After a recovery to that point, exposed members could not deposit, although ten new members may follow. |
| **A device neither deals nor makes a fallback without a proof of the reserve** | Removes the cause, up to stale proofs, and the special case | Chosen. Every cast pays for it. |

One proven entry has 1,079 bytes with 8 servers and 7,551 with 200. Python verified it in 0.5 and 6 ms of CPU time, in one run each.
No option counts a member whose gateway discards the deposit and who leaves without a proof. The gain is that "deposited" implies a reserve.

## The reserve proof

This section describes the first version, which one proof served for the whole election.

No rule of secrecy depends on the proof, so one honest signer suffices, and it need not be a ledger entry. Each server signs a constant once its committed state has ten pending exclusive deposits, and exchanges that with the next `2f + 1` servers, or after a second with all.
Any `f + 1` signatures are the proof. It is a field of the roster and of the request for a fallback, so no frame, round trip or state of a cast is added.

| Option | Why not |
| --- | --- |
| A verdict's flag, as a proven entry in the welcome | 7,551 bytes and 6 ms at 200 servers, by the figures above. Pages that open before the reserve exists, and clients without a welcome, need a second way. |
| A field of the checkpoint | The device verifies one only with the election key or the receipt: too early for the first members, or too late. It also changes consensus. |
| `f + 1` of a checkpoint's signatures | It would need an argument that one honest signature implies a commit. |
| A ledger entry with `f + 1` statements | A tick and a commit before the first roster, and a new entry for both verifiers. |
| Signing at twelve deposits, with the margin against voids | One dropout among the first twelve would delay every roster by the 2 s of its request. Rolls of up to 21 therefore keep their special case. |

| Cost of a cast, with the default `f` | 8 servers | 200 servers |
| --- | --- | --- |
| Bytes in a roster of 20, which has about 4,240 without | 132 | 330 |
| Python device: CPU time of the verification, mean of 300 | 0.17 ms | 0.32 ms |
| Its whole answer to the roster, without and with; three alternating medians of 60, on busy cores | 4.6, 4.2, 5.5 and 5.3, 5.5, 5.8 ms | 3.7, 3.6, 4.9 and 3.8, 4.1, 5.5 ms |
| Five verifications in Node.js, three runs: WebCrypto; the fallback for older browsers | | 1.5 to 2.3 ms; 12 to 16 ms |

A server verifies nothing for a cast. Without a retry, it sends about `4f` statements after each start. No phone and no fleet was measured.

The model's `gateway_phase.py` lets malicious servers be every member's first gateway, and stalls all clusters. It counts everyone in 20,000 seeds, with 23,176 fallbacks.
Its four mutants fail within 16 seeds: a deal or a fallback without the proof, a proof of `f` servers, and a signature at nine deposits.

## A proof for each join

**Problem.** That proof did not expire, since a device knows neither the ledger's last recovery nor, reliably, the time. After a reserve was spent, dropped or voided, a malicious gateway could again get fallbacks.
With twelve members on that gateway and nine on honest ones, none of the 21 was counted.

**No later rule can count them.** The gateway can make each device deal in a roster that no ledger has. Servers that collude can then release that cluster's sum, and no trustee can tell whether they did.
A set that counted such a ballot toward its ten could differ from that sum by one ballot. So only the device can prevent the loss, before its deal or its fallback.

**The device cannot decide that from old signatures.** Whatever an honest gateway sends while the reserve exists, a malicious one can replay after it has ended. The device needs a clock, or a signature that is newer than its join.

| Option | Assessment |
| --- | --- |
| The proof expires by the device's clock | A fast clock would refuse honest rosters, and delay 19 clustermates. A slow one keeps the bug, and so does every device until the expiry, since a recovery or a void cannot wait for it. |
| The reserve is never spent before the grace ends | It covers neither recoveries nor voids. In slow traffic, each receipt would wait for 22 deposits instead of 10. |
| The ledger skips the fallback of an unexposed voter while the reserve is short | A device that has dealt cannot upgrade, so its member is still not counted. It also loses honest fallbacks after a recovery. |
| The device deals at once, and needs the proof only to confirm | A quorum of the others can certify a set with its ballot. |
| The proof covers a nonce of `Open`, and is collected while the member reads | Nothing would wait for it. But a cast without `Open` needs the next option too, and an open page would have to renew its proof. |
| The roster has the attestations of the opening | No further message, but a second kind of proof for fallbacks, and an amendment changes what they cover. |
| **`f + 1` servers sign the voter indexes and keys of the joins** | Chosen: one exchange for rosters and fallbacks. |

**Wrong guess.** We had rejected this for its round trip. But the signers are the nearest servers, so from two servers in a region on, it takes about 2 ms.
A gateway starts 0.6 s before its request, and only for a cast that has not dealt by then. One server more than needed is asked.

| Measurement | Before | After |
| --- | --- | --- |
| Virtual time, 8 servers at 40,000 a minute, 2,137 devices, one run: receipt p50 / p90 / p99, s | 0.992 / 1.35 / 1.78 | 0.995 / 1.35 / 1.81 |
| 12 servers on two saturated cores, 30 casts a second, three seeds: p50, s | 7.5; 11.6; 10.8 | 11.3; 8.8; 10.4 |
| The same: server CPU for a ballot, ms | 50; 57; 55 | 54; 55; 53 |
| The same: peer share | 0.97; 0.93; 0.96 | 0.90; 0.94; 0.90 |
| `standing_targets`, rush, seed 49002: counted, and `stay_p99_s` | 1,805 of 1,805; 2.63 s | 1,805; 2.61 s, and 9.2 s while another election shared its four cores |
| The same, seed 49001 | | 1,822 of 1,822; 2.76 s |
| 1,400 a minute, seeds 49001 and 49002 | | All counted; 2.34 and 2.54 s |
| Starvation, seed 49001, on shared cores: counted of 817 | 807 | 812; 814 |

The runs of `standing_targets` after the change also had the [three rules of the turnover](reserve-turnover.md#three-rules-by-the-traffic).

**The costs.** With one server in a region, each roster waits for a round trip to the next region. A busy gateway's early request no longer shares the packet of its first heartbeat.
A cast whose proof is 0.4 s late deposits exclusively, and so leaves the peer clusters, which explains the lower peer share on saturated cores. 200 servers were not measured.

Two fault tests failed on the first version:

| Test | Cause | Change |
| --- | --- | --- |
| Nine servers whose followers reach only the leader | A probe needs over a second to find a broken link, so 17 casts deposited exclusively. | The third attempt goes through another server at once. |
| A backlog adds nothing to what the leader sends | The leader was a signer of the gateway's batches. | Gateways do not ask it. |

**What stays.** A server signs for up to 5 s after its last contact with a leader, and a proof stays valid for its own join. So a member who casts before the reserve ends, or within those seconds, may still make a fallback.
The simulation no longer excuses a loss after ten later members, whatever their gateways.

**K610, [since fixed](../bugs/k610-stale-signer.md).** A model's review showed that the leader controls that contact. By repeating an old heartbeat to an idle follower, it got signatures of a spent reserve for all 290 s of the test. So the loss now needs a malicious leader as well as a gateway.
A signer could first confirm its commits with `Replica.confirm_commits`. We did not build that: a roster in light traffic would wait for a read barrier, and barriers that fail in an overload would stop all rosters. Both need measurements.
The same review found that servers signed for deposits whose shares a recovery had lost (K611). They now count only the usable ones.
