# Fewer bytes and cheaper proofs for a ballot

## Problem

With 200 servers and a roll of 2,000,000, release 0.3.0 spent 38 ms of server CPU on a ballot at peak and 20 ms
in a surge, where it also moved 100 KB in 42 packets. A device took 32 ms. The targets are 18 and 11 ms, 60 KB,
25 packets and 22 ms. This entry covers cryptography, frames and evidence; the ledger's share is elsewhere.

`python -m benchmarks.ballot_cost` runs real clusters of 24 without a network. All figures are from it, on AMD
EPYC virtual machines, unless stated. On a shared machine its times vary by half, so they come from a dedicated one.

## Profile and roofline

`perf` on one of four servers at 9,000 a minute: the interpreter 41%, secp256k1 15%, the kernel 13%, Ed25519 12%,
OpenSSL 5%. Under `cProfile` the three largest functions were the variable-base multiplication, Ed25519
verification and the table sum, and no function of ours had over 5%.

Both profiles miss most TLS handshakes, because devices connect about 15 s before they cast. `py-spy` on a longer trace
gave the handshake 12%.

| Role | us a ballot, now | Times in a surge | Times at peak |
| --- | --- | --- | --- |
| Gateway | 330 | 1 | 1 |
| Coordinator, with the gateway's verified joins | 475 | 1 | 1, and the gateway's 330 again |
| Attester | 525 | 4 | 4 |

That is 2.9 ms in a surge and 3.2 ms at peak, or 3.7 and 4.0 with a TLS handshake. So cryptography is a third of the
surge's target, and the four attesters are over half of it.

## Changes

| Change | Device frames, bytes | Other effect |
| --- | --- | --- |
| Before | 42,400 | |
| The election key in the page (d8ddb70, e4ffdcf) | -7,470 | Device CPU 15.7 to 10.3 ms |
| 16-byte hashes in the roll (ce7814b) | -6,330 | At peak the roster is also relayed to each gateway. CPU within the noise |
| 16-byte commitment digests (718f474) | -380 | Ledger 74 to 58 bytes a ballot, on each of 200 servers |
| Short challenges (1dcc43d) | -60 | Evidence 921 to 864 bytes; an attester's instructions -17% |
| After | 28,150 | |

"Before" adds the key's measured bytes to the 34,925 of 19375c5. The two-phase certificate has since added 200.

### The election key

Six runs took 15.0 to 16.2 ms without the key and 9.6 to 11.6 ms with it, side by side.

| Option | Judgement |
| --- | --- |
| `page build --with-key` verifies the certificate once and pins the key | Chosen. Whoever can change the page can already read ballots, so it adds no trust. |
| A Schnorr multisignature of a quorum | Needs two more rounds among the servers, and a second signature scheme on both devices. Not built. |
| A BLS aggregate | Over 100 ms in a browser; see [checkpoint-signatures.md](checkpoint-signatures.md). |
| Verify a random 30 of the 103 signatures | Saves no bytes, and 90 servers would forge a key for about 1% of the devices. |
| Cache the key on the device | A member votes once. |

The key exists only once the servers run, so the officer builds the page a second time. A page without the key, and
`ruvera vote`, verify the certificate as before. Simulated devices now all know the key. The previous round refused
that as a gain of the figure alone; it is now what the published page does.

A recovery from empty logs generates another key, and servers then refuse a pinned page's ballots until it is rebuilt.
Letting a device switch to another proven key would need the key in its stored state, so we documented the step instead.

### The roll proof

A forged proof seats one false clustermate, which a guessed voting code does too. A code takes 2^96 key derivations.
A second preimage of any of the 2^21 nodes of a 16-byte tree takes 2^107 hashes, and 2^104 in the largest roll. A
collision takes 2^64, but only the registrar can use one, and the registrar holds every code.

The length of `roll_root` tells the hash size, so the manifest needs no field, and a roll whose codes are already mailed
works under a new manifest.

| Not built | Objection |
| --- | --- |
| The registrar signs each key | 1.5 KB instead of 6.1, but 23 more verifications on a device, and a signed key need not be on the public roll. |
| The top 1,024 nodes in the page | Adds 22 KB to the page to save 2 KB. |
| Gateways by voter index, so that members share paths | A third less, but a malicious server would be the fixed gateway of known voters. |

