# Review of vector ballots and the officer's tools

A model that wrote none of this code reviewed it at 1356430, before deposits existed. This is no expert audit.

## Found and fixed

| Bug | Cause and fix | Test |
| --- | --- | --- |
| Two computers added two persons under one ID, and the second was given the first one's code. A stale row could also reissue, revoke or remove that code. | The ledger named only the ID. See below. | `test_code_is_not_given_to_a_second_person_with_the_same_id`, `test_row_of_a_lost_addition_selects_no_other_person_with_its_id` |
| "None of the above" or "Blank" could win a seat if English was not the file's first language, or the label had punctuation | Roles were inferred from the default language's exact label | Three cases of `test_decision_follows_the_stated_rule` |
| An appended list with another column order was misread, with the right count: names became IDs | Its header was dropped as an ineligible row, or skipped as a repetition. It is now an error. | `test_appended_list_with_another_column_order_is_refused` |
| The ID `="1001"`, which exports write to keep leading zeros, kept its formula | It is unwrapped | `test_id_that_an_export_wraps_in_a_text_formula_equals_the_clean_one` |

**One ID for two persons.** An addition's nonce is now 8 random bytes, and a 4-byte MAC each of the name and the address, under the officer's key. Deriving the
code from both fields was simpler, but after one forgotten typing error no other computer could reissue or remove that member. So one equal field suffices. Our first
rule also required a field to match, and refused the imported row of a member who was added again without a name. Two persons are still taken for one if they share
the ID and either field, or if no field is stated for both.

## Proofs

We found no fault in the Python prover and verifier, or the TypeScript prover.

- **Constraints.** For all 2,559 questions with 2 to 7 options (every `min_choices`, `max_choices` and set of exclusive options) and 300 random pairs, the bit vectors that satisfy
  the constraints are exactly the allowed answers. For all 8,384 ranges up to 128, the slack admits exactly the range, and both languages compute the same weights and bits.
- **Cheating provers,** written from the equations, on every question with up to 4 options. All 2,274 invalid validity proofs were refused: overvotes and values other than bits, with zero nonces,
  the excess moved into `T0` or `T1`, `T1` chosen after the challenge, or the election's secret key. So were 3,738 pad proofs with a changed `A`, `D` or `M`, also with errors that cancel. Their honest variants verified.
- **Hashes.** Each challenge covers the design's fields. The context covers the manifest, and so the constraints.
- **`C_0` in a deal.** The coordinator compares it with `P - M`. Attesters and the verifier compare the draft's sum with the sum of `P - M`, and check the opening against it. A false `C_0` can only abort a cluster.
- **Skipped checks.** An attester skips only a join that it verified as a gateway, byte for byte, and a process never changes its election key. Only `keys prove-result` and `keys erase` read a record without its ballots' proofs.
- **Prepared values.** Each is taken once, and none is stored (read in both devices). In Chromium, a reload resent the same join, and a second tab with another choice sent a new commitment, proof and pad.

## Runs on three server processes

| Run | Result |
| --- | --- |
| Seven questions with 128 slots: 14 commands and Chromium at 320 pixels. One command was killed, and resumed with another choice. | All counts equal a hand count. So do the decisions: exactly 2/3, an absolute majority, exactly half of all members, a quorum missed by one, and three ties. |
| Markup, `javascript:` and long words in its texts | Text in the ballot, status page and certificate, without horizontal scrolling |
| Overvotes, too few selections, a blank with a candidate | Refused with the cause |
| One person added from three computers, two of them at once; another across a recovery that dropped four amendments | One code each. The reissue and the revocation were restored. |
| A second manifest for a used roll | Refused by `manifest create`, or for an older copy by `init` and the server |
| Eight browser certificates by SIGHUP, a wrong key, and none | `/readyz` agreed with curl's verdict; `status` exited with 3 |
| 41 member lists, each with two eligibility rules (no servers) | Besides the two bugs: IDs with a leading apostrophe, and names that are already wrongly decoded, are kept as written |
| The 11 elections of releases 0.1.0 to 0.5.0, with each promised command that applies (no servers) | All open, and no data directory changed. `export --data` confirms no entry of 0.1.0 or 0.2.0 without a receipt, as documented. |

Not run: timings, malicious servers, other browsers, the terminal's prompts, and translations.
A link's label may be another URL, and the page then shows only the label. The officer is trusted, so this stays.

## Changed tests

We read the differences from 0.5.0 of the tests that the decisions list, except the public port's and the standby's size tests. Four had lost a case, and have it again:

- `test_copy_repeats_an_addition_from_between_two_recoveries` had gained `--allow-similar`.
- The page's test of an agreed result varied the electorate, and no longer the counts.
- Quotation marks that merge two rows into one short row were no longer tested.
- Evidence of version 2 was no longer tested.
