# Vector ballots

## Problem

A members' ballot has about a dozen motions and a board election. Release 0.5.0 took one question with at most eight options, and
repeated every commitment and proof for each option. The *reference ballot* (13 motions with three options, and up to 7 of 26
candidates: 52 slots) would have cost the servers about 74 ms of protocol CPU, with 220 KB of frames and 26 KB of evidence.

## Decision

One Pedersen vector commitment holds the whole ballot, with one proof for all constraints. The ballot remains a sealed pad plus
additive shares, so key generation, decryption, the subtotal and the exposure rules are unchanged. Releases lose their encryption and
their proof. docs/formats.md has the equations.

| Part | Source, from memory | Departure |
| --- | --- | --- |
| Sharing | Pedersen, CRYPTO 1991 | Vector commitments, blinded by the election key; Lagrange-weighted shares |
| Validity | Groth, ACNS 2005; Bootle et al., ESORICS 2015 | Constraints are combined into scalar commitments, as in Bulletproofs, section 4.1 |
| Slack | Lipmaa, Asokan and Niemi, FC 2002 | The bits share the ballot's commitment |
| Pad proof | Camenisch and Stadler, 1997 | A witness of one bit omits `M`, without which yes/no would cost servers 8% more |
| Weights | Bellare, Garay and Rabin, EUROCRYPT 1998 | Hashed, 128 bits, `g_1 = 1`. Weights of 64 bits would be forgeable by search |
| Fiat-Shamir | Attema, Fehr and Klooß, TCC 2022 | 128-bit challenges, short in the endomorphism's basis |

The composition has no published proof and no expert audit.

- **Count.** Binding needs only unknown logarithms of each `G_i`, so the election key does not help a forger.
- **Unsealed releases.** Without the key, each honest pad hides its ballot, even across aborted or repeated sums. A key majority
  already got `release*G` from sealed releases, and so the same sums.
- **Long-term privacy** is unchanged: discrete logarithms reveal only the sets' sums from the record.

## Options that lost

Modelled for 40 slots and 24 members, where 0.5.0 costs the servers 63 ms, with 199 KB of frames and 20 KB of evidence:

| Option | Figures | Why not |
| --- | --- | --- |
| One shared mask | 4.2 ms, 29 KB, 2.6 KB | No additive shares of the ballot; its sum-only check is unproved and unfit for deposits; weaker long-term privacy |
| Only unsealing the releases | 49 ms, 194 KB, 16 KB | Too small a gain |
| Multi-recipient ElGamal | 40 key generations | 52 MB of ledger |
| Packed counters | | 75 s to 20 minutes to decrypt |
| Bulletproofs | 688 bytes | 21 ms after the click for 64 bits (measured) |
| Shares derived from pair secrets | Saves 40 of 103 KB | Moves 320 ms of Chromium's work after the roster (measured). With rotating positions, discrete logarithms give 12 equations in the ballots |

Weighted votes and districts are not supported. A key majority guesses the vote of a weight-10 voter among 23 of weight 1 in 98% of
cases, against 58% with equal weights (simulated). Districts need clusters of one district, whose small result reveals votes.

## Changes to the prototype

- **One form of constraint.** The prototype had `c*(u - c)` for a single choice and a linear equation with slack for an upper limit.
  Questions also need a lower limit and exclusive options. `(c - low*u)*(max*u - c)` serves all, with slack for `0..low - min`.
  It needs no slack for "exactly k" or "k or k + 1", and never more than the linear form. An exclusive slot weighs `max`, so it fills
  the limit alone. Sums stay below 2^15, so none wraps around. A test enumerates every witness of every question with 2, 3, 4 and 7
  options, with up to two exclusive ones.
- **A deal sends `C_0 = P - M`** although receivers could derive it. For 65 bytes, commitments have one format in deals, proposals and
  drafts, and the dealer's signature covers all that a complaint is checked against.
- **Attesters check the draft's first commitment** against the sum of `P - M`. The completion's opening is verified against it.
- **The stored choice has one byte for each slot.** A list of indexes would reveal the number of selections by its length.
- **A gateway caches only `P - M`** of a verified join. Summing the pads from their bytes costs about 0.1 ms a reference ballot, and saves
  about 85 MB of points at 128 slots (estimated).
- **One table row for each call.** With a row for each generator, one reference verification would have added 112 rows of 1 ms.
- **Every release needs permits.** The exception for a repeated release served only an upgrade from 0.4.0 (K237).

## Limits that follow from the manifest

| Limit | Before | Now |
| --- | --- | --- |
| Ballot in a Hello or ticket | 1,024 bytes a field | The exact sizes |
| Device frame | 64 KiB | A deal among 50 members, plus 4 KiB: 10 to 315 KB |
| Draft, completion, standby roster | 256 or 512 KiB | 50 joins |
| Open evidence of one coordinator | 16 MiB | 128 of the largest drafts |
| Subtotal entry through a submitter or a relay | 8 KiB | 8 KiB plus 130 bytes a slot |
| Lobby handover | 1,500 tickets | Also 6 MiB: about 200 tickets at 128 slots. Gateways repeat the others |
| Page of subtotals | 5,000 ballots | Also 1 MiB of ciphertexts |
| Evidence that a repair fetches, or an export buffers | 64 and 2,048 clusters | Also 8 MiB, and 100 MiB |
| Deal timeout | By round trip | Plus the bytes beyond TCP's initial window at 1 Mbit/s: 0.18 s for the reference ballot. Reasoned, not measured on a slow link |

