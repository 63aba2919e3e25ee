# K172: `vote --resume --output` saved a dropped receipt

**Found.** A model tester, by reading; the tests below reproduce it.

**Cause.** Servers that denied the receipt and servers that did not answer had one outcome.

**Fix.** A Welcome without the receipt may only lag, so the command then runs the check of `ruvera receipt`. A denial is `dropped_receipt`,
and writes no file.

**Test.** `test_resume_saves_no_receipt_that_the_ledger_lacks`.

**Cost.** A member who wants the dropped receipt as evidence must resume offline.
