# Tests changed for the paged last set

The last set now [takes every deposit](../decisions/paged-last-set.md). No fault test lost a fault or an assertion.

| Tests | Change |
| --- | --- |
| `ledger/test_deposit_rules.py` | The two tests of several last sets keep their cases under manifest version 4, and have new ones for version 5. One test counts a set's exclusive members, since `OpenSet.exclusive_count` is deleted. |
| `ledger/test_deposit_state_machine.py`, `deposit_model.py` | The model has pages, and a new rule submits them in any order. The limit of 20 is patched in `limits`. The excuse for a locked reserve now applies only to version 4. |
| `audit/test_sets.py` | The export's test opens its first set before the end of the grace, so that it still has two. |
| `simulation/test_deposit_backlog.py` | Three expected failures of K703 are deleted, since the tests pass. |
| `simulation/test_standing_malicious_server.py` | A message's `set_id` is now its `cluster_id`. |
| `trustee/test_lying_servers.py` | Its fixtures and three helpers moved unchanged to `conftest.py` and `scripted_servers.py`. |
| `simulation/harness` | The monitors learn of a paged set at its last page, and of its restoration. The final check passes `is_set_part`. |
| `support/deposit_ledgers.py` | `open_set` prepares the pages, and `commit_set` counts all parts. |
| `standing_model` | Earlier sets have a limit, and no set takes the reserve before the grace ends, which the model used to excuse. The scenario that spent the reserve on a dropped set now drops the set with a new reserve. The final check of the gateway phase ends the grace first. |
| `standing_mutants/mutants.toml` | Six mutants quote the changed source. |
| `independent` | The selection of the last set, and its drafts. |
