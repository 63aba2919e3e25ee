# A dropped set is restored, and never summed anew

**Problem.** On real processes, a recovery without the trustees dropped a set that they had confirmed, and 0 of 12 deposits were counted
([review](../reviews/trustees-on-real-processes.md)). Trustees remember a set's voters, and accept them again only as fallbacks, of which a small election has no use.

## Options

| Option | Result |
| --- | --- |
| A trustee confirms a new set of the same deposits | It cures only the case in which every deposit survived, and the ledger happens to select the same ones. It changes a secrecy rule. |
| It confirms a set of the same voters, with their newer deposits | Rejected. The two sums differ by the changed choices, which can be one ballot. |
| Trustees submit the dropped `deposits_recorded` again | Impossible after the grace, and one member who has deposited anew defeats it. |
| The ledger reopens a set that `s - t + 1` trustees report | Trustees could then add deposits that no ledger had, so the count would depend on them. With `t = s`, one would suffice. |
| **One trustee proves that a quorum committed the set's opening** | Chosen. The set returns under its first ID. For the trustees this equals a recovery that kept the set, so none of their secrecy rules changes. |

The proof needs the members in the opening's leaf, so its verdict now has their digest. The set ID alone omits the voters and keys, and a malicious trustee
could have stated wrong ones. A digest in the confirmations would leave a trustee without a proof if the servers failed before the first one committed.

A restored set replaces its members' newer deposits, since either ballot can be summed only in it. A member who voted again on a new device was told that the new ballot
is deposited, and learns from the receipt that the earlier one counted. The alternative counts neither. To make that rare, the entry is accepted while
voting awaits the officer, before anyone can deposit again.

The entry is unsigned, so any server can restore a set that no trustee confirmed. A [review](../reviews/rounds-sets-and-key-part.md) therefore added one obstacle: a newer deposit with `t` exclusive checks.

A trustee who had not seen the set must verify its public parts to confirm it. Servers accepted those from other trustees, but did not pass them on. Now they do.

## The model

The design's safety model is now `tests/standing_model`, with the restoration and seven mutants of it. It passes 20,000 seeds, and all 42 mutants fail.
`restore_exposed_set` first survived, until members of a dropped set voted again on new devices. That made `exclusive_device_deals` rarer, so the default is 20,000 seeds.
The model omits unusable deposits, and so the partial abandonment below. Its forks did not change, since the trustees' rules did not.

It shows one cost. If two recoveries drop overlapping sets, trustees who confirmed only the second refuse the restored first, which then waits for an abandonment:
16 cases in 20,000 seeds, among 1,857 restorations. Restoring only across one recovery would avoid most of that, but lose every set when operators repeat a recovery.

## The other ways in which deposits stayed uncounted

| Bug | Change | Rejected, and why |
| --- | --- | --- |
| All holders lost their disks within 60 s | Every server copies a deposit at once, up to 2% of the highest deposit rate. | Trustees keep all shares: it multiplies their traffic by about `s`, and puts more shares on laptops. Not built. |
| Its member was still told "deposited" | A gateway omits the proof once every server has failed to send the deposit. The device then repeats it, which restores the shares. | The helpdesk still says "deposited" until the ledger deletes it, since `t` trustees may hold their shares. |
| One trustee remembered a dropped set, refused the next one, and another was lost | That trustee now restores the set, and all confirm it. | If it returns after the next set has opened, it must refuse: it cannot know that the first was never certified. |
| One deposit that a running trustee cannot use blocked the last set, and an abandonment lost all | The abandonment first drops only such deposits. | Leaving them out without consent: one malicious trustee could then choose whom to drop while another sleeps. |
| Evidence repair sized its 8 MiB for clusters of 20 | Each fetch reserves the size of its own ballots. | Sizing every fetch for a full set would allow 2 or 3 at a time. |

## A gateway that requests only fallbacks: fixed only for small rolls

With at most 21 members, no peer cluster can form, so a device now makes an exclusive deposit whatever is requested. In a larger roll, the bug needs under ten
voters on honest gateways. It stays open, in `tests/simulation/test_fallback_requests.py`.

| Option | Why not |
| --- | --- |
| Holders or the ledger refuse such a fallback | The member is no longer told "deposited", but still is not counted without a second deposit. |
| The ledger treats it as exclusive | The device may have dealt in a cluster that the servers hide, so a set could differ from that sum by one ballot. |
| A device that has not dealt always deposits exclusively | Everyone who waits 2 s would leave the lobby, and depend on the trustees. |
| The request proves that the reserve is full | This removes the cause. It adds a checkpoint's verification to the last second of the stay, unless the Welcome carries it. Not built. |

## The proof while the leader's region fails

In virtual time, with 8 servers, devices at 70 ms and 16 seeds, 144 casts fell within 3 s of a power loss. The median stay was 2.52 s, 31 took over 3 s, and the longest 3.65 s.

| Step | Seconds |
| --- | --- |
| The request's delay and the device's answer | 2.14 to 2.24 |
| The holders | 0.07 |
| From the failure to a new leader | 0.64 to 0.89 |
| From there to the proof | 0.15 to 0.4 |
| Instead, if the device's own gateway failed before the deposit: until another had it | 3.3 to 3.35 in all |

Submitting at once after the election, and not on the next tick, would save at most 0.1 s. Staying under 3 s needs a request at about 1.4 s, below the peak's p99 of 1.8 s,
or a faster election. Neither is cheap, so nothing changed. Among the 26 slowest, each deposit was on a surviving gateway within 3 s plus six round trips, and a gateway finishes it without the device.
