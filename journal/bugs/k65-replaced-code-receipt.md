# K65: a replaced code got the new code's receipt

**Found.** Three model testers, on 0.4.0, in `ruvera receipt`, `vote --resume` and the page.

**Cause.** A receipt names the voter's index, not the key. Three paths skipped the comparison with the current key: a local `roll.bin`, a
stored receipt, and the page's HTTP look-up at its deadline.

**Fix.** The key of a counted voter is final, so the key that is read with or after the receipt cast that ballot. Devices now take every
earlier receipt from a `Welcome` with their own key, or in answer to their signed join. The command asks the servers or the record for the
key after the receipt. A server without a quorum now serves a counted voter's key.

**Test.** `test_replaced_code_gets_no_receipt`, `test_replaced_code_does_not_resume_to_the_receipt_of_the_new_code`, and "does not take the
receipt of a code that replaced its own" in `voter.test.ts`.

**Cost.** One more query for `receipt --code`. Offline, the command says that it did not check this.
