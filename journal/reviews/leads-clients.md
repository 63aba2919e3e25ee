# Leads and smaller observations about the clients and pages

Model testers listed these without a script. A bug id links the lead to its file in this directory.

## From the reports on 0.4.0

| Lead | State | Evidence |
| --- | --- | --- |
| `cast` during `close()` raises `CancelledError` | Fixed | `test_cast_may_start_while_the_client_closes` |
| A read-only `--output` is noticed after the vote | Fixed | `test_unwritable_output_directory_is_reported_before_the_vote` |
| A begin time from a fast clock gives `too_late` | Fixed, K69 | `tests/protocol/test_begin_time.py`; also run in Chromium |
| K68 in the page, and with a real suspend | Fixed in the page. No machine was really suspended. | Clock steps of -1 h to 1 h in Chromium; SIGSTOP with a clock step for the command |
| K67 with `f` of 1 | Not reproduced | With five real servers, 100 of 100 second casts got `already_voted` |
| Device state of 0.3.0 after an upgrade | Not reproduced | `tests/compatibility` resumes every stage of 0.1.0 to 0.4.0 |
| The limits of 5,000 devices and 4 downloads | Not reproduced | Of six downloads, two got 503, and closing the others freed their slots. Eviction is tested only at a lower limit, in `test_gateway_scenarios.py`. |
| `Expect` gives plain text or a 500 | Fixed, K97 | `test_unknown_expectation_gets_a_json_error` |
| Parser errors and bad upgrades are plain text | Fixed, K178 | `tests/server/test_request_limits.py` |
| Pipelining logs errors; old aiohttp; closing connections are in no pool | Fixed, K96 | The same file, and `test_public_port.py` |
| A host with a trailing dot gets the browser certificate | Fixed, K75 | `test_trailing_dot_does_not_change_the_certificate` |
| A new state directory is not durable | Fixed | `test_first_write_makes_new_directories_durable` |
| The question after 10 idle minutes | Fixed, K160 | `shared-device.test.ts`; 11 real minutes in Chromium |
| A page that is open for over 30 minutes | Fixed, K184 | `voter.test.ts` |
| Corrupt stored state | Fixed, K119, K170, K171 | `voter.test.ts`, `exposure-history.test.ts` |
| A second device after the grace, while the first one's cluster is open | Not reproduced, in simulation only | `test_page_learns_the_outcome_of_a_cluster_that_outlasts_the_grace` |
| `certificate --output site/final`; a time zone with seconds | Fixed, K101 | `tests/audit/test_certificate.py` |
| The page against a rehearsal's server | Fixed, K66, K104 | `agreement.test.ts`, `closing.test.ts` |
| Clients of 0.3.0 get no receipt from three servers of 0.3.0 in a rolling upgrade | Not run: no present code takes part, and the changelog forbids that upgrade | A tester's rolling upgrade from 0.4.0 was sound |

## From the testers of the fixes

| Lead | State | Evidence |
| --- | --- | --- |
| `minimizeStates` deletes a receipt before its sum is counted | Fixed, K170 | |
| A damaged state restarts at an exposure count of 2 | No harm: every count from 2 has one weight, and needs a new click for each sum. Three nearby gaps are fixed, K170, K171. | `test_truncated_state_without_a_checksum_states_the_strictest_exposure` compares the weights |
| `vote --resume --output` saves a denied receipt | Fixed, K172 | |
| A silent resolver holds `ruvera vote` | Fixed, K173 | |
| The page's probe has a reader's priority | Fixed, K174 | |
| No ballot in a paused grace | Fixed, K175 | |
| A resumed cast on a final site; blocked site data; `zh-TW` | Fixed, K176 | |
| `result --all-servers` with an invalid result | Fixed, K177 | |
| A preflight gets 405; `Range: bytes=-0` gets 206 | Fixed, K178 | |
| 30 minutes without a server; `--voter` with `--code`; the deal time after a reload | Fixed, K184 | |
| `receipt FILE --record` blames a recovery for an early record | Not reproduced, by reading | `verify_ledger` refuses a record without a result |
| K104 with `unsupported_version` | Covered by K104, by reading | It is in `MISMATCH_REFUSALS` |
| K115 after the device's own network loss | Not reproduced | Packets were dropped for 215 s. Eight Firefox members were saved 7 s later. |
| K115 with all servers on one address | Not reproduced | After 215 s without servers, eight Firefox members connected in 3 to 6 s, and were counted. |
| Firefox's private windows | Not reproduced | A tester's run with shared and private Firefox had an exact tally |
| Open pages across an upgrade | Not reproduced from 0.4.0; not run from 0.3.0 | A tester's run in Chromium had an exact tally |
| A resumed cast of 0.4.0 reads "You have already voted" | Intended, K62 | That state does not name the tab that confirmed the choice |
| One page said "not saved yet" for 120 s although its ballot counted | Not reproduced | The tester's harness held frames, and its next run was clean, as is `random-actions.test.ts` |
| `_is_opening_overdue` adds handshakes at the opening | No harm, by reading | An idle connection has one heartbeat in 45 s, so a page reconnects at most that often |
| With one server left, the status page says "Loading" for up to 24 s | Intended | It waits for `f + 1` equal results, and claims nothing meanwhile |
| After K71's fix, `cast(None)` raises the error of an earlier cast's write | Fixed: the write is repeated | `test_resume_repeats_a_failed_last_write` |
| Cancelled name look-ups leave their threads running | No harm, by reading | Each ends at the resolver's timeout, and none delays the exit |
| The WebSocket's 101 lacks `Ruvera-Manifest` | The guide now says so | The protocol's frames are bound to the manifest themselves |
| After the close, `vote --resume` for a dropped receipt says `closed` | Unchanged | "This ballot is not saved" is true, and `receipt FILE` names the recovery |
| With an fsync of 1 to 5 s, a new Chromium profile first says that it cannot store data | Unchanged, not rerun | Storage times out after 10 s, and nothing is sent. The tester's retries worked up to 3 s. |
| A blocked standard error, as after Ctrl-S, would suspend the cast of `vote` | Not run | By reading, the progress line is written on the event loop |
| `vote --resume 2>/dev/full` with a damaged state exited with 120 | Unchanged | Seen once. That cast cannot be resumed anyway. |

The leads about `_serve_queued_cast`, a dead device's ticket and exports on slow links concern servers and the audit.
