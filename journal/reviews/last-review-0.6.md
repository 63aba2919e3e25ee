# The last review of 0.6.0

A model that wrote none of the code looked for lost receipts, wrong counts, leaked ballots, uncounted timely members and broken promises, against `f` malicious servers and any device.
It continues [the review of the speed changes](speed-changes-0.6.md), and is no expert audit. [Another model](#the-review-of-the-last-fixes) reviewed its fixes.

It found no lost receipt, wrong count or leaked ballot.

## Findings

| ID | Finding | State | Test |
| --- | --- | --- | --- |
| [K465](../bugs/k465-false-queue-and-slow-clock.md) | A device with a slow clock waited for 200 s in a false queue, and its timely member was not counted. | Fixed in both devices, at the cost of more handshakes in a long overload. | `test_lying_gateway.py` |
| K466 | A false queue tripled its timeout by a referral to an accomplice. | Fixed in both devices, after [a second review](#the-review-of-the-last-fixes). | The same |
| [K467](../bugs/k467-flood-through-relays.md) | One follower could fill the leader's queue through relays or batchers. No honest entry committed for 25 s, and the honest leader was deposed. | Fixed for `f` up to 7, with an expected failure for a larger `f`. | `test_censorship.py` |
| K468 | Since 3891b161 the ledger can refuse a restoration, and its trustee then refuses the next set. With one other trustee lost, 0 of 15 deposits are counted, where 12 were. | A [stated limit](../decisions/restoration-and-the-reserve.md). Without that loss, 15 are counted instead of 12. | `test_dropped_sets.py` |
| [K469](../bugs/k469-held-fallbacks-and-the-reserve.md) | The reserve's size omits the fallbacks that congested gateways hold. Of 600 members whose queue outlasted the grace, 100 had a deposit's proof and were not counted. | **Open.** | An expected failure in `test_deposit_backlog.py` |

## Read without a finding

Up to 99b79f23:

| Change | Why it holds |
| --- | --- |
| The reserve's hysteresis | It only delays a set, while clusters are open and for at most the turnover age. No ledger rule changed. |
| The postponed fallback | It ends 6 s before the closing time, and applies only after a frame of the cast's own cluster. |
| Batchers, pacing, the first leader's region | A batcher forwards only to the term's owner, so no message loops. The submitter still watches its entry. No condition of a vote changed. |
| The grace's pause | A load report is never routed, so no server can forge or replay another's. It expires, and a stopped server counts against the pause. |
| The batch application | Each entry is still judged alone. A batch ends before any other entry, and the absent voters' count excludes duplicates. |
| The page against the Python device | The device, status tracker, depositor, claims and clock have the same rules. Every hashed integer comes from a bounded schema, and no cached key's bytes are overwritten. A parse error inside the tagged schema is still a VerificationError. |
| The start-up mode | `is_member` never returns to false, and a fresh nonce is in no replayed log, so no peer can cause an invalid transition. |
| K287 to K290 | The digest covers every byte that a withdrawn key can vary. A cluster with a set's ID is aborted by its age, and each reader of its end prefers the set. Attesters and gateways test the reserve before a seat, but see K469. |
| K299, K300 | The first excuses only a commit in the 8 s before the complaint. The second only keeps a leader whose peers may be as slow. |

Later commits, up to b90216fc:

| Change | Why it holds |
| --- | --- |
| The refused restoration (3891b161) | Checks are cleared at a recovery, and an `exclusive` one is final. So `t` of them exclude a released set, and too few `unusable` ones remain to delete the deposit. |
| Storage and timers (1dbe7e4c, 4a99fe13) | Callbacks still follow the sync. Each cache's key has all its inputs, which are immutable or counted. |
| Erasure before the rejoin (49b3dcce) | No recovery reverses a result or a cancellation. |
| Closed connections (657794c8) | A server can close only its own. No read barrier depends on the lease, and a resumed surge still needs `f + 1` checks. |
| A successor's stored evidence (d6bc4492) | It verifies the completion, the reservation and the members' current keys. The speculative state only selects reassignments, which the ledger judges. |
| The shared shortfall (f0847923) | It does not apply under ten exclusive deposits, or from 10 s before the closing time. |
| Window tables, huge pages (b505dc24, 37830b6d) | The digits of `s - 0x01…01`, each plus one, sum to `s`. Every pointer's owner lives until the call ends, and the addresses are published last. |
| The header cache (c08225b6) | Its key is the whole header and the voter's key, which each caller still looks up. |
| Staggered checkpoints (42e43c73) | They are no further apart than before. |
| The page's schemas and scalars (beef30c9) | They accept and produce the same values. The warm-up signs only with a public constant. |
| A late tab's takeover (12602a54) | The claim of the store still ends the other tab's writes, and a step with a state still needs a store. |
| The mail's delivery log (d3cd9c4f) | A sender still waits for the commit of its own row. |
| Old ticks under a new leader (b90216fc) | More servers collect statements, but each still signs only its own intervals, and a tick needs as many. |
| Slow devices' rosters, fetch sources, overdue trustees | They change only an order or a status. |

## Remarks without a test

- Openings count toward 80,000 casts a minute even if they reserve nobody. At the planned peak, two malicious coordinators can thus postpone fallbacks to 6 s for a few seconds.
- A follower without a relay retries a batcher's dropped entry only after 5 s, and does not avoid that batcher. That needs a region of under four followers in a surge.

## Not read

The page's views, the rest of the mail, the simulator, the benchmarks, the fixtures' generator, the fuzz targets, and most of the manual. Of the start-up package, only the mode's uses were read.
The review ran no browser, no real server process, no model checker and no random seeds.

## The review of the last fixes

Another model, which wrote none of the code, read the fixes above and K520's. It found no lost receipt, wrong count or leaked ballot.

| Fix | Verdict |
| --- | --- |
| K465 (93b37e6a) | It holds in both devices. No clock and no stated closing time can raise the remaining time above the grace. |
| K466 (93b37e6a) | **Incomplete, and since fixed.** At that commit, a device forgets the referral when it starts another connection, even one that it then cancels. An accomplice that sends one heartbeat 0.2 s late thus triples the timeout. Both cases of the fix's test then end without a deposit. The page has the same lines, but was not run. |
| K467 (5d75a951) | It holds for `f` up to 7, and the default is at most 4. Each share can be exceeded by one payload of 272 KB, so `f` of 8 or more can still fill the queue's 32 MiB. That was shown on the queue alone. |
| K520 (10c50f9b) | It holds. The limit only rises, and a recorded fallback passes the same checks. Each gateway has an equal share of the 35 a second, so one with more than its share of the stalled casts still holds some in memory. |

For K466, both devices now keep the flag with the connection attempt, and adopt it when the gateway changes, as this review proposed. Its reproduction passes in `test_lying_gateway.py`. The page has the same change, and a test in `client.test.ts`.

The review ran six test files of these changes: 144 tests passed, with 2 expected failures. It ran no browser, no real server process and no random seeds.
It also compared the figures for 200 machines and for members who leave with the runs' outputs. The waits and causes of [run L](../measurements/where-the-time-goes.md#the-release) omitted a second device host without saying so, and are corrected.
