# K534, K535: a recovery keeps a deposit's entry, but not its shares

A mirror stores no deposit, and a trustee stores an entry about 0.2 s before the deposit that it names. After a return to old backups, either can restore entries whose shares no disk has.
The ledger deletes such a deposit only after trustees have asked for it for five minutes. In a small election they first run after the close.

## K534: later members relied on a lost reserve

It was found by reading, in a search for the siblings of [K533](k533-partly-fetched-deposits.md). The ledger still had twelve exclusive deposits, so gateways requested fallbacks.
Each member got a proof. The trustees then deleted the reserve, and no set could open. No waiver and no malicious party was needed.

| Members after the recovery | Counted before | Counted now |
| --- | --- | --- |
| 12, spread over 60 s | 0 | 12 |
| 25 at once | 20 | 25 |

**Fix.** Gateways, the root lobby and the warning `too_few_deposits` subtract the exclusive deposits that may be lost. No ledger rule and no rule of secrecy changes.

| Option | Why not |
| --- | --- |
| The servers delete a deposit that none of them has | A stopped trustee or server may still have it. |
| After a recovery, only checked deposits are the reserve | [Built before](../decisions/restoration-and-the-reserve.md#the-other-choice-was-built): peer clusters then stop while the trustees are down. |
| Mirrors store deposits | A mirror is not authenticated, and a trustee's lag would remain. |

**What remains.** With under ten later members, the kept fallbacks stay uncounted, as after a dropped reserve. `ruvera status` takes its number of missing ballots from the ledger's count.
A review found two places that the first fix had missed: the reserve's proof (K611), and a gateway's draw in heavy traffic. Both now use the same count.

## K535: a gateway proved a lost deposit

A variant of the scenario `trustees` with two recoveries showed it. A gateway omitted a proof only once it had asked every server, which takes about 5 s with five servers, and 100 s with 200.
Until then it told a returning member "deposited", and asked no connected device for the shares. A member who left meanwhile was lost.

**Fix.** Until its first search has ended, a server treats a deposit from before the last recovery as lost, unless its own disk has it. The cost is that a connected device may send its deposit again.
A cold start without a recovery still trusts the ledger during that search, so an ordinary restart changes nothing.

## K612: the monitor omitted a device's backoff

The first test of K535 required the shares within 3 s and six round trips of the resumption, as the monitor did. It passed by its timing: a review measured 3.7 to 5.0 s in eight of eight seeds.
During the outage a device's backoff grows to 5 s, and nothing can reach it meanwhile. Once connected, it had its proof in 0.4 s. No user guide promises a stay across a recovery.

**The monitor and that test now add the backoff, so the monitor excuses 5 s more than before.** A shorter backoff would increase the connections in every outage, for members who leave within those seconds.
No fresh seed had failed by this.

## A test that passed by its timing

`test_recovery_waits_for_stopped_trustees_and_drops_no_ballot` required that no voter is dropped. After the timing changed, seed 21 proved two deposits 0.13 and 0.23 s before all disks were replaced,
and no trustee had fetched them. That is a documented limit. The test, whose name now ends in `_that_they_have`, allows a loss only without a receipt, and with a proof from the last 0.5 s.
The monitors also require every entry of the trustees, and every deposit that an honest one has.
