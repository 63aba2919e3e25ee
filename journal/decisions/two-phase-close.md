# Two-phase close, and consent to aborts

## Problem

In 0.2.0 a leader could fork the ledger and have two totals decrypted, since two majorities share only
one or two servers. A forger evaded the [sampled audit](close-and-audit.md) by withholding evidence.
One dealer of five could leave only two honest servers with valid shares. While building the fix we
found more: aborts and reassignments were unsigned, so any follower could discard every cluster but
one, or expose the whole roll with invented clusters.

## Departures from the design

- **The closing root is a digest of the result's inputs, not the ledger's Merkle root.** A recovery can
  replace the last entries without changing the total. Locks on a Merkle root would then block the
  result for ever.
- **No server refuses a root because it attested a missing subtotal.** An honest takeover can abort an
  attested cluster. Its three attesters among five servers would then block the close, and an abort
  cannot be undone, since its voters have voted again. A leader could also abort before any
  attestation. So the omission is prevented instead: no root is prepared while a cluster is open, and
  an abort without a dissolve proof needs `f + 1` statements, given at an age of 20 s. A leader that
  ignores a submission is deposed after 15 s. The price: such a cluster cannot end sooner.
- **A recovery lowers the closing quorum**, or 5 of 8 survivors could never close. A plain majority was
  proposed, but two majorities of 8 share only 2 servers, and two of 5 only one. The lower quorum
  therefore counts only the recovery's signers, and grows with their number.
- **The ledger's exposure counts have a budget.** Verifying each join on 200 servers would cost 16 ms a
  ballot (80 µs each). A budget for each named coordinator fails, because the name is unsigned. A budget
  for each requester fails too, because honest successors request the aborts of invented clusters. So
  only a first coordinator's signed request uses its own budget, and the rest share one. Absence and
  report counts, and reservations by invented clusters, are still unbounded.

## Collecting statements

Sending each statement to all servers is 40,000 messages a step. They go to the leader, and followers
request them in turn only after 5 s. I expected that this made deposing the leader needless, which was
wrong twice. Prepares that are split within a term need a new term, as a test showed. And a leader can
list so few servers as live that the rest stay silent. Servers now also suspect the leader, at
multiples of 20 s of the majority's time: suspicion lasts 6 s, so independent timers might never add up.

## Cost

One server's CPU to judge an entry with a manifest of 200 servers, three runs on a shared 32-core host:

| Rule | CPU | How often |
| --- | --- | --- |
| Five attesters instead of three | 415 to 428 µs instead of 258 to 267 | Each subtotal: 1.3 ms a ballot over all servers, in clusters of 25 |
| Exposure balance (included above) | 4.9 to 5.3 µs | Each subtotal |
| Signed reassignment or abort request | 77 to 82 µs | Each takeover or stall |
| Consent to an abort | 400 to 404 µs | Each stall |
| Prepare certificate; the commit certificate has the same 105 signatures | 8.6 to 8.7 ms | Once each |
| Closing record, with two fsyncs (elapsed time) | 2.3 to 4.2 ms | Three times |

The deleted audit cost up to 5% of a core. Certificates are too cheap to need batch verification.

`python -m benchmarks.closing` simulates 200 servers with 160 ms between regions. From the end of the
grace to the result on every server took 1.54 to 1.56 s of simulated time in three seeds, which excludes
CPU time: 0.08 to 0.10 s on the median server and 0.19 to 0.24 s on the busiest. This is no measurement
on real machines. Signing on each commit, instead of on the next tick, gains 0.24 to 0.28 s (25 servers).

## Mutation test

cosmic-ray left 80 mutants of the rules, the state and the closing record alive. Most are equivalent, or
in code that was then deleted. The real gaps were inequalities tested from one side only: a later time, a
greater root, an index far past its limit, an older term. Each now has a case.

A last review found that a `term_started` with a longer MessagePack header would pass the replicas'
filter on submissions, and make its sender the state's leader. It is now malformed.

## Erasing keys

`keys erase --record` replays the whole record on each server. A result proof, which is the manifest and
a majority's committed decryption shares, has 1.2 MB at 200 servers and verifies in 0.63 to 0.71 s.
