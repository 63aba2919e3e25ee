# K16: more than `f` servers forge a subtotal

- **Found by** a model review of the design. We reproduced it on the ledger's rules: three of nine servers attest the negation of a counted subtotal, and
  the result becomes another cluster's sum.
- **Cause.** Only `max(3, f + 1)` attesters verify a subtotal's evidence, or two with three servers. No single server can forge one, also where `f` is 0.
- **Considered, not built.** More attesters would change the verdicts of stored entries, and only move the threshold; a manifest can already state a larger `f`.
  If each server verified all evidence before its decryption share, one lost copy set, or the forgers' refusal to serve it, would cost the whole result.
  Skipping unavailable evidence lets the forgery pass again.
- **A majority of keys.** The brief makes a ballot final once a majority stores it, and its voters then leave. That majority must be able to finish the count alone, so
  it can also run the count on one subtotal. No fix exists. The brief excludes only a single server.
- **Tried and undone.** We required `Q` attestations. The forged subtotal was then rejected, but the same three servers still obtained a cluster's sum: they closed one ledger with each half of the six honest servers,
  and subtracted the totals.
- **No rule can stop them.** Voting and closing must work with `Q` servers, and two sets of `Q` share only `2Q - n`. If those are malicious, each honest half sees a valid election in which the other half is down, and must decrypt it.
  `2Q - n` is `f + 1` if `n - f` is odd, as with 8 or 9 servers, and otherwise `f + 2`. So more attesters gain at most one server, as a manifest with a larger `f` does: 6 instead of 5 of 200.
- **Open.** Both tests in `tests/privacy/test_forged_subtotal.py` are expected to fail.
- **Cost.** None, since the product is unchanged.
