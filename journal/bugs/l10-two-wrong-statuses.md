# L10: two wrong statuses

Model testers of release 0.6.0 noted both.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| `deployment check` printed `s1: s1: the browser certificate …`, and `s2: server s2 at …` | A finding's subject repeated the name in the server's or the client's own message | The finding omits that prefix, so equal faults also merge into one line | `test_rejected_browser_certificate`, `test_stopped_and_unresponsive_servers` |
| After the result or a cancellation, a trustee's `key.step` was `awaiting_close` | Every phase but `closed` counted as open | The new step `complete` | `test_shares_follow_the_confirmations_of_three_holders`, `test_status_does_not_call_a_cancelled_election_closed` |

**Cost.** Monitoring that lists the steps must know `complete`.
