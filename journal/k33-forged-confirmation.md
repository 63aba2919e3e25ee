# K33: a last dealer forges a confirmation

- **Found by** a model review of 0.4.0. We reproduced it: the last dealer shifts one commitment until it knows the logarithm of a server's verification key, and confirms in its name.
- **Cause.** A confirmation is unsigned, and a server that the ledger listed as confirmed never checked its share.
- **Fix.** A server with an invalid share accuses the dealer in any case. The accusation clears all confirmations. Signing them would have changed the entry format. There is no cost.
- **Test.** `test_server_accuses_a_dealer_that_forged_its_confirmation` in `tests/node/test_key_generation.py` failed before.
- **Open.** A server that was down until the opening cannot complain, because the key is then in use. Waiting for it lets one dead server stop the election, and publicly verifiable shares need a
  new dealing format. The opening quorum has an honest majority without it. `test_server_that_was_down_until_the_opening_has_a_valid_key_share` is expected to fail.
  A dealer can still bias the public key, and delay it until it is replaced. Preventing the bias needs a further round in that format.
