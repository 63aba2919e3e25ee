# K178: preflights, an empty range and plain-text errors

**Found.** Two model testers saw each once.

**Cause.** No route took `OPTIONS`. aiohttp reads `bytes=-0` as the whole file. aiohttp's parser and picows wrote their own errors.

**Fix.** A preflight gets 204, that range 416, and both kinds of error are JSON. A request that picows cannot parse goes to aiohttp.

**Test.** The tests for JSON errors and the preflight in `tests/server/test_request_limits.py`.

**Cost.** Each upgrade's headers are parsed and validated twice.
