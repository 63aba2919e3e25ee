# K131: a replaced code exported the new code's stored receipt

**Found.** A model tester of the fixes of K65 and K118, with `vote --resume --output` and no server.

**Cause.** The state did not record which code had obtained its receipt.

**Fix.** It does, and another code neither exports nor mentions that receipt. Deleting it instead would let the old code destroy it.

**Test.** `test_replaced_code_does_not_resume_to_the_receipt_of_the_new_code`.

**Cost.** One more field in the state.
