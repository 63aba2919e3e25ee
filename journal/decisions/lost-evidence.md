# Only an operator declares evidence lost

**Problem.** An export marked evidence as lost by itself, and an operator might then erase the keys. Timeouts caused false losses
([K270](../bugs/k270-timeout-as-lost-evidence.md): 15 to 39 marked, of 14 lost). Requiring a denial from every running server let one silent server block the export,
and remembering denials for 30 s caused false losses again ([K279](../bugs/k279-stale-denial.md)). The cause is the same each time: no timeout tells a silent server from a slow holder.

| Option | Result |
| --- | --- |
| Clear a server's denials when it reconnects | Fixes K279 alone. A silent server still blocks the export. |
| Count `n - f` denials as a loss | The only holder may be among the other `f`. |
| A flag that allows any loss | A second export on a congested link would mark more than the operator had seen. |
| **`--declare-lost COUNT`** | Chosen. Without it, the export names the subtotals and the silent servers, and writes nothing. |

The fetcher's denial and contact records are deleted. `/v1/evidence` has one error, with `silent_servers`. `/v1/record` has no operator, so it aborts.
`evidence_missing` now means that the last search failed, and a mirror answers it. Readiness still waits for a silent server that is live or answers pings.
A timeout of `ApiClient` quotes the failures so far (K281).

**Cost.** An export with lost evidence runs twice. The warning can appear briefly on a congested link.

## Changed tests

These keep their faults. They no longer assert that `missing_clusters` is empty after a timeout, but that the server is not ready, or that no record is written:

- `test_server_is_ready_without_a_copy_only_once_its_silent_source_is_down`. After the crash it waits up to 90 s for readiness, instead of for the warning, which now precedes the crash.
- `test_server_is_not_ready_while_its_source_answers_too_late_to_be_live`
- `test_server_is_not_ready_if_the_search_limit_prevents_its_search`
- `test_record_marks_no_evidence_as_lost_while_its_holders_time_out`, which also exports past a server that ignores requests
- `test_only_a_declaration_marks_evidence_as_lost`, and the test of `/v1/record` without any copy, which now expects an aborted download

No longer expected failures: `test_lost_evidence_is_reported_although_one_server_ignores_requests` (K270), `test_denial_does_not_count_after_its_sender_restarts_with_a_copy` (K279),
and `test_timeout_names_the_error_of_a_server_that_answered` (K281).

Deleted with their mechanisms: `test_late_denial_counts_until_it_expires_or_its_sender_has_a_copy`, and the case of `test_fetch_skips_holders_with_a_false_completion` for entries without a completion digest.
