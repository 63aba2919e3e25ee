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

A trustee who had not seen the set must verify its public parts to confirm it. Servers accepted those from other trustees, but did not pass them on. Now they do.

## A restoration obeys the rules of a deposit

**Problem.** The first version was unsigned, replaced its members' newer deposits, and was accepted while voting awaited the officer. Each choice saved a set in some case, and
a [review](../reviews/rounds-sets-and-key-part.md) turned them into two wrong results: 12 to 0 instead of 0 to 12, and a revoked code that counted. The cause was one entry that could do what `deposits_recorded` may not.

Now a trustee signs it, it waits for the resumption, and each member must have that very deposit pending, or none. A deleted deposit is an obstacle too: its device had the proof, and
trustees could otherwise report it as unusable and then restore the older one.

| Option | Result |
| --- | --- |
| Replace a newer deposit unless `t` trustees have checked it as exclusive | Built first, in `1d6739d5`. It left every deposit open to replacement while the trustees were stopped. Deleted. |
| Only a signature | One malicious trustee replaces the deposits, and an honest one still counts a choice that its member has changed. |
| Require the `t` confirmations of the dropped set | The count still contradicts a newer proof, and a set that fewer trustees remember cannot return. |
| **Never replace, wait for the officer, and sign** | Chosen. The signature leaves the moment to the trustees, and removes the exception from their endpoint. |

The cost is availability. If 8 of a dropped set's 12 members deposit again before any trustee runs, a small election counts nobody; it used to count the 12 earlier ballots.
Those members have no new receipt, and are told to vote again. If none does, all 12 are counted, as before.

Members who wait for the resumption could lose the set for everyone, so a running trustee must come first:

| Option | Result |
| --- | --- |
| The trustee submits when it sees the resumption | It polls every 0.2 s, and then needs a request. A waiting device needs about as long. Not built. |
| Gateways wait some seconds after a resumption | It delays every member after every recovery. |
| The ledger queues the entry, and the resumption opens the set | Exact, but it adds ledger state, and a second way to open a set that gateways, copiers, trustees and auditors must follow. |
| **A server that refused the entry only for the pause submits it at the resumption** | Chosen. It is 35 lines outside the ledger, on which no safety rule depends. Without it, the trustee's next retry comes up to 4 s later. |

Two limits remain. A restored set that had spent the reserve [can spend it again](restoration-and-the-reserve.md). And a second recovery can drop the newer deposit, after which no ledger knows of it.

## The model

The design's safety model is now `tests/standing_model`, with the restoration and nine mutants of it. It passes 20,000 seeds, and all 44 mutants fail. Any restoration may have a malicious signer.
`restore_exposed_set` first survived, until members of a dropped set voted again on new devices. That made `exclusive_device_deals` rarer, so the default is 20,000 seeds.
Under the stricter rule, it and two new mutants survived, until a run could end by dropping a set with its deposits, changing one member, and restoring it.
The `trustees` scenario covers little of this: 1 of 60 seeds restored a set, and no other dropped one that an honest trustee had confirmed.
The model omits unusable deposits, and so the partial abandonment below. Its forks did not change, since the trustees' rules did not.

It shows one cost. If two recoveries drop overlapping sets, trustees who confirmed only the second refuse the restored first, which then waits for an abandonment:
14 cases in 20,000 seeds, among 1,973 restorations. Restoring only across one recovery would avoid most of that, but lose every set when operators repeat a recovery.

## The other ways in which deposits stayed uncounted

| Bug | Change | Rejected, and why |
| --- | --- | --- |
| All holders lost their disks within 60 s | Every server copies a deposit at once, up to 2% of the highest deposit rate. | Trustees keep all shares: it multiplies their traffic by about `s`, and puts more shares on laptops. [K533](../bugs/k533-partly-fetched-deposits.md) later needed it, and the factor is 1.2 to 1.8. |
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
| The request proves that the reserve is full | It adds a checkpoint's verification to the last second of the stay, and [a roster bypasses it](fallbacks-without-a-reserve.md). Not built. |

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
