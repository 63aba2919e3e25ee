# K224: invalid requests lacked `Ruvera-Manifest`, and new connections exceed the CPU budget

- **Found by** a model tester, on a busy machine. With 32 clients, a server used 31 to 34% of a core on open connections, 60 to 66% on new ones, and
  80 to 94% for invalid requests. All 40 voters of each run got receipts within 7 s.
- **Cause.** The HTTP parser and the WebSocket upgrade answer outside the middlewares. TLS and the parser are charged by a fixed estimate, after they ran.
- **Fix.** Both errors have the common headers. Blank lines no longer count as the first request. The guide lists the status 417, and the query of `/v1/vote`.
- **Second fix.** A parser error waits for its turn in the budget. With 32 clients on an overloaded machine, a server then used 50% of a core for them instead of 92%.
- **Third fix.** Invalid WebSocket upgrades took 77%. The router now validates an upgrade first, and an invalid one waits in the budget like any request. That share was not measured again.
- **Open.** A connection took about 6 ms there, and the budget assumes 2. Handshakes and valid upgrades stay outside it: a handshake precedes the request that tells a reader from a voter,
  and [refusing voters' handshakes](../decisions/overload-admission.md) collapsed the goodput. They are bounded only by nine in each iteration of the event loop.
- **Tests.** `tests/server/test_public_port.py::test_error_outside_the_routes_names_the_election`, `::test_blank_lines_do_not_end_the_first_requests_timeout`,
  and `::test_error_outside_the_routes_uses_the_budget`.
- **Cost.** A valid upgrade's headers and first frame are decoded twice. The error no longer names the invalid header.
