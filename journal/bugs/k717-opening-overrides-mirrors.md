# K717: a rolled-back key directory's opening overrode all mirrors

A model tester rolled back to images from before the opening, and recovered on empty directories. Five running copies held 40 ballots, and the recovered ledger had 0.

**Cause.** The rolled-back servers stored the opening of their own branch. A recovery committed it after 3 s, before any mirror could upload, and every mirror then contradicted it.

**Fix.** The opening is restored only after a quorum and the mirrors were heard, and never against a [named root](../decisions/one-rule-for-choosing-a-ledger.md). The vote waits for it.

**Test.** `test_opening_of_a_rolled_back_key_directory_does_not_override_a_mirror`.

**Cost.** The opening comes up to 8 s after a quorum is heard, mostly within the 10 s of any recovery.
