# K281: a timeout reports that no server answered, although some did

- **Found by** a model, while it reran earlier reproductions. Before the close, 3 of 12 servers answered a look-up with 503 `no_quorum` and the others were silent. `ApiClient`
  reported "no server answered within 30 s". The look-up must fail, but the message hides why.
- **Cause.** On `TimeoutError`, `ApiClient._run_request` raises a fixed message and discards the failures so far.
- **Open.** No fix was attempted, for lack of time.
- **Test.** `test_timeout_names_the_error_of_a_server_that_answered` in `tests/client/test_api.py` is a strict expected failure.
