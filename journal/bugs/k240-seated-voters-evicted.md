# K240: connections without a code evicted seated voters

- **Found by** a model tester, in K225's fix. With 8 options a cast sends 19.5 kB, so 1,100 other connections disconnected a cluster. All 40 voters got receipts.
- **Cause.** Every connection's bytes counted toward the pool of large buffers.
- **Fix.** Bytes that arrive while the session is in a cluster do not count.
- **Test.** `tests/server/test_public_port.py::test_large_buffers_evict_no_seated_device`.
- **Cost.** The buffers of seated devices, each of which needs a valid code, are bounded only by the gateway's admission.
