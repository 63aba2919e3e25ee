# K719: a recovery without a waiver dropped what all trustees held

A model tester ran plain `ruvera recover` after the trustees had reported a rollback. Their 40 ballots became 0.

**Cause.** A trustee's copy counted as fetched unless it could still extend the log, so a contradicting one ended the wait.

**Fix.** The separate count is deleted. Under [the one rule](../decisions/one-rule-for-choosing-a-ledger.md), any trustee's copy that the log lacks needs both a named root and `--without-trustees`. Trustees sign their offers in every recovery, so that status can name them.

**Test.** `test_copies_of_trustees_are_dropped_only_with_a_root_and_the_waiver`.

**Cost.** One trustee who shows a lost commit and stops makes the operators wait or waive; before, `t` fetched copies sufficed.
