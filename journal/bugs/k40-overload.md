# K40: overload

- **Found by** a model's load tests of 0.4.0.
- **Checked.** We ran `benchmarks.overload` once, with 4,520 cold casts in 30 s, on four servers that shared one core with six busy loops. Every device that stayed had a receipt after 124 s, and no log
  had a traceback. We stopped before the count, and did not measure memory. By reading, every queue on this path has a limit.
- **Not reproduced.** The handshake limit of a replay has no exception for the last 5 minutes; [cold-start-under-load.md](../decisions/cold-start-under-load.md) describes an earlier state.
- **Cause.** A throttled gateway gave each kind of reader a quarter of the devices' rate, down to 1.25 connections a second, and reset the others. Trustees, operators and `/healthz` shared one such rate.
  Firefox's ClientHello is the same for a status page and a vote, so its readers used every device's rate.
- **Fix.** Readers have no rate limit, and browsers have their own queue. Firefox has its own rate on a full gateway. A client asks the `f + 1` servers that must agree at once, instead of in turn.
- **Tests.** In `tests/server/test_public_port.py`: `test_throttled_server_answers_every_health_check`, `test_firefox_readers_leave_a_device_its_handshake_in_an_overload` and
  `test_throttled_server_refuses_the_surplus_of_one_client_kind_and_serves_the_others`. `tests/client/test_api.py::test_servers_that_must_agree_are_asked_at_once`.
- **Open: the delay.** On servers with a tenth of a core at over twice their capacity, no request was reset, but each that needs a read barrier took 1 to 5 s. `ruvera amend extend` makes about eleven reads in sequence:
  a server had its amendment after 9 s, the command confirmed it after 18 s, and it ended after 35 s. `ruvera status` took 6 to 13 s. The target is 10 s.
  With a fifth of a core each and a mean lag of 60 ms, the extension still took 8, 18 and 31 s, and `status` 4 to 8 s. A new connection's first request takes about ten iterations of the event loop, and a barrier up to a second more.
  The command now omits one or two reads of an empty last page. What is left to try: one `ApiClient` for the whole command instead of four, and the recovery in the amendments' page.
- **Cost.** A flood of readers now gets one handshake in each iteration of the event loop on a full gateway too.
