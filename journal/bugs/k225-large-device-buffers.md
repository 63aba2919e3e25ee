# K225: unfinished WebSocket messages took a server to 2 GiB

- **Found by** a model tester. Each of 5,400 connections sent one fragment of 64 KiB and most of another. Under a cap of 1.5 GiB, the server exited.
- **Cause.** The buffers of TLS and picows grow to a multiple of a message, and never shrink. Only the 5,000 sessions bounded them.
- **Fix.** Connections that have sent over 16 KiB share a pool of 1,024, which evicts the oldest. The script's peak fell from 2,074 to 567 MiB.
- **Test.** `tests/server/test_public_port.py::test_connections_with_large_buffers_evict_each_other`.
- **Cost.** One Python call for each read.
  An unfinished message has no timeout of its own; it lasts as long as an idle ballot may.
