# The unit tests of the deleted lobby

The standing cluster replaced the lobby's reserve, budgets, bars, reports and exposure proofs. This page lists what became of their tests in
`tests/{ledger,protocol,privacy,page,fuzz,election}` and `web/tests/unit`. It has had an [independent check](changed-tests-0.6.md).
The earlier tests are in the parent of the commit "Port the unit tests and the device vectors to the standing cluster".

Before the port, 83 tests failed and four modules did not load. One cause was a bug: translations of 0.1.0 to 0.5.0 were refused for the keys of the
deleted refusals, which are now retired keys.

## Same fault, new outcome

`count_in_last_set` commits a set on a copy of the ledger, and returns the voters who then have a receipt.

| Test, by its earlier name | Fault | It now asserts |
| --- | --- | --- |
| `ledger/test_cluster_rules`: `incident_counts_apply_only_to_reserved_voters` | An abort names unreserved voters | Only reserved voters are exposed, and all are counted. One abort instead of 299, since none can reserve them again. |
| `ledger/test_exposure_proofs` (now `test_exposure`): `abort_beyond_the_budget…`, `later_cluster_cannot_use_the_budget…` | One coordinator's clusters abort, in every order | Each abort exposes its voters, and a set counts them. |
| `early_cluster_needs_a_proof…`, `second_exposure_needs_a_proof…`, `record_with_a_proof_verifies` | An abort, a recovery, a second reservation | The voter is exposed, is not reserved again, and is counted. The record verifies. |
| `ledger/test_failed_reservations`, both | Coordinators keep reserving a voter | Three reservations in all, then a set counts the voter. |
| `ledger/test_suspension_rules`: `invented_clusters_raise_the_counts…`, `subtotals_raise_absence_counts…` | 29 invented clusters; subtotals that omit voters | A set, or the next cluster, counts every voter. |
| `ledger/test_resumption_rules`: `no_cluster_opens_until…` | A recovery with an open cluster | Its subtotal is refused, and a set counts its voters. |
| `protocol/test_device`: `exposure_outlasts…`, `cast_that_follows_an_unresolved_seat…` | An abort without a proof | The device deals no more, and deposits a fallback. |
| `dissolve_uses_up_no_sum` | A dissolve | The exposure count stays 0. It began at 2, which no roster admits now. |
| `complaint_identifies_the_dealer…` | An invalid share | A complaint, and no release. |
| `protocol/test_checks`: `device_applies_the_exposure_balance`; `test_evidence`: `unbalanced_draft…`; the vector "nine unexposed members" | Exposed members in a roster | The roster and the draft are refused. |
| `protocol/test_outcomes`: `too_few_voters_needs…`, `delays_beyond_the_deadline…` | Late refusals and delays | `wrong_code` needs `f + 1` servers at any age. Delays confirm nothing, and the deadline says to vote again. |
| `privacy/test_misbehaving_server`: `retry_with_one_member_{removed,added}…`, `forged_dissolve…`, `swapped_key_or_cleared_exposure_flag…` | A regrouping after a release | Exposed devices do not deal, and others and the attesters refuse. The key swaps follow a dissolve, so that the devices still read rosters. |
| `set_padded…`, `provoked_reports…`, `provoked_complaint…` | Corrupted shares or commitments | Only a complaint, which names nobody. |
| `privacy/test_differencing`: `each_sum_after_the_second…`, `weights_of_exposed_members…` | Repeated regrouping | No second peer sum, with any number of companions. |
| `best_attack_on_the_rules…` | The tree of sums | 67.9% for one aborted sum of ten and a set for each member. The old rules gave 70%, and 80% after six sums. One sum gives 62.3%. |
| `privacy/test_linear_algebra`: `traffic_of_a_faulty_election…` | Unchanged, with the same seeds | The election now closes, and the adversary also decrypts every subtotal. |
| `adversary_reads_a_ballot_without_the_exposure_balance` | A planted bug | The planted bug is that devices ignore their exposure. |
| `privacy/test_confirmation_macs`: `real_coordinator…` | None | One device has a round trip of 600 ms and deposits, so the test requires a receipt or a counted deposit within the same 60 s. |
| `consensus/test_false_messages`: `relay_forwards_only…[size]` | An oversized deferred entry | The same. The limit now includes a set's voters, so the entry has one byte over it instead of 9,000 bytes. |
| `election/test_trustees`: `file_has_the_trustees_only_if…` | No trustees | The manifest is refused. |
| `voter.test.ts`: "sends no deal that it could not persist" | A full disk | No deal, and a Hello that requests an exclusive deposit. |
| `voter.test.ts`, `exposure-history.test.ts`, `client/test_interrupted_casts`: damaged states | Unchanged | An exposure count of 1, which now has the effect that 2 had. |

The mock gateways of `voter.test.ts` ended casts with `too_few_voters`, and now send a receipt or `wrong_code`. The fuzzer's corpus has a deposit request
instead of the dealers' commitments, and its recorded peer messages include the trustees'.

## Deleted: only internals

| Test | Mechanism |
| --- | --- |
| `ledger/test_exposure_proofs`: `proof_needs_the_clusters_roster…`, `each_kind_of_proof…`, `proof_of_a_set_cannot_preempt…` | The entry `ExposureProved` |
| `ledger/test_cluster_rules`: `only_the_coordinator_or_the_leader_requests_an_abort` | The entry `AbortRequested` |
| `exposure_count_is_the_larger…` | The ledger's exposure counts |
| `ledger/test_deposit_rules`, `protocol/test_depositor`: `election_without_trustees…` | Elections without trustees |
| `protocol/test_checks`: `dealer_commitments_must_be…`; the vectors of dealer commitments and of reported voters | Reports |
| The vectors of the presence request and of `too_few_voters` | Those frames |
| `privacy/test_differencing`: `two_unexposed_members_for_each_second_sum…` | The exposure weights |
| `election/test_voting_rate` | The minimum voting rate |
