# K178: preflights, an empty range and plain-text errors

**Found.** Two model testers saw each once.

**Cause.** No route took `OPTIONS`. aiohttp reads `bytes=-0` as the whole file. aiohttp's parser and picows wrote their own errors.

**Fix.** A preflight gets 204, that range 416, and both kinds of error are JSON. One case remains: picows answers a request for `/v1/vote`
that it cannot parse with a plain-text 400, before any of our code runs.

**Test.** The last three tests of `tests/server/test_request_limits.py`.

**Cost.** Each upgrade's headers are validated twice.