The server frame's 1 MiB and the 4 MiB of a cluster's evidence hold the largest manifest. A Hello over 4 KiB follows the WebSocket upgrade
as a message, which costs a cold connection one round trip.

## Measurements

All runs shared a 32-core host with other work, at a load average of 35 to 75. CPU times are therefore high, and latencies say little.

| Eight server processes, 3,000 voters at 5,000 a minute, alternately | 0.5.0, yes/no | Yes/no | Reference |
| --- | --- | --- | --- |
| Server CPU for a ballot, ms | 15.7, 16.6 | 15.9, 16.1 | 70.8, 82.4; 63.8 with 5,000 voters |
| Against 0.5.0's run of the same round | | 1.01, 0.97 | 4.5, 5.0 |
| Device CPU, ms | 14.6, 15.6 | 14.4, 15.4 | 75, 91 |
| Bytes for a ballot, with heartbeats and retries | 16,164, 16,208 | 16,024, 16,029 | 123,255, 135,774 |
| p99, s | 2.1, 2.7 | 2.1, 2.6 | 36; 505 voters without a receipt |

The reference ballot needs about 12 cores at this rate, half of them for the devices, and had three plus a busy pool of eight. Its runs were
overloaded, and the close cut off the last one's queue after 2,445 receipts. No run broke a promise. **The target of 3 s at p99 is unmeasured.**
An attester blocks its event loop for about 0.1 s on each reference draft, which is the first thing to check if a quiet run misses it.
Each run also includes building the tables, about 3.5 s for each process. 200 servers were not measured.

| One cluster of 20 (`benchmarks/ballot_cost.py`), for each ballot | 0.5.0, yes/no | Yes/no | Reference |
| --- | --- | --- | --- |
| Frames, bytes | 15,502 | 15,353 | 102,987 |
| Evidence, bytes | 868 | 758 | 10,999 |
| Gateway, coordinator, attester, ms (one run) | 0.38, 0.66, 0.67 | 0.56, 0.40, 0.56 | 7.7, 1.1, 8.4 |
| Device before and after the cast, ms | 6.8 in all | 1.3, 5.0 | 29, 11 |

`ruvera verify` on one core took 0.67 to 0.69 ms for each of 10,000 yes/no ballots, against 0.69 to 0.84 ms with 0.5.0. For 3,000 reference ballots it
took 7.6 and 8.5 ms each, **above the target of 7 ms**. About 1.3 ms of that is start-up and tables, which a large record amortizes (estimated).

Fresh simulation seeds all passed: 735000 to 735023 as they are, 735100 to 735117 with `--ballot bounded`, and 735200 to 735202 with `--ballot reference`.

### Where a reference verification goes

Best of 300 calls with full tables, 3.9 ms in all: the two folds of 52 ciphertext halves take 2.1 ms, and the two vector commitments
1.3 ms. Both are libsecp256k1's time: 20 µs for a 128-bit multiplication, and 0.29 µs for an addition. The binding has no multi-scalar
multiplication. Folding by bit planes would need 3,300 additions and 128 inversions, and so is no faster (estimated). Sending
announcements instead of challenges would let attesters batch the vector commitments, for at most 30% (estimated); gateways would gain nothing.

Computing the table addresses as one integer instead of 1,792 cffi pointers left the median vector commitment at 0.72 against 0.73 ms,
and huge pages gained nothing. Both were dropped.

Building a table row in place takes 0.9 ms instead of 1.8 ms. Decrypting 128 slots of up to 10,000,000 ballots takes 0.6 s of
baby-step giant-step with one table, where a table for each slot would take about 7 s (128 times the measured 53 ms).

## Changed tests

Fault tests keep their faults. These changed their assertion or their means:

| Test | Change |
| --- | --- |
| `test_certificate_without_permits_only_repeats_a_release` | Now `..._is_refused_even_after_a_release`, which is stricter |
| `test_server_that_claims_every_member_cannot_disturb_the_cluster`, `test_coordinator_discards_incorrect_releases` | The false release has no proof |
| `test_evidence_with_an_incorrect_release_is_rejected`, `test_changed_proof_in_evidence` | They alter the completion's opening |
| `test_certificate_and_completion_hold_exactly_a_threshold` | It counts confirmations, since a completion has no releases |
| `test_sender_exhausts_only_its_own_limit_and_an_abort_frees_it`, the frame and buffer tests of the public port, the standby's size test | They derive their sizes from the new limits |
| `test_handover_of_a_full_lobby_fits_into_a_peer_frame` | It uses the real sizes of yes/no and of 128 slots |
| tests/privacy/test_operation_order.py | The same three properties, for vector ballots. The expected failure of K20 is now the address of the selected point |

Deleted, as tests of internals: tests/crypto/test_proofs.py (replaced by test_ballot_proofs.py); tests/privacy/test_slot_challenge.py
(a proposal has no challenge; test_vector_sharing.py has the wrong share in any slot); and the tests of version 1 proofs, drafts and
device states, of the digests of manifest version 2, and of a state of 0.4.0 without `began_in_time`.
