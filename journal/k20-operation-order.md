# K20: what a device's operations and state reveal

- **Found by** a model review of 0.4.0.
- **Cause.** The Python prover skipped a multiplication by zero. A commitment to 0 took one curve multiplication less, and the proof's real branch another, at a position that showed the vote.
- **Fix.** `commit_secret` computes `(v + r)G - rG + rH`, so every scalar is random. The points and the test vectors are unchanged.
- **Tests.** `tests/privacy/test_operation_order.py` compares the libsecp256k1 calls of all choices, and failed before. In the page it did **not reproduce**: its tables have no identity, and
  `web/tests/unit/operation-order.test.ts` finds the same field operations for each choice.
- **Cost.** Three multiplications for each commitment of the ballot and its proof, instead of one or two.
- **Open.** Python's and JavaScript's integers are not constant-time, and neither language offers a type that is. State that can resume a cast yields the ballot to whoever also has
  the code and a key majority, and a browser cannot erase a record; see [stored-device-state.md](stored-device-state.md).
  `test_state_before_the_deal_and_the_code_do_not_yield_the_ballot` is expected to fail. A page cannot tell who answers "Is this your voting code?"
- **Integer timing, measured.** The proof's product with 0 takes 36 ns, and with 1 takes 75 ns. Each choice has one of each: 20,000 ballots took 230.7 and 230.8 µs by choice (Welch's t is 0.7).
  Adding the group order first made that product 289 and 294 ns. We did not keep it, since the vote is then an operand of the addition, and the reduction yields 0 again.
  `test_every_choice_computes_with_integers_of_the_same_size` is expected to fail.
- **A wrong "yes".** Asking for the whole code again would stop it, but would cost every member the code after each reload; see [shared-phone.md](shared-phone.md). We did not build that.
  `web/tests/browser/wrong-owner.test.ts` is expected to fail.
