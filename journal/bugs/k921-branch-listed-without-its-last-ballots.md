# K921: status listed a branch without its last receipted ballots

Found in the simulation, while trying the lead that a newer data directory may be overwritten without a choice. The servers crashed just after 20 receipts, and one's directory was put back after a rollback.
The recovery asked for a choice, but listed that branch with 0 ballots, so operators who follow the guide had no reason to keep it.

**Cause.** The count was that of the stored commits. The last round's entries are durable before their certificate is.

**Fix.** A copy's count includes all entries of its log. Keeping that branch restores them.

**Test.** `test_branch_is_listed_with_the_ballots_after_its_stored_certificate`.

**The lead.** A server stores its lock's certificate with each round, so only one round follows its last stored commit, not 4 s. If a whole branch is that one round, the directory holds no certified commit of it,
and equals one whose last round a new leader replaced. That round is then overwritten without a choice. This is by reading; every tried case had an earlier round, and asked.

**Cost.** The count, which is a claim, may include ballots that never had a receipt.
