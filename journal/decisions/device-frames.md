# Cheaper device frames (version 2)

**Problem.** At 40,000 ballots a minute a device took about 15 ms against a target of 12, and 29% of
that was 47 Ed25519 verifications: 25 join headers, 17 confirmations and 5 in the checkpoint. With 8
options it exchanged 64 KB against a target of 60. [device-cpu.md](device-cpu.md) has the method, the
changes that leave the wire format alone, and the total.

## Confirmation MACs (a34b0e8)

A member sends each clustermate a 16-byte MAC of the set, as PBFT's authenticators do. Workers that
ignored the MACs in the same runs took **1.44, 1.46 and 1.21 ms** more for each device. The MACs add
0.7 KB to a ballot.

| Design | Judgement |
| --- | --- |
| Each member gets its own MACs beside the signatures | Chosen. A wrong or missing MAC costs one signature check. |
| MACs alone, and signatures on request | Saves 1.2 KB, but one malicious member would add a round trip for everyone. Not built. |
| One frame with all MACs, which a gateway could share | 6.8 KB for each device. Not built. |

Certificates now differ, so a coordinator sends one message for each member instead of one for each
gateway, as it already did for proposals. With the multiproof, server CPU for a ballot on 8 servers was
7.9, 7.6 and 7.5 ms, against 8.2, 7.9 and 7.7 before. We did not measure the two apart.

What a certificate with valid MACs and forged signatures can do:

- **Two sets.** Nothing. An honest member makes MACs only for the set that it signs, so two certificates
  still need `2t-n` accomplices.
- **Takeover.** Nothing. A successor polls each signer for its own signature. An accomplice who gives MACs
  and withholds its signature could equally ignore that poll before.
- **Exposure and freshness.** Nothing. A device needs to know which set was certified, and never has to
  prove it. The certificate in `Excluded` comes from the evidence, and is checked by its signatures.
- **Blame.** A MAC proves nothing to a third party, so an accomplice can confirm a second set without
  leaving a signature. Nothing collected such signatures.

A MAC covers both positions. Otherwise a server could return a member's own MACs to it, or credit one to
an accomplice who copied the sender's exchange key. `tests/privacy/test_confirmation_macs.py` tries both.

## One Merkle multiproof (5dff6e6)

| 25 random voters of 2,000,000 | 25 proofs | Multiproof |
| --- | --- | --- |
| Bytes | 16,787 | 12,364 |
| Coordinator, ms | 1.10, 0.79, 0.95 | 1.05, 0.58, 0.59 |
| Device, ms | 0.36, 0.36, 0.63 | 0.57, 0.44, 0.32 |

The runs alternated on a busy machine. With a roll of 20,000, MACs and multiproof together took a ballot
from 28.2 to 24.0 KB.

**Wrong guess.** We expected the saved hashes to save device time. The bookkeeping for each node costs
about as much, even after a tighter loop (f1fefb9, 0.64 to 0.51 ms). The gain is in bytes.

## One commitment polynomial for all slots (fe68182)

Eight options still took 61.0 KB, of which 7.7 KB were the proposal's summed commitments. The coordinator
now combines the slots by the powers of a challenge, and the member checks one opening: **54.4 KB**
(`ruvera trace --voters 600 --rate 1800 --options 8 --roll-size 20000`, one run each). The coordinator
pays 102 multiplications for each such cluster, and none for a yes/no question.

The check protects against dealers, never against the coordinator, who always supplied the sums unsigned.
The challenge hashes the encrypted shares, so a dealer cannot choose errors that cancel. For any
challenge, a member's reply follows from commitments that the coordinator already holds.

Evaluating the commitments on the coordinator would be smaller still, but repeats each device's work on
a server. Not built.

## Join headers keep their signatures

Their 24 verifications take 1.8 ms, and 24 key exchanges 1.15 ms. We built none of these:

| Idea | Objection |
| --- | --- |
| A second key exchange, with the roll keys, instead of the signature | Gains the difference, 0.65 ms. A member who never deals stays unauthenticated, so its `Dissolve` would need a second verification path. Whoever has a voter's code could also impersonate all clustermates to that voter. |
| Only the exchange with the roll keys | No forward secrecy: a code would decrypt recorded shares. |
| Implicit certificates, or batch verification | Both need a multi-scalar multiplication, which libsodium does not export. |
| Verifying a sample | Each unchecked member is a free accomplice. |
