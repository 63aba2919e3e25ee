# One total, attestations that name their ledger, and the officer's confirmation

## Problem

Scripted attacks on 0.3.0 showed five faults above the ledger. Each assumed that a committed entry stays.

| Fault | Cause |
| --- | --- |
| One leader had two totals decrypted | Decryption trusted the verdict on the close, and never compared roots |
| Two of nine servers blocked the close for good | Servers locked a root under an unverified checkpoint |
| One server had two totals decrypted after a recovery | The recovery's signers set the closing quorum, and the leader chose them |
| A dropped branch's subtotal made the sum undecryptable | An attestation did not name the key |
| A replaced code was counted | Nor did it name the amendments |

The new consensus removes forks, but a recovery still drops committed entries, so these rules must hold
without it.

## One root

The [two closing phases](two-phase-close.md) were a second consensus protocol, needed because servers could
commit different roots. Now a server signs one root ever, and the close has one round instead of two.

- The price showed at once. With this rule on the old consensus, a fork across the close left two pairs of
  five servers on two roots, and no result. The rule is safe without the new consensus, but not live.
- Decryption verifies the `Q` statements again instead of comparing a stored root. Catch-up takes verdicts
  on trust, and that was the path of the first attack. It costs `Q` signature checks once.
- A server that signed root A still decrypts a root B that `Q` others signed. We considered refusing. It adds
  nothing, since A can then have no quorum, and after a recovery with `f` silent servers its share is needed.
- A version 1 file's prepared root does not bind; its lock and its decrypted root do. Starting a server
  rewrites that file byte for byte. Converting it would have made the refused upgrade irreversible, since
  0.3.0 rejects version 2.
- A limit that the design does not state: the stored checkpoint may cover entries after the total became
  final. If every disk that holds them is lost, the signers refuse a log with the same total.

## What an attestation names

Endorsers check signatures without state, so the entry must carry what it names, and each server compares
that with its own state.

| Option | Result |
| --- | --- |
| The Merkle root at the opening | The state machine has no tree, and every recovery would void valid subtotals |
| The key and the number of amendments | Two ledgers can hold different first amendments; a test has that case |
| The key and the current amendments | Any amendment would void every open cluster |
| The key and a hash chain of the amendments at the opening | Chosen: 34 bytes an entry, and one comparison |

The last option was not enough by itself. The opening freezes only reserved voters' keys, so an attester
could verify an unreserved voter under a later key, and another ledger could reserve that voter. Attesters
therefore refuse a set that its cluster does not reserve.

Version 2 payloads decode into the same class. One with a sixth field was malformed in 0.3.0, and would have
become valid, so the decoder counts the fields of older subtotals.

## The officer's confirmation

The design has the officer sign a number of amendments, but the officer had no record of them: only new codes
were saved. Each `amend` command now keeps the whole log. We considered a new kind of amendment, whose sequence
number would have been the count and which needed no new route. It had no fields for the recovery, and would
have appeared on the certificate.

- Resubmitting the stored signatures fails once one amendment has become impossible, since all later sequence
  numbers are then wrong. The command signs each change again, with the same public key.
- Every `amend` command restores first. Otherwise a dropped reissue could override a newer one.
- The command needs `f + 1` servers to name the recovery. One server could obtain a signature for a later one.
- The ledger also rejects the grace entries. Not signing them is too little, as statements survive a recovery.

### A lost officer's key

At first, a lost key made a recovery before the end of the grace useless: the stored ballots could never be counted.

| Option | Verdict |
| --- | --- |
| Operators resume voting | Unsafe: a revoked code could vote |
| Close after a timeout | A dropped extension, or an officer who is merely late, ends the vote early and irreversibly |
| `Q` statements on the grace entries override the wait | Unsafe: the dropped log's statements can be replayed |
| A separate command for a stopped server | With exactly `Q` servers left, each restart needs another recovery anyway |
| **`recover --without-officer`, and an `officer_waived` entry** | Chosen |

The entry needs `Q` statements on the current `recovery_digest`. It lets the grace pass, but opens no cluster, so no dropped
revocation matters. The officer can still resume until the grace ends. The certificate warns that the electorate and the closing
time may lack amendments. Each `recover` overwrites the stored consent, and the `n - Q` other servers and `f` malicious ones are
no quorum, so an old consent cannot waive a later recovery. This departs from rule 9, and was reasoned about and tested, not modelled.

## Vouched clusters

CPU time to append and commit one cluster of 20 on one of 200 servers, with a roll of 2,000,000. The machine
was shared, so these are the fastest of at least 6 runs of 8,000 clusters; the slowest took up to twice as long.

| Path | Microseconds |
| --- | --- |
| All checks: six signatures and two points | 402 |
| Vouched | 45 |
| Vouched, with each batch of ciphertexts summed once for both states | 41 |
| Known verdict, as in a replay | 27 |

The design expected 67. The 45 already includes a single pass over the voters and no exposure check; we did
not time those by themselves. What remains is mostly 140 dictionary and array operations on the voters.
Sharing one state between speculation and commit might save 10, or 0.1 ms a ballot over the fleet, and would
need an undo log; we did not build it. `python -m benchmarks.state_machine` measures the three paths.

An opening's signature used to be verified only if its cluster was slow, and a forgery was charged to the
leader. It is now part of the verdict, so that timer, the leader's score and its deposition are gone.

## Exposure counts

The ledger counted exposures for a voter's [second device](second-devices.md). That needed a budget against
invented clusters, and the budget needed recorded rosters. The threat model's bound never covered second devices.

Only a majority of the keys can compare sums, and only if a coordinator or gateways kept an aborted cluster's
partial sums, which honest servers do not. A coordinator that does so can also ignore the counts. Keeping the
counts and budgets without the rosters would still have let one server mark voters as exposed, for no claim. We
deleted all three, and kept the budgets of absence and report counts, which bound delay.

The loss is real but narrow: a second device now counts as unexposed under honest servers too, and the
simulation's privacy monitor no longer counts another device's sums. Devices and attesters check the balance
as before.
