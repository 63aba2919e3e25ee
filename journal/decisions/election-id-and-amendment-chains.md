# A code works in one election, and a person is added once

## Problem

Three bugs had no fix in manifest version 3, because the ledger held too little.

- [K76](../bugs/k76-voter-index-of-another-member.md): a second manifest could reuse a roll, which revived its revoked codes.
- [K81](../bugs/k81-replaced-code.md): a restored revocation equalled a new one byte for byte, so some reissues were listed instead of restored.
- [K209](../bugs/k209-addition-between-recoveries.md): the ledger held nothing about a member's ID, so a second computer could add the member again.

The officer's tools compensated by comparing chains of changes, searching over recovery IDs, and recording former voter indexes.

## The election ID

`roll import` draws 16 bytes. The roll's header, the manifest and the derivation of each voter's key have them.

The ID alone prevents nothing, since a second manifest can name the same roll and ID. Deriving keys from the manifest's digest is circular, because
the manifest has the roll's root. Even without that cycle, whoever has the codes could derive a second roll. So reuse can only be refused, by whoever remembers:

| Who | Remembers | Misses |
| --- | --- | --- |
| A key directory | The manifest under which the ID opened | New server keys |
| `roll-source.json`, which `manifest create` requires | The latest manifest's opening time | A copy of the directory from before `manifest create` |
| The officer's history | Amendments before the opening | Another computer |

The proposal had only the first row. Operators are told to erase their keys after an election, so new keys are the usual case, and the second row matters more.
A second election now needs all three misses together, or a false `--never-opened`. That option exists because the officer's computer cannot know whether servers ran,
and a new import would void codes that are already mailed.

**When an ID has opened.** Recording it at `init`, or when the election key exists, would forbid correcting a typing error that the officer sees on the published page.
Comparing the clock with a stored opening time would refuse a postponed election. So a running server records the ID once the key exists and the opening time has passed, or
once a member is amended. The proposal missed the second case: a revocation before the opening would be undone by a new manifest too.

Simulated elections restamp one prepared roll on purpose, so stamping deletes these records.

## Chains

Each amendment of a member signs a tag, a random nonce, and the nonce of that tag's previous amendment. A restored amendment keeps all three under a new sequence number.
Restoration is now one rule: submit each stored amendment whose nonce the ledger lacks, and list those that the ledger rejects.

| Proposal or option | Decision |
| --- | --- |
| A tag only on additions | Every amendment of a member has it. Otherwise nothing links an imported member's removal to a later addition, and a restored addition could give a second vote beside the imported code. The cost is that the ledger shows that a removed and an added index are one person. |
| A nonce on extensions | None. Extensions are ordered by their times, and each `welcome` frame has one. |
| The digest of the previous amendment | Its nonce, since the digest changes with the sequence number. |
| Dropping `sequence` | Kept. It makes the command's checks for similar members hold at the commit. |
| The case rule in `codes-import.json` | In the manifest. Two computers must fold an ID alike, or one person has two tags. |
| Deriving every granted code from the nonce | Only an addition's, which another computer needs to repeat it. A stolen key would otherwise reveal all reissued codes without a public amendment. |

**A wrong guess.** We first deleted every rule about additions. But a tag covers one ID. If computer A adds Eva as `X2` after a recovery, and B then restores `N1` and Eva as `N2`, the first is rejected for its
voter index, and the second fits. So no addition is restored after a lost one. `amend add` also still compares names and addresses.

A tag also cannot tell two persons with one ID apart, so an addition's nonce has [MACs of the name and the address](../reviews/vector-ballots-and-officer.md).

A grant is 54 bytes longer in a frame at most. `restoration.py`, the legacy credentials, the search over recovery IDs and `former_indexes` are gone: the six modules for amendments went from 970 lines to 806.

## Tests

`tests/admin/test_one_code_per_member.py` is unchanged, and passed seeds 1000 to 1399 before the rule about lost additions, and seeds 2000 to 2399 with it.

| Test | Change |
| --- | --- |
| `test_reissue_is_restored_after_another_computer_has_restored_the_revocation`, `test_copy_repeats_an_addition_from_between_two_recoveries` | Were expected failures; same faults |
| `test_reissue_in_a_history_without_recovery_ids_is_restored_after_a_second_recovery` | Was an expected failure with a history of 0.4.0, which no new election can have. The history now loses its recovery IDs instead. |
| `test_ledger_that_has_changed_since_its_recovery_gets_a_list_of_differences` | Now `test_amendment_is_restored_after_voting_resumed_unless_its_member_has_a_later_one`: another member's change no longer blocks a restoration |
| `test_changed_history_is_not_signed` | The ledger now loses the amendment too. While the ledger has its nonce, the changed copy is overwritten and never signed. |
| `test_copy_without_the_import_options_does_not_add_a_member_again` | The copy gets the same code, where it got an error |
| `test_lookup_prints_the_working_code_of_a_second_election_on_the_same_roll` | An expected failure whose second election is now refused: `tests/server/test_election_id.py` and `test_roll_gets_no_second_manifest_after_the_opening_time` |
| `test_addition_of_release_0_4_0_is_recognized`, `test_refused_repetition_after_two_recoveries_names_a_working_remedy`, `test_history_of_an_earlier_release_may_have_amended_any_roll`, `test_new_manifest_accepts_a_version_1_roll_but_no_proof_of_the_other_version`, and the case of a version 1 history | Deleted with their mechanisms |
