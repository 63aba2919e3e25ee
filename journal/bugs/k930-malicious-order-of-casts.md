# K930: a malicious coordinator counts an older cast

**Open.** The author of [K705](k705-older-cast-replaces-deposit.md)'s fix named it. `test_malicious_coordinator_counts_no_older_cast`, a strict expected failure, shows it in the simulation.

A member's first device deals. The member then deposits another choice on a second device, and is told that it is the only ballot. A coordinator that skips `is_cast_superseded` keeps the first device in the set, and the subtotal deletes the deposit.

**Cause.** The digests that [order two casts](../decisions/order-of-casts.md) are unsigned, and only the gateway and the coordinator check them.

**A fix, not built.** The join's key signs each digest that its cast made or follows, and a holder permits no set with a member whose earlier deposit lacks that signature.
That changes `hello` and `deposit` on both devices, and a successor needs the signatures with the draft.
