# K730, K774: assumptions about the platform

Model testers found these, by running or by reading.

| Fault | Fix | Checked |
| --- | --- | --- |
| A server did not start without `/proc/thread-self/schedstat`. | It then uses the thread's run time, as outside Linux. | `tests/server/test_busy_time.py` |
| cryptography 49 and later have no wheel for Intel Macs. | An upper bound there. | Not on a Mac |
| The floors msgspec 0.19 and click 8.2.0 failed tests. | 0.23, which the tests run on, and 8.2.1. | The floor of click only by the tester |
| The trustee's unit forbade its roll cache. | [With K723](k723-trustee-erases-keys-in-use.md). | Not under systemd |
| On macOS, files outside the data directory were not flushed from the drive's cache. | `sync_file` adds F_FULLFSYNC. | Not on a Mac |
| K774: an expired intermediate of the browser certificate was no blocker. | The validity is that of the chain which OpenSSL builds. The file's own list would also count an unused, expired cross-certificate. | `tests/server/test_browser_certificate.py` |
