# K709: a new cast erased the last copy of a deposit

A model tester found it on real processes. The servers had lost the shares of twelve proven deposits. Their members returned with `vote --resume --choice` and the same choice, and none was counted.

**Cause.** A proof erases the stored choice, so the device took any choice for a new one, and erased the cast with its deposit. The end of a cast after 285 s did the same. The ledger never replaces a deposit, so it skipped the new one.

**Fix.** Ending a cast moves its deposit to `earlier_deposit`. A gateway that lacks the shares names the ledger's digest in its request, and the device sends the deposit with that digest. Without one, it deposits the new choice.
A receipt, the close, a cancellation and "Finish and clear" erase both. So does the proof of a later deposit for the earlier one.

**Tests.** `test_proven_deposit_is_sent_again_only_while_the_ledger_lists_it` and the two after it in `tests/protocol/test_depositor.py`, and the shared vectors.

**Cost.** The state has up to two deposits. They are ciphertexts that servers store too.
