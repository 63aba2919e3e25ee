# Review of endorsed rounds, restored sets, the trustees' key part, the log and the time bounds

A model that wrote none of this code reviewed the commits from `a3841be3` to `4eb59fa3`. It is no expert audit. The adversary was `f` servers and `k - 1` trustees, with crashes and recoveries.
It found no fork, double count or leaked ballot, and no lost receipt short of a recovery.

## Findings

| | Finding | State | Test |
| --- | --- | --- | --- |
| 1 | `set_restored` is unsigned, so one server can restore a set that no trustee confirmed, at a time of its choice. Nine members' later ballots were replaced, and three other members' deposits lost their reserve: the result was 12 to 0 instead of 0 to 12. | Fixed: a restoration [never replaces a deposit](../decisions/restored-sets.md#a-restoration-obeys-the-rules-of-a-deposit), and a trustee signs it. | `tests/simulation/test_dropped_sets.py` |
| 2 | A restoration does not wait for the officer. If a second recovery drops the revocation or postal mark of a dropped set's member, the restored set keeps the officer from restoring it. The revoked code then counts, or the mark's whole batch is rejected. The officer's command reports the loss. | Fixed: it waits. | `tests/ledger/test_set_restoration.py` |
| 3 | All machines were suspended for 100 s within the last seconds of the grace. Their readings were then stale for 1 to 5 s, in which the grace ended. The certified upper bound was 95 s before the last admission. | Fixed | `tests/node/test_clock_bounds.py` |
| 4 | Since `67befe51`, the leader dropped the unattested openings that load the slow disks' tests, and seven of them failed. | The load is attested, and asserts that it is admissible. No limit changed. | `tests/node/test_ticks.py` |

Finding 4 shows that the grace pauses if the quorum needs slow disks and no entries arrive: by 5 to 17 s in a minute. Without their load, eight of those tests also fail at `a3841be3`.

### Options for finding 1

The review's own choices for findings 1 and 2 follow. Both were [replaced](../decisions/restored-sets.md#a-restoration-obeys-the-rules-of-a-deposit) afterwards.

| Option | Result |
| --- | --- |
| **A later deposit with `t` exclusive checks is an obstacle** | An honest trustee that confirmed the set gives no such check. At least `s - t + 1` honest ones confirmed any released set, so it still returns. The cost: a set that only `s - t` trustees remember may not. |
| The same for a deposit that the recovery kept | It would also protect the reserve. But whenever one trustee alone remembers the set, its restoration would race with the others' checks. |
| A trustee signs the entry | One malicious trustee could still do it. It would close the open case against servers alone. Not built. |

### Options for finding 2

Rejecting a restoration until the officer resumes would close it. Members who wait for the resumption could then be seated before a trustee's entry commits, and one such seat loses
the whole set after a single recovery. That is likelier than two recoveries, so nothing changed.

### Options for finding 3

A server cannot tell a suspension from a step of its wall clock. For 80 s after either, it states no upper bound below that clock. The bound stays true if the clock is fast, but not if it is slow.
Declaring the time unknown after each step would also cover that, but changes the ticks and the period. The lower bound stays true, and the certificate could still omit that outage.
Both were [fixed later](../decisions/suspended-machines.md).

## What held

| Area | Checked | Result |
| --- | --- | --- |
| Round MACs | Read: reflection, duplicate and unknown signers, the leader as an endorser, unusable keys, later uses of the signature | Nothing needs a round's signature later, and an honest signer has verified its certificate. An invalid round costs its relay only a log line. |
| Surge endorsers | 12 seeds with 25 servers: four endorsers that sign anything and may spoil their MACs, repeated inadmissible entries, and up to 30% loss | No inadmissible entry committed, and all 4,800 others did. The leader was honest; a malicious one was only read. |
| New entries | 14,350 decodable mutations of 35 entry types, without `segment_encoded` | No exception, and prevalidation changed no verdict. |
| Snapshots | The object graphs of those states and their copies | They share no mutable container. |
| Restoration | Five real servers returned to snapshots after a counted set of 12. Four members deposited anew, and one of three trustees had not seen the set. | The 12 earlier ballots counted, and the record verified. A connected device was told that an earlier ballot counts. Members who had left were last told "deposited", as documented. |
| Time bounds | 30 fresh seeds of the random clocks. On real processes, `skew_clocks` and `restart_with_two_slow_clocks`. | All passed. |
| Partial abandonment, the key part, paper totals, cancelling, the log's recovery, batches, segments | Read only | No finding. A cancellation's root covers no ciphertext, but no rule order reaches the close with it. |

## Wrong guesses

- An operator's invalid signing key would crash every endorser, which derives a MAC key for each server. `tests/election/test_identity.py` shows that such a key is refused.
- Trustees would erase their shares at a set's subtotal, so that a restored set could not be released. They keep them until the result.
