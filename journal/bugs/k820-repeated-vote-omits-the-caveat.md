# K820: the proof of a repeated vote omitted the caveat

A model tester of [K705](k705-older-cast-replaces-deposit.md) found it on real processes, without a fault. A member deposited No with `ruvera vote`, cast Yes on a second device, and repeated No on the first.
That said "Your ballot is deposited, and you may leave", but a peer cluster counted the Yes.

**Cause.** For an equal choice, `Device.cast` keeps the stored deposit as the new cast's own. The second device's cast is newer than that deposit, and so may replace it.

**Fix.** The state records that a later confirmation has reused the deposit. Its proof then says that an earlier ballot may count instead, unless nothing can replace the deposit.
The page erases the cast at each confirmation, so it already said that.

**Test.** `tests/simulation/test_order_of_casts.py::test_proof_of_a_repeated_choice_has_the_caveat`.

**Cost.** A member who repeats a vote after a fallback reads the caveat even without a second device. The stored state has one more optional field.

**What remains.** The Yes can still count, as the caveat says. The ledger never replaces a deposit, so nothing orders the two later casts.
