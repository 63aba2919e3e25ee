# Fresh seeds and planted bugs for the standing cluster

The old lobby had been deleted, and rounds, the log, evidence, the ledger's state and the gateway rebuilt. A model that wrote none of that code ran these checks, which are no expert audit.

## The release's seeds

**Of 3,000 fresh seeds on b90216fc, 2,999 passed.** The other failed by an error of a monitor (K438), and passes since its correction, which changed no product code. An earlier run found a bug that stays open (K436).

`tests.simulation.campaign` chooses each seed's options. The 3,000 had 932 `attacks`, 827 `standing`, 722 `trustees`, 311 `honest` and 208 `sparse`. Among them, 312 had the bounded ballot, 208 the reference ballot and 312 a mirror.
They took 27,882 s of CPU time. Of 187,524 timely voters, 184,721 were counted. A recovery had dropped 2,728 who had left. The others were excused as `too_few_voters` (53, in seven seeds), `reserve_in_dropped_set` (13, in one) and `reserve_spent` (9, in one).

| First seed | Commit | Count | Failed |
| --- | --- | --- | --- |
| 41000000 | 877e834b | 627 | 7 by K430; 41000119 |
| 41001000 | A draft of 23d2bb5e | 620 | 41001270 |
| 41002000 | 49b3dcce | 486 | 41002177 |
| 41003000 | ede8b3bb | 327 | None |
| 41004000 | fdfb6723 | 726 | 41004436 |
| 42000000 | 7ff94f75, whose time monitor could miss K434; stopped for that fix | 1,054 | 42000083, 42000156, 42000872 |
| **43000000** | **b90216fc** | **3,000** | **43002598** |

| Seed and options | Failure | Cause | Result |
| --- | --- | --- | --- |
| 41000078, `trustees`, bounded | No result | K430: the harness entered yes/no paper counts for any ballot. | Fixed |
| 41000119, `trustees` | Two uncounted depositors | K310: after a waiver, a restored set took the reserve, and nobody voted afterwards. | A [permanent limit](../decisions/restoration-and-the-reserve.md), now excused |
| 41001270, `attacks`, mirror | Shares on a disk after the result | K432, product: a restored server erased them only after it had rejoined, which malicious servers prevented. | Fixed |
| 41002177, `attacks` | An admission after the latest end | K433, monitor: three servers were live for under 0.5 s before they applied the committed end of the grace. The ledger takes no ballot after that entry. | The monitor ignores that, and now also forbids a later deposit. |
| 41004436, `attacks` | A false outage | [K434](../bugs/k434-pending-ticks.md), product | Fixed |
| 42000083, `attacks`, bounded | Two connected members uncounted | [K436](../bugs/k436-too-few-holders.md), product | **Open**; no monitor excuses it |
| 42000156, `trustees` | A server halted | K435, monitor: the server rightly halted on a dropped branch, whose entries did not decode and so reached no listener. | Fixed; no directed test |
| 42000872, `honest`, mirror | No result within the timeout | K437: monotonic clocks about 1% slow added up to a pause of 2 s near the end of the grace. The 60 s for an extension followed, as documented. The last set was being confirmed at the timeout. | **Unchanged**, so such seeds keep failing |
| 43002598, `trustees` | A receipt names another subtotal | K438, monitor: a waiver dropped a counted set, and members deposited anew before it could return. The monitor allowed for dropped receipts only of peer clusters. | Fixed |

K431 came from no seed: a server's status named all trustees as awaited while a deposit was fresh. It now waits 10 s, like a trustee's own.

### The other checks

These ran on 7ff94f75, and none failed. The only later change to the product before b90216fc is K434's, in `node/lifecycle/ticker.py`.

| Check | Extent |
| --- | --- |
| The ledger's simulations, from seed 42000000 | 300 honest, 300 malicious and 200 with recoveries; also 100 of each from 41000000 on ede8b3bb |
| `tests.standing_model.run` | 20,000 seeds; all 54 mutants fail |
| `tests.standing_mutants.run` | All 93 are caught |
| The model checker | `exhaustive`: 161,607 states. `random --seconds 20`: 18,317 schedules in 20 scenarios. `mutants`: every stored counterexample applies. |
| `tests.consensus.delegation.run`, from seed 42000000 | `scenarios`: 10 seeds. `random`: 15. `planted-bugs`: all 47, with two seeds. |

### Fuzzing

No target had deposit entries, signed mutations of a deposit or its proofs, a void proof, a set's evidence, a request with a reserve proof, or the handlers of load reports. Six new ones do.
All ran with `--seed 41` on a draft of 23366ee8, and found nothing. The fuzzer has no coverage feedback. The entries of postal votes, cancellations and the trustees' key part are in no target's corpus.