### Commitment digests

A digest only tells one voter's ballots apart, and only a holder of the code can make another ballot.

**One root for each subtotal** would save 16 more bytes, 6.4 KB in and out over 200 servers. But `/v1/subtotals`, the
receipt's fingerprint and the simulator's output name each commitment. They would then depend on evidence, which only five
servers hold and which may be lost, and each gateway would need the opening before it answers. The cluster ID is already
such a root, since it hashes every join. We kept the digests and took half of the gain.

### Short challenges

| Scalar of a multiplication, on a busy machine | us |
| --- | --- |
| 256 bits | 55 |
| 128 bits | 50 |
| `high * L + low` with 64-bit halves, where `L` is the scalar of the curve's endomorphism | 33 |

**Wrong guess.** We expected 128 bits to halve the time. libsecp256k1 already splits a scalar into two halves of 128
bits, so only a challenge that is short in that basis saves doublings.

The 2^128 scalars are distinct: `a + b*L = 0` implies `a*a - a*b + b*b = 0` modulo the order, and that integer is positive
and below 2^130. So each proof keeps its special soundness, and a forgery takes 2^128 hashes. One of the two scalars in
the Groth-Kohlweiss proof is a full response, so the ballot proof is now the OR proof, whose two scalars are both
challenges. It also needs two table sums instead of three. Its prover does the same operations for either vote, in
another order. This reverses the choice in [crypto-primitives.md](crypto-primitives.md).

| | Before | After |
| --- | --- | --- |
| Ballot proof, us, alternating in one process | 221 | 158 |
| Sealed share proof, us | 223 | 181 |
| Attester, instructions for each ballot (callgrind) | 5.04 million | 4.19 million |
| 17 real servers, ms a ballot, alternating | 12.7, 12.1, 12.6, 13.1 | 11.9, 12.3, 11.5, 12.4 |

The last row is `ruvera simulate --servers 17` on `ruvera trace --step 24000:20 --returns 0 --seed 71`, with exact counts.
Its medians differ by 0.55 ms, as the units predict, but its ranges overlap. We kept the change because it adds no message
and no state. Its price is 50 lines that verify the earlier proofs.

## Measured and dropped

### One proof for a cluster's sealed shares

Commit dfa209d has the verifier and its benchmark, without the frames. Each join carries an announcement `T = Seal(a, b)`
beside its share `S = Seal(m, k)`. The challenge `e` hashes the cluster ID, which covers all of them. A deal carries
`(a + e*m, b + e*k)`, and an attester checks `Seal(sum of responses) = sum(T) + e*sum(S)` over the set.

- **Soundness.** This is one Schnorr proof of the summed share. The statement and the announcement of every subset are fixed
  before `e`, so a coordinator who picks the set afterwards gains a factor of at most 2^50, and `e` must stay full size.
  Members' errors can cancel only if the sum is well formed, and the count needs no more: its commitment must equal the sum
  of the proven ballots.
- **Copied shares.** A member can cancel another's share in the sum. The releases must then prove an opening of it, which
  nobody has. The deal signatures stay.
- **Privacy.** One response hides `m`. **Two responses with one nonce reveal it**, and a threshold of clustermates then has the
  ballot. A restored device state and a malicious coordinator would suffice. So the nonce could never be stored, and each join
  would still need its own proof for a device that restarts.

It takes 540 to 580 us for a cluster instead of 3,870 to 4,390, on a busy machine. With the gateway's check kept, four attesters
save 0.5 to 0.6 ms a ballot. That is as much as the short challenges, and less than the range of a real run. It would add two
forms of evidence and a new way to lose a ballot's secrecy, so we dropped it. This argument had no independent review.

Releases cannot join that proof: their ciphertexts exist only after the certificate, so their challenge would need another round.

### Larger clusters in a surge

| Size | Device, ms | Device frames, KB | Ledger, bytes | Coordinator, us | Attester, us | Entries on 200 servers, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 9.4 | 25.2 | 65 | 470 | 530 | 2.6 |
| **24** | 10.1 | 28.1 | 58 | 475 | 530 | 2.2 |
| 32 | 11.4 | 34.1 | 50 | 480 | 520 | 1.6 |
| 40 | 12.7 | 39.9 | 45 | 515 | 525 | 1.3 |

