# K751 and K753 in `ruvera vote` and `ruvera receipt`

Model testers found both on the voter page, and that `ruvera receipt` never compared a receipt with the device's own ballot.

**Cause.** The end of a cast erased the digests of its commitments. The command knew only this device's earlier ballots, and advised to "vote again" without saying that a deposit cannot be changed.

**Fix.**

- The digests last until the next choice, as in the page. `ruvera receipt` says whether the counted ballot is the one that this device cast last, and `vote --resume` calls that one "saved".
- Before a prompt, `vote` waits for the member's status, and says that a saved ballot or an exclusive deposit cannot be replaced. It says so after the proof too.
- The instruction is to vote again with the same choice, unless voting has closed.

**Tests.** `tests/protocol/test_device.py::test_receipt_after_the_end_of_its_cast_is_that_of_the_last_choice`, `tests/client/test_receipt_command.py::test_receipt_names_the_last_cast_and_erases_its_choice`, and `tests/client/test_commands.py::test_prompt_follows_the_notice_of_a_recorded_deposit`.

**Cost.** The first prompt comes after the servers' answer, or after 4 s in an outage.
