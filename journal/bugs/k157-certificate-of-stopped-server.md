# K157: a stopped server's certificate blocked the status

- **Found by** two model testers. Once a lost server's browser certificate expired, `ruvera status` exited with 3, and advised a SIGHUP to a process that no longer exists.
- **Cause.** The warnings used each server's last announcement, however old.
- **Fix.** They cover only live servers.
- **Test.** `test_invalid_certificate_of_a_stopped_server_is_no_blocker` in `tests/server`.
- **Cost.** Status no longer warns that a stopped server's certificate has expired, until that server runs again.
