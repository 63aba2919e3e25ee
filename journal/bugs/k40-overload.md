# K40: overload

- **Found by** a model's load tests of 0.4.0.
- **Checked.** We ran `benchmarks.overload` once, with 4,520 cold casts in 30 s, on four servers that shared one core with six busy loops. Every device that stayed had a receipt after 124 s, and no log
  had a traceback. We stopped before the count, and did not measure memory. By reading, every queue on this path has a limit.
- **Not reproduced.** The handshake limit of a replay has no exception for the last 5 minutes; [cold-start-under-load.md](../decisions/cold-start-under-load.md) describes an earlier state.
- **Open.** The delay, which the brief allows. Firefox's ClientHello is the same for a status page and a vote, so the two share a limit. `test_firefox_readers_leave_a_device_its_handshake_in_an_overload` in
  `tests/server/test_public_port.py` is expected to fail.
- **Cost.** None, since the product is unchanged.
