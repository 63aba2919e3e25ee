# K16: more than `f` servers forge a subtotal

- **Found by** a model review of the design. We reproduced it on the ledger's rules: three of nine servers attest the negation of a counted subtotal, and
  the result becomes another cluster's sum.
- **Cause.** Only `max(3, f + 1)` attesters verify a subtotal's evidence, or two with three servers. No single server can forge one, also where `f` is 0.
- **Considered, not built.** More attesters would change the verdicts of stored entries, and only move the threshold; a manifest can already state a larger `f`.
  If each server verified all evidence before its decryption share, one lost copy set, or the forgers' refusal to serve it, would cost the whole result.
  Skipping unavailable evidence lets the forgery pass again.
- **A majority of keys.** The brief makes a ballot final once a majority stores it, and its voters then leave. That majority must be able to finish the count alone, so
  it can also run the count on one subtotal. No fix exists. The brief excludes only a single server.
- **Open.** `tests/privacy/test_forged_subtotal.py` is expected to fail.
