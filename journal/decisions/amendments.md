# Amendments

## Problem

In 0.2.0 the manifest fixed the roll and the closing time. One missing member meant a new election with new
codes for everyone, a stolen code stayed valid, and an outage could not be made up.

## A member is a voter index

| Option | Assessment (only the chosen one was built) |
| --- | --- |
| Revoke the old index, and add a new one | The ledger would need a link between the two to count the member once. |
| A new Merkle root for each amendment | Every device needs the latest root, and each roster's proof races with it. |
| **A new key for the same index, proved by the officer's signature** | "One ballot for each index" already holds. Unamended voters pay one dictionary look-up. |

The cost is that a device cannot know that a key was superseded, because that is a statement about all later
entries. Attesters and the verifier enforce it. The holder of a superseded code can therefore act as one
accomplice in a malicious server's roster, but cannot be counted.

## Races

- **A join waits while its code is replaced.** The ledger rejects an amendment of a reserved or counted voter,
  so a key is fixed from the reservation on. The coordinator selects the set after the reservation, and
  attesters sign only after they have seen it. Our first idea, an amendment count in `ClusterOpened`, trusted
  the coordinator's word. Building the roster with current keys would also have been wrong: the cluster ID
  covers the old join, so every clustermate would have refused the roster. The old join keeps its position
  under its old key, outside the set.
- **The device has already dealt.** A simulation that sweeps the amendment's time across a cluster's round found
  a case that we had missed. A device ignored every unproven refusal after its deal, so it waited 5 minutes and
  then said "vote again". It now accepts "wrong code" from `f + 1` servers at that stage too. The sweep at first
  passed without the coordinator's check, because the gateway had disconnected the device; it now also runs with
  gateways that keep the cast.
- **Replay.** Only the next sequence number is accepted. A server judges a posted amendment before it submits
  it, so replays add no ledger entries.
- **An unconfirmed amendment** stays valid until another takes its number. All rejections are permanent except
  "reserved", so the command retries that one, and after a timeout says that it may still take effect.
- **A lying server.** Success needs a majority-signed proof of the commit, and a rejection needs `f + 1`
  servers. The list of voters for a reminder is one server's word.
- **A crash between the commit and the codes file.** We planned a file of pending codes. Deriving the code from
  the officer's key, the member ID and the sequence number needs no such state, and lets a repeated `add` find
  its earlier amendment. It gives the key no new power, because the key can reissue any code anyway.

The quorum is stored as a fraction, and applied to the final electorate. A revoked member stays in it.

## The result without servers

One file for each receipt would be 2,000,000 files, each repeating a checkpoint of 6.7 KB (101 signatures).
Files of 256 voters and of 64 ledger entries, with one checkpoint, are about 11,000 (both calculated). The page
assembles an ordinary receipt from them, and verifies it as usual.
