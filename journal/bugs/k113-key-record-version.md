# K113: one start prevented the return to 0.3.0

A model tester started a new release on keys that 0.3.0 had not yet run with. Although nothing committed, 0.3.0 then refused the key directory.

**Cause and fix.** A missing election record was created in the latest version. It is now created as `{"version": 1}`, which every release reads.

**Test.** `test_registration_creates_a_file_that_every_release_reads`.

**Cost.** None at run time.
