# Where the cluster protocol departs from the starting design

These were decided by reasoning before the first run, unless a number is given.

**The gateway, not the coordinator, ends a cast.** The ledger entry carries each member's commitment
digest (32 bytes a ballot), so any server builds any receipt from its own log. The alternative, a
Merkle root of the members, makes entries about half the size but ties receipt look-up to the five
evidence holders. "Any server hands it over" mattered more.

**Evidence is sent in two parts, not streamed from the roster on.** The draft goes out with the
proposal. Its verification and fsync overlap the confirm round trip, so earlier streaming would gain
nothing, and the draft is also what a successor needs.

**A successor rebuilds the certificate from confirmations.** The design asks whether a member holds a
certificate. That is not enough: sending a certificate that fewer than t can release, or a dissolve
that fewer than n-t+4 can sign, splits the members so that neither succeeds. The successor counts
first and only takes a step that those who answered can complete.

**A cluster can be unknown to the ledger.** `ClusterOpened` runs in parallel with the deal, so a
coordinator can die after devices have dealt and before the entry commits. The design has no successor
for that. A member's gateway now adopts the cluster with `ClusterReassigned` and dissolves it. Waiting
for the commit before the roster would be simpler, and would add a ledger round (about 150 ms) to
every ballot.

**No attempt numbers in the ledger.** Superseding old joins protects against replay, but a device
that lost its state does not know its number, and two devices of one voter fight over it. Instead a
join cannot be replayed by outsiders: clustermates and the public evidence see only the header of an
uncounted join, and a gateway demands the whole ballot. The first version forgot that check on a
resumed connection, so a clustermate could have redirected a member's frames; a review found it.

**The dissolve proof is in `ClusterAborted`.** A device that returns later gets it from any server,
and the ledger can check it for its own exposure marks.

**Only one lobby seals a remainder.** With "seal all after a short linger" in each region, 20 voters
in one region and 1 in another strand the one. Regional lobbies therefore keep 12 behind (the design
says 20; 12 is the minimum with spare, and each reserved voter adds latency) and hand over to a root
lobby. Wrong guesses on the way:

- 1 s without arrivals was taken to mean that a burst had ended. A 500 ms device needs 2.7 s to reach
  the root lobby, and 4 of 84 simulated bursts stranded one or two voters.
- After a killed coordinator, tickets return over several seconds: 27 of 30 were sealed, 3 stranded.
- Reported dealers back off and then pile up in the last lobby (5 of 26 in one run), which dissolved
  and left 20 honest voters without time to retry. A roster now seats one reported voter at most.

**Points are uncompressed.** Parsing costs 0.25 us against 4.35 us, and a coordinator parses 17
commitments for each ballot. Frames stay far below the byte target.
