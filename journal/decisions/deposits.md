# The deposit's format and the device's rules

A ballot needed ten devices awake together. A deposit lets a lone member share the ballot among trustees in one round trip, and leave.
This file covers its cryptography and the device. The formats are in docs/formats.md.

## Costs

Median CPU time on a loaded host, without the join. The device's figure has 5 runs, and the others 60. A server's includes the ballot's
proofs unless it has verified that join.

| Ballot | Trustees, `k` | Frame, bytes | Public part, bytes | Device, ms | Server, ms | With a known join, ms | Opening a share, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Yes/no | 4, 2 | 1,300 | 968 | 0.7 | 0.6 | 0.3 | 0.2 |
| Yes/no | 7, 3 | 1,701 | 1,129 | 0.8 | 0.6 | 0.3 | 0.2 |
| 52 slots | 7, 3 | 23,951 | 11,283 | 4.8 | 5.5 | 0.2 | 1.0 |
| 128 slots | 7, 3 | 56,007 | 26,091 | 8.6 | 14.6 | 0.3 | 3.2 |

The prototype's yes/no deposit for seven trustees had 1,255 bytes. Ours sends each share's digest, so that the public part can travel alone.

With 8 servers and 4 trustees on three cores of one host, 23 members who voted one after another had their proofs after 2.04 to 2.14 s. The gateway's delay is 2 s of that.

## Decisions

**Degree `k - 1`.** The first prototype needed `t` releases, so one lost trustee among the `t` who checked a set blocked it forever.

**The constant commitment is not sent.** It is the ballot's `P - M`, so no verifier can forget to compare the two.

**A seated device deposits a new join.** Its deal has erased the remainder, and its seat may hold an earlier choice. Keeping the remainder would save
one join (1.5 + 3.7 ms for yes/no in Python, and about 260 ms in Chromium at 4x), but the changed choice would still need this path.
An undealt join is reused, with a new polynomial: with the deal's coefficients, trustees and clustermates could pool their shares.

**Exclusive needs `exposure_count` 0.** The new join of a seated device counts that seat, so one field decides the kind, and every verifier checks it.

**The proof is not stored.** A recovery can drop its entry, so a restarted device asks `f + 1` servers again. Failing over through them
one by one would take `f + 1` connection times. The Welcome therefore carries the entry, and the receipts' fan-out gets the agreement in one more
connection time. It also shows a deposit on another device.

**The proof erases the choice, if the device can no longer deal.** Before, only an interrupted cast left a choice on the device, encrypted under the code.
With deposits, everyone who leaves would. The stored deposit is enough to repeat. The cost: a member who then types the same choice again is told that an
earlier ballot may count instead, which is true. A fallback that may still be seated keeps its choice.

**A device that may not deal ignores a roster.** Treating it as an invalid frame would change the gateway and the join, although an honest
lobby can seat a ticket while its gateway requests an exclusive deposit.

**`wrong_code` stays final after a deposit.** The ledger refuses to reissue a depositor's code, and skips a deposit under a replaced one. So `f + 1` such
refusals show that the ballot can never count.

**`closed` keeps a seat's exposure.** The first version dropped the seat without counting it. A recovery can reopen voting, and that device would then
have made an exclusive deposit of a ballot that may be in a released sum.

**After a failed write, the Python client deposits regardless.** The first version stopped, since a restarted exclusive device could then deal. But so can a new
device, and the ledger covers both: no cluster reserves an exclusive depositor, and an abort turns a late deposit into a fallback. A deal is still sent only once
it is stored, so no exposure is forgotten. A state that cannot be opened or read remains an error, since it may record an exposure.

**One verifier for both kinds of evidence.** A set's draft has a tag, and its completion is a cluster's. Mirrors and the record's verifier call the same function.