Times are medians of six runs. The last column is computed: 60 us a vouched cluster in `benchmarks.state_machine`, and an
estimated 200 us for its replication. Size 32 would save the servers 0.5 ms. It costs each device 1.3 ms, and the servers 3 KB
more in all, against targets that are both still missed. The size stays 24.

### Evidence

Four holders receive 864 bytes a ballot, in four messages each for a cluster: 7 KB and 0.7 messages a ballot, counting the bytes
at both ends. Each of these is an estimate below the noise, and was not built:

| Idea | Gain | Loss |
| --- | --- | --- |
| Only two holders store and acknowledge the draft before the completion | 0.15 ms | Fewer copies for a successor |
| Attesters skip the confirmations | 0.15 ms | An excluded member's certificate could be invalid |
| Compressed points | 0.8 KB | A square root for each point |

## What remains

Computed from the measured sizes, a ballot in a surge now moves about 79 KB: 28 of device frames, 23 of ledger entries, 7 of
evidence, and an unchanged 21 of TLS, headers and consensus. The first three alone nearly reach the target of 60. Of the frames, the
receipt's 103 signatures take 6.8 KB and over half of the device's protocol time, and the roster takes 11 KB.

No frame was removed, so the count of packets falls only where the MTU splits a frame. A device's connection needs 17 packets
without any bare acknowledgement: 3 for TCP, 2 for TLS, 2 for the upgrade with `Open` and `Welcome`, 9 frames and the close. The
server must also acknowledge the deal, the confirmation and the release, whose answers take longer than the kernel's 40 ms. That
leaves 5 of the target of 25 for the device's acknowledgements and all traffic between servers, which took about 13.

## The floor of a device's frames in 0.6.0

The targets are 16 KB for yes/no and 110 KB for the reference ballot. These are the bytes of each field in one cluster of `benchmarks.ballot_cost`, with 8 servers and a roll of 2,000,000.

| Field | Yes/no, 20 | Yes/no, 24 | Reference, 20 | Reference, 24 |
| --- | --- | --- | --- | --- |
| Shares, dealt and received | 3,200 | 3,840 | 72,320 | 86,784 |
| Roster: three keys, a digest and a signature for each member | 3,840 | 4,608 | 3,840 | 4,608 |
| Roster: the roll's multiproof | 5,056 | 5,984 | 5,056 | 5,984 |
| Coefficient commitments, dealt and received | 1,560 | 1,820 | 1,560 | 1,820 |
| The join | 548 | 548 | 10,829 | 10,829 |
| Confirmations, MACs and permits | 1,476 | 1,700 | 1,476 | 1,700 |
| The release | 64 | 64 | 1,792 | 1,792 |
| The receipt | 1,486 | 1,506 | 8,117 | 8,137 |
| Welcome, nonce, reserve proof, the deal's signature, cluster IDs | 756 | 756 | 756 | 756 |
| MessagePack, integers, and Hello's own digest and signature | 920 | 1,012 | 924 | 1,016 |
| **All** | **18,906** | **21,838** | **106,670** | **123,426** |
| Removable: the device's own roster row, share and MAC | 384 | 384 | 3,840 | 3,840 |
| `C_0` of its deal, five cluster IDs, the receipt's manifest digest | 257 | 257 | 257 | 257 |
| Half of each point, by compression | 864 | 992 | 7,392 | 7,520 |
| Welcome's key and roll proof | 368 | 368 | 368 | 368 |
| The whole row of MessagePack | 920 | 1,012 | 924 | 1,016 |
| **Floor with all five removed** | **16,113** | **18,825** | **93,889** | **110,425** |

The floor is optimistic, since some framing must stay. Even so, no encoding of this protocol meets the targets that are missed now. Coming near them would change five frames, the evidence
and the ledger's subtotal, and cost the servers a square root for each point. We changed nothing. What would meet them has been rejected for other reasons: a roster without the roll's
proof ([above](#the-roll-proof)), and [shares derived from pair secrets](vector-ballots.md#options-that-lost).
