# K79: an ID selected the wrong row

- **Found by** a model tester of 0.4.0. `a7` removed the member `A7`, and `M1` selected a dead row after `m1` was added.
- **Cause.** The import did not store `--case-sensitive-ids`, so the commands guessed, and keyed amended rows by the exact ID.
- **Fix.** `codes-import.json` stores the option. It is beside the codes, because `roll lookup` has no election directory. Without it, an ID needs its exact case. A returning member keeps the earlier spelling, and the refusal for a removed member names a similar current one.
- **Test.** `test_case_sensitive_id_selects_no_other_member` and the next two in `tests/admin/test_amending.py`.
- **Cost.** One more file. Older codes files need the exact case.
