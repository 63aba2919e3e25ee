# K177: `result --all-servers` ignored an invalid result

**Found.** A model tester, by reading; the tests below reproduce it.

**Cause.** A result that contradicted its own counts was treated as no answer, so the command exited with 0.

**Fix.** The command compares first, and verifies the common result.

**Test.** `test_comparison_of_all_servers_fails_on_an_invalid_result`.

**Cost.** None.