| Inputs | Targets |
| --- | --- |
| 100,000 | `deposits`, `deposit-entries`, `deposit-frames`, `fragments`, `peer-messages` |
| 50,000 to 60,000 | `ballot-proofs`, `server-reports`, `log-files`, `server-frames`, `entries` |
| 30,000 | `set-evidence`, `voter-inputs` |
| 5,000 to 10,000 | `device-frames`, `evidence`, `records` |

## After the last fixes

Two more campaigns of 3,000 fresh seeds each. **Neither passed whole.**

| Commit; first seed | Failed | Seed | Cause |
| --- | --- | --- | --- |
| b131d98f; 44,000,000 | 3 | 44000086 | K521, an error of the monitor. It required ten hidden ballots of a dropped set that had one confirmation and no sum. A second model confirmed that. |
| | | 44001823, 44001181 | [K530 and K531](../bugs/k530-last-seeds.md), open |
| 2b1cdc7a; 45,000,000 | 2 | 45001759 | K532. A recovery without the trustees dropped the last set, which had three confirmations and no release. It was not restored. Nobody had a receipt of it. |
| | | 45002426 | K533. After a recovery without the trustees, with a malicious trustee and wiped ones, no last set opened for 48 deposits, so there was no result within 930 s. |

Both of the last two use `--scenario trustees --ballot bounded`. They were [traced later](../bugs/k533-partly-fetched-deposits.md).

## The release

| Commit; first seed | Seeds | Failed |
| --- | --- | --- |
| Six campaigns from 614ceea9 to 1d96cbe4, each stopped at the next change; from 46,000,000 | 5,300 | 46041367: K536, an error of the monitor |
| a71ab7a2; 46,060,000 | 3,000 | None |
| The code of e68119df; 46,070,000, stopped at its failure | 1,793 | 46071323: [K601](../bugs/k601-snapshot-publishes-nothing.md), an error of the monitor |
| **b6a5b174, the released code;** 46,080,000 | 3,000 | **None** |

