# K700: one member's Hello stopped every server

A model tester found it on 0.6.0's processes. An uncounted member sent a signed Hello whose `cluster_id` was that of a counted set, twice to each server. All five exited with "malformed evidence draft".

## Cause

The gateway took the set for an ended cluster, and read a cluster's certificate from its evidence. That raised VerificationError. The first Hello cached the segment, so the second ran the callback from a timer.
The same error dropped a message in a handler, but ended the process in a timer, a job's callback or a device's frame.

## The trace

A call graph from mypy's types listed each callback of `node`, `consensus` and `server` from which a VerificationError can escape. There were over 100, and none but this one had a known input.
Most are safe only by a precondition elsewhere: an entry that this server built is small enough, an index was checked on arrival, or evidence with a committed digest decodes.

| Option | Verdict |
| --- | --- |
| Refuse a set's ID in the Hello | Not enough: a set's ID can be computed before the set opens. |
| Catch the error at each of the callbacks | The next callback would lack it. |
| One rule in the runtime | Chosen. |

## Fix

- A cast follows only the ends of peer clusters.
- `runtime.run_callback` is the rule: a VerificationError ends the callback that raised it, and is logged as an error. The server applies it to timers, jobs' results, durable writes and devices' frames, and the state machine to each listener.
  Before, a listener's error inside a message handler left a commit half published. An HTTP request gets the error through `call_for_request`. Storage still ends the process on any error.

The simulated runtime does not apply the rule to timers and jobs, so that each such path still fails a test.

Cost: one call for each callback, not measured. A timer that schedules its successor last would stop after such an error, where the process used to exit.

## Tests

`tests/simulation/test_confused_identifiers.py` has the case, and seeds in which a member and a server repeat observed requests with identifiers from the live ledger.
`tests/server/test_peer_faults.py` and `tests/ledger/test_entry_encoding.py::test_fault_of_one_listener_interrupts_no_commit` have the rule.
