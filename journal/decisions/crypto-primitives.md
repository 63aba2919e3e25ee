# Commitments and proofs

**Problem.** A device makes 22 commitments for a ballot, four servers verify each join, and a browser
must produce the same proofs. Python offers libsecp256k1's single multiplication and its bulk
addition, but no multi-scalar multiplication.

Times are the best and worst of five alternating repeats of `benchmarks/crypto_primitives.py`, on an
idle machine unless stated.

## Commitments

| Option | One commitment |
| --- | --- |
| Two multiplications and an addition | 58 to 64 us |
| Tables of 32 x 255 multiples as lists of cffi objects, and one bulk addition (0742def) | 21 to 23 us |
| The same tables as contiguous C arrays (chosen) | 24 to 30 us, busy machine |

The microbenchmark overstated the gain. In a profile of simulated devices, commitments took 11% of
14 ms, about 70 us each. The likely cause is that the tables leave the cache between ballots, so we
made them contiguous. That is no faster in the microbenchmark, but in three concurrent pairs of
`ruvera simulate` runs a ballot went from 13.86, 14.34 and 14.28 ms to 13.55, 14.11 and 13.99 ms.

The cost is 512 KB for each generator, and memory accesses that depend on the scalar. Python's
integers are variable-time anyway. Long-lived server secrets use `multiply_secret`, which gets a
constant-time multiplication from ECDH with a callback that returns the point: 36 to 43 us against
28 to 34 us.

## Proofs

| One slot | Prove | Verify | Size |
| --- | --- | --- | --- |
| Ballot | 74 to 95 us | 94 to 148 us | 128 bytes |
| Sealed share | 62 to 70 us | 99 to 130 us | 96 bytes |

We compared the forms by counting operations and built only the chosen one.

- The usual OR proof has the same size and verification cost as the Groth-Kohlweiss bit proof. We
  chose the latter because its prover does not branch on the vote.
- A proof carries the challenge instead of the announcements, which saves 98 bytes. It rules out
  batch verification, which gains nothing without a multi-scalar multiplication.
- With several slots, one more bit proof covers their sum.

Verification is two variable-base multiplications (57 us) and three table sums (31 us), so it is
within about 15% of what this library allows.

## Libraries

X25519 takes 32 to 35 us in `cryptography` and 36 to 39 us in libsodium, so the channel first used
the former. In the simulator libsodium won; see [device-cpu.md](device-cpu.md).
Ed25519 uses libsodium, whose verification rejects small-order keys. PyNaCl's binding does
not check the length of a public key, so `verify_signature` does.