With honest servers, these seeds excuse voters only in an election of under ten, or after a recovery, [as listed](changed-tests-0.6.md#excuses-with-honest-servers).
The model checker passed on that code in its three modes, the random one for 60 s.

## Earlier seeds

**The goal was 3,000 seeds, and these runs missed it.** A seed costs 8 to 21 s of CPU time on a busy machine, and eight cores were available for 35 minutes. All commits include the gateway's state machine.

| Seeds | Scenario | Commit | Count | Failed |
| --- | --- | --- | --- | --- |
| 9100000 to 9100199 | Default: `attacks`, and every twelfth `honest` | f77d4ef8 | 200 | 0 |
| 9110000 to 9110199 | `standing` | f77d4ef8 | 200 | 0 |
| 9120000 to 9120099 | `sparse` | f77d4ef8 | 100 | 0 |
| 9130000 to 9130099 | `honest` | f77d4ef8 | 100 | 1 |
| 9141000 to 9141099 | `trustees` | c606762c with that scenario | 100 | 1 |
| 9200000 to 9200329, 9200350 to 9200359 | In blocks of ten: 110 `trustees`, 100 `standing` (30 with the bounded ballot), 100 default (30 with a mirror), 30 `sparse` | 0bb20b7e to 617a77e4 | 340 | 1 |
| 14 each from 9300000, 9300100 and 9300200 | `attacks`, `standing`, `trustees` | f7eb26d4 | 42 | 3 |

These ran later, with the stricter monitors, the recovery's wait for trustees and, except for the first row, the reserve proof:

| Seeds | Scenario | Commit | Count | Failed |
| --- | --- | --- | --- | --- |
| From 9400000 | `trustees` | A draft of bdf655e6 | 36 | 1: 9400032, an error of the ledger monitor |
| From 9410000 | `trustees`; 27 restored sets | 7ecf808e | 120 | 1: 9410002 |
| From 9420000, 9430000, 9440000 and 9450000 | 45 `attacks`, 36 `standing`, 12 `honest`, 18 `sparse` | 468fbe97 | 111 | 0 |

In seed 9410002 the operators waived the trustees, and the restored last set took the reserve. Only two of the twelve later members deposited before the grace ran out, and they stayed uncounted.
That is the limit which the waiver accepts. No monitor excused it then. `test_limit_set_that_returns_after_a_waiver_takes_the_reserve_from_later_fallbacks` has a directed case.

Interrupted blocks are not counted. One of them, from 9140000, had the failure of seed 9140009.

| Seed | Failure | Cause | Result |
| --- | --- | --- | --- |
| 9200010 | A certain tick 46 hours ahead | Product: [a correct clock was proved slow](../bugs/correct-clock-proved-slow.md) | Fixed |
| 1 of `attacks`, in the suite | An uncounted voter | Product: [a stalled cast outlasted a short grace](../bugs/stalled-cast-outlasts-a-short-grace.md) | Fixed |
| 4 of a draft of `trustees` | 12 uncounted depositors, with honest servers | Product: see below | Changed in 60b3b75d |
| 9130084 | `IndexError` | The harness resubmitted a subtotal, but every voter had deposited | Fixed |
| 9140009 | A set with nine ballots that no peer sum has | Second devices deposited after a recovery had dropped their cluster: the known limit K19. The monitor now exempts those voters here too. It still checks each device against its own sums. | Limit |
| 9141070 | No result | A recovery kept a subtotal and lost all its evidence, so the trustees' key part refused to decrypt, as documented. The scenario now requires that refusal. | Limit |
| 9300113 | No open election 30 s after the faults healed, with honest servers | A cold start of all nine servers waits for one entry that only a mirror has shown. It was traced later. | [K311](../bugs/k311-withdrawn-mirror-offer.md) |
| 9300208 | 8 connected depositors are uncounted, with honest servers | A recovery dropped their set, and a postal mark prevented its restoration | [A recovery waits for the trustees](../decisions/recovery-waits-for-trustees.md) |
| 9300211 | 2 uncounted voters, with honest servers | A recovery dropped their deposits, and they left within 0.3 s of the resumption. The stopped trustees had them. | Likewise |

The last three have no directed test yet.

Seeds with honest servers and no recovery excused nobody. With a recovery, 27 of the first 1,040 seeds excused voters as `dropped`: they had left, and every mirror was stopped or behind.
One excused four voters as `reserve_spent`, the design's open risk 2.

### A recovery that drops the reserve

A device repeats its deposit unchanged. If a recovery drops the reserve, whose members have left, the connected members send their fallback deposits again, although they never dealt and could deposit as exclusive.
Unless ten other members then deposit, none of them is counted. The design's open risks do not name this. The harness calls it `reserve_dropped`, and it excused 13 voters in the last 14 seeds of `trustees`.
`test_connected_depositors_are_counted_after_a_recovery_dropped_the_reserve` reproduced it.

This describes the commits above. Since 60b3b75d a device [upgrades its fallback](upgrades-and-restorations.md), and none of the counted seeds ran with that.

## What the scenarios lacked

`standing` had crashed, wiped, restored and lying trustees, but only honest servers and no recovery. `attacks` had malicious servers, deposits and recoveries, but only healthy trustees, and its recoveries dropped no set.
The new scenario `trustees` combines them. Its malicious servers also forge their responses to trustees, and 30% of its seeds each have postal marks and the trustees' key part.
The first 1,040 seeds had 19 restored sets, 164 lying trustees, 64 elections with postal marks and 59 with the key part.

It does not have amendments other than postal marks, cancellations, or `k` faulty trustees across a recovery. Its lying trustees do not confirm a set that the ledger lacks; `tests/trustee/test_lying_servers.py` scripts that.

## Planted bugs

Six bugs were planted in the product for rules 2 to 28, and one more for the device's exposure. The mutants of `tests/standing_model` change a model, and so say nothing about the product's code.
`python -m tests.standing_mutants.run` now plants 82 more in the product's source, and `mutants.toml` names the test of each. All were caught at 27a9c9f5, where those tests pass without them. They cover only the Python device.

Three survived the tests that were first tried, and got new ones: `unverified_ballot`, `set_id_omits_deposits` and `outage_counts_toward_abort`.
The last one survived because a new leader also restarts the 20 s. Fourteen ledger mutants were first aimed at the random state machine, and that run was stopped without a result for them; they now have directed tests.

| Rule | Mutants | Caught by | Also caught by the simulation's monitors |
| --- | --- | --- | --- |
| 2. A deposit's cryptography | `unproven_ephemeral_key`, `unsigned_deposit`, `unsigned_exclusive_flag`, `unsigned_share` | `protocol/test_deposit.py` | `share_with_constant_polynomial` |
| 3. Holders verify, store and erase | `unverified_ballot`, `attestation_before_fsync`, `no_copy_of_old_deposits`, `server_keeps_shares` | `protocol/test_deposit.py`, `simulation/test_deposit_servers.py`, `simulation/test_standing_scenarios.py` |  |
| 4. The proof of a deposit | `old_proof_from_one_gateway`, `proof_of_skipped_deposit` | `protocol/test_depositor.py` |  |
| 5. A deposit is persisted, and repeated unchanged | `unpersisted_deposit`, `second_deposit_of_one_join` | `protocol/test_depositor.py` | `reuse_polynomial` |
| 6. Exposure on the device | `exposed_device_deals`, `exposed_device_is_exclusive`, `exclusive_deposit_of_exposed_join`, `forged_dissolve_clears_exposure`, `omission_clears_exposure` | `protocol/test_depositor.py`, `protocol/test_deposit.py`, `privacy/test_misbehaving_server.py` | `omit_freshness_rule` |
| 7. An exclusive device never deals | `exclusive_device_deals` | `protocol/test_depositor.py` |  |
| 8. A depositor's refusals | `depositor_accepts_early_close`, `depositor_accepts_any_refusal` | `protocol/test_depositor.py` |  |
| 9. What the member is told | `proof_hides_earlier_ballot` | `protocol/test_depositor.py` |  |
| 10. `deposits_recorded` | `unattested_deposits`, `deposit_after_grace`, `deposit_before_resumption`, `deposit_after_count`, `replaced_deposit`, `deposit_of_withdrawn_key` | `ledger/test_deposit_rules.py`, `ledger/test_deposit_exclusions.py` |  |
| 11. `deposits_checked` | `unsigned_trustee_entry`, `check_of_dropped_branch`, `one_trustee_deletes_deposit` | `ledger/test_deposit_rules.py` |  |
| 12. `deposit_voided` | `void_of_valid_share`, `void_with_false_secret`, `deposit_after_void` | `protocol/test_deposit.py` |  |
| 13. `set_opened` | `set_of_too_few_trustees`, `set_of_unchecked_deposits`, `set_spends_reserve`, `exposed_voter_is_exclusive` | `ledger/test_deposit_rules.py` | `open_set_of_five_exclusive_deposits`, `take_reserved_voters` |
| 14. `set_confirmed`, `set_released` | `repeated_confirmation`, `repeated_release`, `set_id_omits_deposits` | `ledger/test_deposit_rules.py`, `ledger/test_deposit_exclusions.py` |  |
| 15. Subtotals | `subtotal_of_other_voters`, `peer_subtotal_keeps_deposit` | `ledger/test_deposit_exclusions.py` |  |
| 16. `deposits_abandoned` | `abandonment_before_grace_end`, `abandonment_without_officer`, `abandonment_despite_progress`, `abandonment_without_stall` | `ledger/test_deposit_rules.py`, `simulation/test_deposit_servers.py` |  |
| 17. The close | `close_with_open_set`, `close_without_last_set` | `ledger/test_deposit_exclusions.py` |  |
| 18. No amendment of a depositor | `amended_depositor` | `ledger/test_deposit_rules.py` |  |
| 19. Any server drives a set | `only_leader_opens_sets`, `unverified_releases` | `simulation/test_deposit_servers.py`, `protocol/test_deposit.py` |  |
| 20. A trustee replays the rules | `trustee_trusts_verdicts` | `trustee/test_lying_servers.py` |  |
| 21. A trustee's check | `trustee_omits_roll_check`, `trustee_trusts_summary`, `minority_makes_deposit_unusable` | `trustee/test_lying_servers.py` |  |
| 22. A trustee's confirmation | `confirmation_of_unverified_member`, `confirmation_without_ten_exclusive`, `confirmation_of_second_set`, `confirmation_before_fsync` | `trustee/test_lying_servers.py` |  |
| 23. A trustee's release | `release_before_threshold`, `release_of_some_shares` | `trustee/test_lying_servers.py` | `release_without_confirmations` |
| 24. A trustee's lost disk | `restart_forgets_sets`, `wiped_trustee_omits_open_sets` | `trustee/test_lying_servers.py` |  |
| 25. Recoveries | `recovery_keeps_checks`, `recovery_exposes_nobody`, `second_set_without_officer`, `dropped_voter_is_exclusive`, `no_restoration`, `unproven_restoration`, `restoration_of_counted_voter` | `ledger/test_deposit_exclusions.py`, `ledger/test_exposure.py`, `trustee/test_lying_servers.py`, `ledger/test_set_restoration.py` |  |
| 26. Attested openings | `unattested_opening`, `attestation_without_join` | `ledger/test_deposit_rules.py`, `simulation/test_standing_lobby.py` |  |
| 27. Whom a cluster reserves | `reserved_exposed_voter`, `reserved_exclusive_depositor`, `reserved_fallback_of_set`, `fourth_reservation` | `ledger/test_exposure.py`, `ledger/test_deposit_exclusions.py` | `reserve_members_of_sets` |
| 28. Dissolves, aborts and permits | `abort_exposes_nobody`, `early_abort`, `outage_counts_toward_abort`, `release_without_permits`, `permit_for_unreserved_set`, `release_after_dissolve` | `ledger/test_exposure.py`, `simulation/test_standing_lobby.py`, `protocol/test_permits.py`, `simulation/test_unreserved_sums.py`, `privacy/test_misbehaving_server.py` |  |
