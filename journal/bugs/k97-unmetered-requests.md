# K97: a long path escaped the CPU budget, and a TLS name the log's limit

- **Found by** two model testers of 0.4.0. One connection took 95% of a core, and 500 handshakes wrote 2,500 lines that were not JSON.
- **Cause.** aiohttp routes, in quadratic time, and refuses `Expect` before any middleware. CPython reports an undecodable server name through `sys.unraisablehook`.
- **Fix.** A path of over 512 bytes, or an unknown `Expect`, is replaced before routing and refused inside the budget. The budget charges for headers and paths.
  The hook logs through the rate limit.
- **Failed attempt.** Refusing outside the budget and closing the connection left 55% of a core: the client kept sending during the TLS shutdown.
  A client that floods a closing connection still costs CPU time, like any flood (K21).
- **Tests.** `tests/server/test_request_limits.py`, `tests/server/test_logs.py`.
- **Cost.** A path of over 512 bytes is refused, and long headers use up a connection's budget sooner.
