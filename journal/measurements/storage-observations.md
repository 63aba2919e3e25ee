# Smaller storage faults

Model testers noted these without scripts.

| Fault | Fix | Test |
| --- | --- | --- |
| The parent of a new directory was never synced, so a power loss could drop the whole directory | `create_directory` syncs it | `test_parent_of_each_new_directory_is_synced` |
| A full key volume was invisible until a leader election needed that server, which then crashed | Each server now records its commits there, so it exits at the next one, and names the cause | `test_full_key_volume_stops_the_server_with_its_cause` |
| A flipped bit in the database's schema gave a traceback | It is reported as corruption | `test_schema_that_is_not_text_is_reported_as_corrupt` |
| A truncated `election-*.json` had no remedy | The error names one | `test_truncated_record_names_its_remedy` |

The other observations are in [leads-ledger](../reviews/leads-ledger.md) and [leads-tools](../reviews/leads-tools.md).
