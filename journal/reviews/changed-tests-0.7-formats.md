# Tests changed with manifest version 5 and K723

| Test | Change | Reason |
| --- | --- | --- |
| `tests/compatibility/test_served_releases.py`: the four cases that start servers on a fixture | They run on fixtures of 0.7.0 and later, so none runs until those exist. | Servers refuse manifest version 4. |
| The same file | The open meetings of 0.6.0 must export every receipted ballot instead. | They can no longer be continued. |
| `tests/compatibility/test_releases.py::test_commands_that_need_servers_refuse_and_change_nothing` | 0.6.0 is a further case. | |
| `tests/election/test_manifest.py` | The unknown version is 6. | |
| `tests/end_to_end/test_trustees.py` | The key directory also keeps an empty marker file. | `trustee run` records its election. |
