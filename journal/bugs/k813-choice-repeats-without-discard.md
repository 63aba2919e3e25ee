# K813: after the loss of all disks, the instructions repeated the choice for ever

A model tester removed all data directories while the trustees lacked the last commit, and followed status and the guide. Each `recover --keep ROOT` led to the same list of branches.

**Cause.** Both said to pass `--discard-unavailable-commits` only if no server holds the branch. The servers had fetched the trustees' copy, so they were listed as its holders, but servers that began empty still need that consent.

**Fix.** In that state, status says to pass the option in any case. Its other lists, and the guide, name the complete condition.

**Rejected.** Letting the named root imply the consent. The key directories prove a later commit, whose loss the operators must accept explicitly.

**Test.** `test_status_names_each_option_that_the_loss_of_all_disks_needs`.

**Cost.** None.
