# K232: `page serve` printed a traceback

- **Found by** a model tester. A browser had abandoned a WebSocket handshake.
- **Cause.** The handshake was outside the handling of connection errors.
- **Fix.** That error ends the request without a log line.
- **Test.** `test_abandoned_websocket_handshake_logs_no_error` in `tests/page/test_site.py` failed before. It injects the error. We did not rerun the tester's script.
- **Cost.** None.
