# K169: a damaged commit proof gave no remedy

A model tester damaged the key directory's record. The server stopped, and named neither the file nor a remedy.

**Cause.** `commit_proof` is decoded after the file. **Fix.** Its error now has both. The proof is also verified, since a server [may adopt it](k144-commit-above-every-lock.md).

**Test.** `test_damaged_commit_proof_names_its_file_and_the_remedy`. **Cost.** A few more certificate checks at the start.
