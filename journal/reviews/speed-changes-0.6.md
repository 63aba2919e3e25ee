# Review of the speed changes of 0.6.0

The reviewer wrote none of this code. The review read the changes from 681404f9 to 7db9545c for lost receipts, wrong counts, wrong answers and leaked ballots,
against `f` malicious servers, malicious devices and crashes. It took about half an hour, and is no expert audit.

## Findings

| ID | Finding | State | Test |
| --- | --- | --- | --- |
| K360 | The cluster ID does not cover a roster's `reserve_proof`, and `verify_roster_frame` did not check it. One server could answer a `RosterRequest` first, with an invalid proof. The successor kept that copy, which every device refuses. Without a roster no member can dissolve, which is the condition for an exposure; the test stops at the poisoned copy. | Fixed: the copy is discarded. | `test_roster_copies.py` |
| K361 | A recovery waited without a timeout for the trustees' checkpoints, but only for the mirrors' 60 s for their entries. Trustees that stopped in between let it drop a counted set, without `--without-trustees`. | Fixed: it waits for the entries of `t` checkpoints. Waiting for all would let one malicious trustee block it. | `test_recovery_with_trustees.py` |
| K362 | A backlog pauses the grace, but the threat model allowed only `grace_s` of live time, and the certificate said that outages had paused it. | Both texts are corrected, and the pause now needs a majority. | `tests/audit/test_certificate.py` |
| K363 | After 63c3c4da a prevalidated abort skipped its dissolve proof, but a mirror's workers did not check that proof. A malicious leader could commit one forged, rejected abort in a surge. Each mirror and trustee would accept it, find the certified verdict wrong, and stop following. | Fixed: servers and mirrors share one `is_admissible`. | `tests/trustee/test_verification_workers.py` |

**The rule of K362, as reviewed, was weaker than that of 0.5.0.** `f` servers cannot move the deadline, but `max(f + 1, n // 4)` can, by about 300 s. With the default `f` and up to 23 servers,
that is the malicious ones and one overloaded gateway. The pause admits new casts too, since a queued cast may move between gateways.
Only casts and deposits with a member's signature count as a backlog, so a flood of connections causes one only by delaying those. The age of a queued cast is its device's claim.
The ticks do not record the cause of a pause, and during one no server holds any pause against the leader.
The pause has since been changed to [need a majority](../decisions/backlog-pause.md).

`test_former_leader_cannot_resume_a_dropped_log` failed from 5d56a48b on, by timing. Its twentieth device arrived just after the roster of the others, deposited, and waited for a set, as designed.

## Read without a finding

| Change | Why it holds |
| --- | --- |
| Batched openings | Each challenge covers its announcement. The weights cover every opening and right side, whose lengths are fixed. No caller drops a claim. |
| Skipped signatures | The opening's `f + 1` attestations cover the cluster ID, and that covers the headers' signatures. A coordinator attests only tickets that its own server verified. The cache's key is the whole join. Every attester still verifies each ballot's proofs, or did so as its gateway. |
| Gateways attest first | It only orders the holders, and the ledger still needs `f + 1` distinct attesters. A false claim or load gains a role, but no second signature. |
| Witnesses | One of `f + 1` reports is honest, the oldest age counts, and it is measured from the request. A witness never repeats another's report. |
| Endorsers, relays, urgent messages | The required counts are unchanged. Acknowledgements still follow the sync. |
| Immediate commits | Two writes of one callback can now be in two transactions. The simulated disk already lost any suffix of the writes. |
| Messages to the own server | In part of three simulation files, each of the 29 types that were sent in this way was hashable, and equal to its validated copy. |
| The reserve's proof | It only makes a deposit exclusive or withholds a deal. A seated or exposed device never deposits exclusively. |
| TLS workers | A worker reads the TLS keys, and sees devices' frames and HTTP requests, as the gateway does. It gets no signing key or key share. It runs as the same user, so it is no security boundary. |
| Readiness cursor, replacement segments | The cursor shares its table with the evidence, and a recovery resets it. Old fragments stay under their root, and a lost subtotal keeps its old segment. |
| Shared voter array, exclusive counts | The committed table raises if its change differs from the fork's. Reads ignore the fork's numbers and frees. |
| One gateway's receipt of a recently sealed ballot | No entry can hold the commitment before the device has sealed it, so the entry is as new as a recent deal's. |
| The polynomial's packed evaluation | Each field exceeds the largest sum, and an instance still deals once. |
| Fewer repeats of a barrier's request | They change no condition for passing. |
| Snapshots' voter table, mirrors' workers, trustees' verification | The undo list covers each change. Only one task appends to a mirror's log. The progress is bound to the ledger's root. |

Two remarks have no test. A successor without its own reserve proof uses the standby message's unverified one.
A witness whose machine is suspended with a stopped monotonic clock reports a stale barrier for up to 3 s; all other witnesses must be suspended or malicious too.

## Not read

The TypeScript device, except the receipt check, the reserve's proof and the changes after a90b264b. The split of the device (bf348d36), the renames, postal names, mail, the mirror's grouped requests, fragments in bounded memory,
the WebSocket upgrade, the simulator, the benchmarks and all changes to tests. The clock-step rules and the assignment of work by load were read once, and not attacked with tests.
