# K17: elections with a manifest of version 1 or 2

- **Found by** a model review of 0.4.0. One operator's certificate or signing key disconnected or crashed the honest servers.
- **Cause.** The check at start skipped old manifests, because a manifest cannot change, and a refusal would end a running election.
- **Fix.** Every manifest gets the same checks when the peers' TLS contexts are built. Only the first PEM block is trusted. A server that still fails is logged, is
  not trusted, and so counts as down. A MAC for an invalid signing key verifies nowhere instead of raising, and the Python client skips a certificate that it cannot load.
- **Tests.** `test_one_servers_keys_in_an_old_manifest_disconnect_no_other` in `tests/server/test_peers.py`, and `tests/election/test_old_manifests.py`. All seven cases failed before.
- **Cost.** A server with unusable keys no longer counts toward a quorum.
- **Open: the fork.** The receipts that such an election has issued carry only a majority's signatures, and must stay valid. Nothing in a proof shows that it was signed before the upgrade:
  the signers choose its term and size. A cut-off in the ledger would not reach a verifier that has only the manifest, and a fork could have its own cut-off. Refusing those
  proofs would void receipts. `test_two_groups_that_share_one_server_cannot_prove_conflicting_commits` is expected to fail.
