"""What clients and peers offer in a TLS handshake."""

# Every TLS 1.3 server supports P-256, and every Python can select it. OpenSSL's default group
# follows the system's configuration, and P-384 costs 3 ms a side.
# See journal/decisions/connection-cost.md.
KEY_EXCHANGE_CURVE = "prime256v1"
# Chromium and WebKit offer only this protocol for a WebSocket, and also h2 for any other request.
# A server can thus prefer devices to readers before the handshake.
# See journal/decisions/api-readers.md.
WEBSOCKET_ALPN_PROTOCOL = "http/1.1"
