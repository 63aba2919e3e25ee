# Review of the standing cluster's secrecy and count

A model that wrote none of this code reviewed it at 6b8db25, and the new lobby as it landed. This is no expert audit. It compared both devices, the ledger's rules,
the trustee, the servers and the verifier with the design, rule by rule. Rules 35 and 36, of the mirror, were only skimmed.

We found no way to count a voter twice, to invent one, to store a small or overlapping subtotal, or to read a ballot within the stated thresholds.
We found four ways in which one malicious server loses honest ballots or evidence. All four are fixed. Nobody else has reviewed the fixes.

## Found and fixed

The first two tests are in tests/simulation/test_standing_malicious_server.py, and the third in tests/ledger/test_deposit_rules.py. Each failed before its fix.

| Bug | Cause and fix | Test |
| --- | --- | --- |
| K287: one server, and one member whose code was reissued, blocked a set forever. None of its 12 ballots was counted, and the election could not close. | The deposit digest omitted the join's signature. The withdrawn code signed the same join, holders accept such a key, and that copy replaced theirs. No draft verified. The digest now covers the signature. | `test_join_that_a_withdrawn_code_signs_again_does_not_block_its_set` |
| K288: a set's subtotal committed with no copy of its evidence | A leader adopted a cluster under the predicted set ID, uploaded the set's draft as that cluster's, and ordered its abort before the subtotal. Holders deleted the shared key. The abort of a set's ID now deletes nothing. | `test_cluster_with_the_id_of_a_later_set_does_not_delete_its_evidence` |
| K289: one trustee and one server could leave the fallbacks beyond one set uncounted | The selection took a deposit's kind from the named trustees, and the design from all. False fallback checks put the whole reserve into the first of the last sets. The reserve now stays locked for such trustees while several sets are needed. | `test_false_fallback_checks_cannot_spend_the_reserve_of_a_later_set` |

For K288 we first rejected a set whose ID an open cluster has. That worked, but would let anyone who can request an adoption delay sets.

Rule 7's deposit without storage is now built in the Python client; see journal/decisions/deposits.md. `test_deposit_is_not_sent_unless_it_is_stored` asserted the
opposite, and two tests in tests/client/test_failover.py replace it. The page still stops at a storage error.

## Fixed in the design: K290, a cluster could open before a reserve existed

The root lobby requested no exclusive deposit, got honest attestations for the 20 joins of a meeting, opened their cluster, and stalled it. Reserved voters
deposit fallbacks, and the abort exposed all. None of the 20 was counted, and voting again could not help. Rule 26 does not protect a roll whose members all vote within seconds.

Now, while under ten exclusive deposits are pending, attesters and gateways wait for each free voter without a deposit. Attesters alone were our first idea, but a lobby
that sends the roster makes the devices deal, with the same result. Voters who have deposited are exempt, so a voided reserve does not keep fallbacks from a cluster.
The wait is bounded, since gateways request exclusive deposits after 2 s. `test_lobby_that_stalls_the_first_cluster_leaves_its_voters_countable` has both variants: 0 of 20 before, and 20 now.

The cost is in an election's first burst, and after the reserve was spent. These are simulated receipts of casts within 0.5 s on five servers, for three seeds.
The same number of casts had a receipt after 12 s. Sixty fresh seeds with random faults passed.

| Casts | Median before, s | After | Maximum before, s | After |
| --- | --- | --- | --- | --- |
| 32 | 1.93 | 1.93 | 2.52 | 2.52 |
| 52 | 1.74 | 1.85 | 2.54 | 2.54 |
| 200 | 1.18 | 1.78 | 2.35 | 2.37 |

Ten exclusive deposits cover one set's fallbacks. A lobby that stalls more voters than that, with no voter after them, can still leave the rest uncounted. We did not test that.

## Limits that follow from reading the code, without a test of their own

- **A set can wait for one trustee after a recovery.** Suppose that only one trustee has recorded a dropped set, and the next set names the other three and has its voters among exactly ten
  exclusive deposits. That trustee refuses it, as `test_voter_of_a_dropped_set_is_no_one_of_the_ten` shows, so all three others must confirm.
- **A dropped set's voters need the officer's resumption.** After the grace, or without an officer's key, there is none, and their deposits are unusable.
- **One trustee can postpone an abandonment** by ten minutes with each new check, of which it has two for each pending deposit. That matters only once others are lost.
- **Any open cluster locks the reserve,** also an adopted one without voters. That delays receipts at most until the grace ends.
- **A gateway can request a fallback where an exclusive deposit is due.** In an election of barely ten members, one such deposit leaves too few for a set.

Erased encrypted shares stay in a running server's write-ahead log until it is overwritten. In a probe, they were in no file once the database had closed.

## Checked without a finding

| Suspicion | Why it fails |
| --- | --- |
| An exclusive deposit of a ballot in a peer sum | A seat, a receipt, a close, a reissued code and a damaged state each raise the exposure count in both devices. The join signs that count, and every verifier refuses an exclusive deposit with one. |
| A reused pad, polynomial or ephemeral key | Prepared values are consumed once, and never stored. Another choice erases the join and the deposit. The page's replaced join keeps its pad, but also its choice. |
| Two sets of one voter | Any two quorums of `t` share an honest trustee, which has fsynced the voters. A second set needs the officer's signature, and ten other exclusive deposits. |
| Invented voters | Each trustee verifies the join against its own roll, and the ledger's summary against the deposit. |
| A void proof that opens an honest share | The ephemeral key's proof binds it to the join, and a trustee voids only a share with the signed digest. |
| Readable shares elsewhere | Drafts hold only public parts. Servers and trustees store shares encrypted, and no log message has one. |
| A set after the closing root | A set needs ten deposits that the settled state would have counted as exclusive, and checks are final once the total is. |
| A false "saved" or "not saved" | Only a receipt yields the first. After a deposit, both devices accept only `wrong_code` and the proven close, each from `f + 1` servers. |

We also changed single bytes of a void proof and of a deposit, 6,000 times each, and tried empty, zero and identity values in their fields. Each was refused with the
expected error, unless it was unchanged or differed only in the deposit's signature, which a void proof does not need. A set of ten zero polynomials verifies.
