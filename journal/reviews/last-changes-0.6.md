# The last changes of 0.6.0

A model that wrote none of the code reviewed `git diff 614ceea9 a71ab7a2`. This is no expert audit.

It found no way for `f` malicious servers, `k - 1` trustees or a modified client to read a ballot, obtain a small or overlapping sum, change the count, or get a ballot counted after the certificate's latest end.
**That verdict comes from reading.** The model wrote a test only for each suspicion that remained.

## Findings

| Finding | Evidence | State |
| --- | --- | --- |
| K610: a malicious leader keeps an idle follower stale, which then signs for a spent reserve | It signed at each of 30 requests over 290 s. With `f` further signatures, that is a proof. | **Open**, with a strict expected failure and a known issue. So K294 is fixed only under an honest leader. It costs deposits their count, and no secrecy. |
| K611: servers signed for a reserve whose shares a recovery had lost | All five collected a proof, while each counted no usable deposit. | Fixed in 3b5d201d |
| In heavy traffic, no gateway drew casts for such a reserve | Reading | Fixed in 2c308120, with a test |
| K612: the test of K535 got a longer timeout, while the monitor and the docs kept the old one | In eight of eight seeds, devices restored their deposits after 3.7 to 5.0 s, and the limit was 3.42 s. | The monitor now allows the backoff. The product is unchanged. |
| The threat model said that a bare quorum's malicious servers delay a cast by seconds, or cause an outage | [K550's remainder](../bugs/k550-live-without-commits.md) is neither. | The threat model states it. |

## The product

| Change | Verdict |
| --- | --- |
| Trustees keep and supply whole deposits (K533) | A trustee gains only ciphertexts that any malicious server had. Both sides verify each share against the signed digests, and a server stores only what its ledger awaits. An old row is fetched again. |
| Exclusive deposits in a long queue (K469) | Only the gateway's requests change. The device and the ledger still decide what is exclusive. A modified client can claim that kind in the unverified backlog, which only keeps others' fallbacks in memory longer. |
| A reserve proof for each join (K294) | No rule of secrecy uses it. Both devices check the same bytes, and a standby verifies the proof. See K610. |
| A Welcome without the grace's proof (K531) | It cannot refuse a voter, and needs the voter's current key. A late device asks another gateway, in both languages. A modified client could always skip the Welcome. |
| Fewer holders (K436) | The ledger still needs `f + 1` attestations. With eight servers, a deposit can have three honest copies instead of four. |
| `Replica.is_live` (K550) | It only turns live time into an outage, which the same servers could already cause. |
| Shared read barriers | Of `f + 1` reports, one is honest, and the reader must have committed its root. The oldest age counts. The request's ID prevents a replay, and a dropped branch lacks the root. |
| Deals and confirmations in jobs | No check is skipped. Each verdict stays with its own frame, a sum with a repeated deal is discarded, and no stage ends while a job is pending. Each route has one reply of a type, so no flood keeps one pending. |
| A Hello's signature in the TLS worker | The verdict is stored under the whole header and the key. After an amendment or a recovery the ledger's key differs, and the server verifies again. |
| Batches of jobs | A frame shares objects between jobs, which would hide a mutation between two submissions. The arguments that the model read are immutable, or copied for the job. |
| Deposits that cross a redirect (K571) | Only one requested deposit is taken, with the usual verification. Holders refuse it once their own grace has expired. |
| The reserve's turnover, and the connection limit (K600) | They change only when deposits are requested, sets are deferred and devices are accepted. |

## Tests and monitors

This also checks [the last section of the changed tests](changed-tests-0.6.md#the-accepted-weakenings-are-restored). Its narrowed excuses are stricter, and `test_excuses.py` reports the case next to each.

| Change | Verdict |
| --- | --- |
| `dropped` waits for a live quorum (K530), and then for the backoff (K612) | **Weaker, and accepted.** No device can repeat a deposit earlier, and the excuse now needs proof of the loss. It takes "live" from the product's `is_live`, so it would excuse a false outage. |
| A postal mark excuses an unrestored set (K532) | **Weaker, and accepted**: the restoration would count that member twice. Wider than needed, since it does not ask whether a trustee ran before the mark. A directed test has both orders. |
| `reserve_dropped` includes lost shares | **Weaker, and accepted.** The monitor reads the disks, and reports a deposit that an honest server or trustee had. |
| `reserve_in_dropped_set` lasts until the trustees' refutation | **Weaker, and the limit K310 grew with it.** Any number of members who deposit before the refutation can stay uncounted; the test has 34 in all. It needs `--without-trustees`, a confirmed set and under ten later members. |
| `stale_reserve_proof` is deleted | Stricter. A seed that meets K610 fails. |
| A snapshot of a dropped branch (K536) | As strict. It needs the very entry that a finished recovery dropped, during a replay. |
| A live server's commit shows a live period (K537) | As strict in its promise: it adds true instants, under the samples' conditions, to one check. |
| `test_open_seeds.py` is deleted | Accepted. All four seeds pass on ddfce16e, but their timing has changed. Each cause has a directed test. |
| `test_too_few_holders.py` moved | It had another workload and a timeout of 300 s instead of 200. **Both are restored**, and pass. |
| A recovery with trustees may drop a deposit | **Weaker, and accepted**, as a documented limit: only without a receipt, and with a proof from the last 0.5 s before all disks were lost. Its first version also passed with nobody counted; 8834ded4 fixed that. |
| A busy gateway's early request takes up to 0.3 s | **Weaker, and accepted**: it waits for the reserve's proof, as the design states. |
| The tests of the reserve's proof, of the leader's queue and of the workers; the mutants; the stale follower | As strict, or stricter. The deleted cases tested the proof that a server kept. |

## Promises that became weaker

P1 to P8 are unchanged.

- A deposit's proof may come with `Q - f` holders after 2 s, and with one region if at most `f` servers are live elsewhere.
- The certificate's count of late ballots omits those from before a delayed start of the grace. Honest gateways now welcome devices during that delay.
- K310 also covers a reserve that returning trustees refute, and K302 one whose shares are lost.
- A postal mark prevents a set's restoration.
- A trustee's disk has all encrypted shares until the result.
- A member must stay 5 s longer after a resumption. Only the guide to testing had stated that time.
- New known issues: K550's remainder, K573, K600 and K610, and the deposits' cost near the capacity.

One known issue became milder without a fix: 1% of the leaving members instead of 40%. [The new measurement](../decisions/starved-hosts.md#members-who-leave-during-pauses) keeps the simulated devices off the servers' core.

## What was run

| Commit | Tests | Result |
| --- | --- | --- |
| ddfce16e and a71ab7a2 | `tests/compatibility`, with the fixtures of 0.6.0 | 121 passed |
| c33c292d | Eleven files on excuses, deposits, jobs, barriers and the device, and the recovery with trustees | 190 passed, and K610 failed as expected |
| c33c292d | The page's unit tests of deposits and of the status | 14 passed |
| a71ab7a2, with the restored case | The bare quorum, the excuses and the turnover | 50 passed, and K550 failed as expected |

The model ran no fresh seed, browser test, mutant or model checker. It read few of the new tests, and of the test vectors nothing.
