# K20: what a device's operations and state reveal

- **Found by** a model review of 0.4.0.
- **Cause.** The Python prover skipped a multiplication by zero. A commitment to 0 took one curve multiplication less, and the proof's real branch another, at a position that showed the vote.
- **Fix.** `commit_secret` computes `(v + r)G - rG + rH`, so every scalar is random. The points and the test vectors are unchanged.
- **Tests.** `tests/privacy/test_operation_order.py` compares the libsecp256k1 calls of all choices, and failed before. In the page it did **not reproduce**: its tables have no identity, and
  `web/tests/unit/operation-order.test.ts` finds the same field operations for each choice.
- **Cost.** Three multiplications for each commitment of the ballot and its proof, instead of one or two.
- **Open.** Python's and JavaScript's integers are not constant-time, and neither language offers a type that is. State that can resume a cast yields the ballot to whoever also has
  the code and a key majority, and a browser cannot erase a record; see [stored-device-state.md](../decisions/stored-device-state.md).
  `test_state_before_the_deal_and_the_code_do_not_yield_the_ballot` is expected to fail.

## Integer sizes

The proof's product with 0 took 36 ns, and with 1 took 75 ns, since the two integers differ in size. A whole ballot showed no difference: 230.7 and 230.8 µs (Welch's t is 0.7).
Our first attempt added the group order to the vote, which made the vote an operand of that addition.

Both devices now look the vote up as `2q` or `2q + 1`, for the order `q`, and the proof selects its challenge without reducing it. Valid proofs are unchanged.
It costs one wider product for each branch. `test_every_choice_computes_with_integers_of_the_same_size` failed before.
The lookup itself, and the page's table indexes, still depend on the vote.
`test_every_choice_reads_the_same_table_addresses` is expected to fail. It shows Python's tables, which a process builds after 256 multiplications.
The timing of the languages' integers has no test, since a measurement would not be deterministic.

## A wrong "yes"

The page showed the code's last four characters beside a "Yes" button. It now hides them, and the member must type them. That costs four characters, or the
personal link, after a reload. It stops a mistake, but not someone who has seen the characters or reads the browser's storage.
`web/tests/browser/wrong-owner.test.ts` failed before.
