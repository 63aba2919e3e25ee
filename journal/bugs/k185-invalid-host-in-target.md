# K185: one malformed request had no timeout

- **Found by** a model tester. After `GET http://xn--a/`, the connection stayed open until the pool evicted it.
- **Cause.** aiohttp decodes the host outside its error handling, so the connection's task ended.
- **Fix.** That error closes the connection.
- **Test.** `test_target_with_an_invalid_host_closes_the_connection` in `tests/server/test_request_limits.py`.
- **Cost.** That request gets no error response.
- **Rerun at 3c110ef.** The tester's script passes: the connection is closed.
