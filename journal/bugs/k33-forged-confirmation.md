# K33: a last dealer forges a confirmation

- **Found by** a model review of 0.4.0. We reproduced it: the last dealer shifts one commitment until it knows the logarithm of a server's verification key, and confirms in its name.
- **Cause.** A confirmation is unsigned, and a server that the ledger listed as confirmed never checked its share.
- **Fix.** A server with an invalid share accuses the dealer in any case. The accusation clears all confirmations. Signing them would have changed the entry format. There is no cost.
- **Test.** `test_server_accuses_a_dealer_that_forged_its_confirmation` in `tests/node/test_key_generation.py` failed before.

## A server that was down until the opening

It could not complain, because the key was in use, and so never decrypted. Waiting for it would let one dead server stop the election.

It now sends its complaint to its peers. Each returns its share from the accused dealer, which that dealer knows anyway, and the server interpolates its own from a majority of verified values.
Two dealers can make their errors cancel for the peers. A peer then answers with its own complaint, and the request covers the sum of both dealings.
Only an accuser gets an answer, and for at most `f` dealers. The data directory keeps the repaired part, which alone is no secret. No entry changed.

`test_server_that_was_down_until_the_opening_has_a_valid_key_share` failed before. The repair needs a majority with valid shares to run at some time after the server's return.

## Open

- **Bias.** The key is a function of the committed dealings, so the last dealer can try several. It chose a bit in 16 of 16 elections. No check of one dealing can detect that, since each is valid.
  In 1,000 key generations of a prototype without servers, the dealer got its bit 1,000 times if a hash of the key was added to it, and 751 times
  if it could only withhold a committed dealing. With a threshold coin that is revealed after the dealer set is final, it got 538. Only that last design helps, and it needs a new round and
  entry before every opening, so we left it out. The dealer learns nothing of the private key, and no promise needs a uniform public one.
  `test_last_dealer_cannot_choose_a_bit_of_the_election_key` is expected to fail.
- **Delay.** A leader that ignores dealings looks like a slow one until the 15 s against censorship have passed, and each of `f` can do so. A shorter timeout only moves that bound.
  It costs no voting time if the servers start early. `test_leader_cannot_delay_the_election_key` is expected to fail.
