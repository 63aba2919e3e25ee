# K75: an empty host label, and a clock at 1970

**Found.** Two model testers, on 0.4.0. The host `south..localhost` entered the manifest and crashed clients. A device at 1970 reached no
server.

**Cause.** The host pattern did not bound labels, and `getaddrinfo` raises `UnicodeError`. OpenSSL checked the pinned certificate's dates.

**Fix.** Labels have 1 to 63 characters, and clients skip such a server in an existing manifest. The pinned context checks no dates. A
trailing dot no longer changes which certificate a server presents.

**Test.** `test_host_with_an_invalid_label_is_refused_and_skipped`, `test_pinned_certificate_is_valid_by_any_clock` and
`test_trailing_dot_does_not_change_the_certificate`.

**Cost.** None.
