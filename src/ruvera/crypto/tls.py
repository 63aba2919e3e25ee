"""The TLS key exchange that clients and peers offer."""

# Every TLS 1.3 server supports P-256, and every Python can select it. OpenSSL's default group
# follows the system's configuration, and P-384 costs 3 ms a side. See journal/tls-group.md.
KEY_EXCHANGE_CURVE = "prime256v1"
