# Signatures over shares and proofs

## Problem

No signature covered a deal's encrypted shares or a ballot's two proofs. A gateway could change either, and so turn each
honest voter that it served into an invalid dealer, who dissolves a whole cluster. A model's review found this.

## Options

| Option | Judgement |
| --- | --- |
| A second signature in the deal, over the shares | One more verification for each ballot at the coordinator. Not built. |
| `coefficients_digest` also covers a hash of the shares | Chosen. Attesters treat that digest as opaque, so evidence keeps its layout and size. Only `DealerCommitments` grows, by each dealer's hash. |
| `ballot_digest` also covers the proofs, and lobbies compare it | Chosen. It costs a lobby one hash. |

An election from before manifest version 3 keeps the old digests, since its stored joins and deals are signed that way.

## Result

Five servers in virtual time, 400 casts over 400 s, and one gateway that corrupts the data of all its voters. One run each.

| Corrupted | Build | Saved after 500 s | Median wait, s | Aborts |
| --- | --- | --- | --- | --- |
| Shares | Before | 283 | 108 | 827 |
| Shares | After | 378 | 27 | 105 |
| Proofs | Before | 266 | 75 | 911 |
| Proofs | After | 369 | 30 | 4 |

The gateway's voters are now absent, as if it had dropped their frames. It can still do that, so not all were saved.
