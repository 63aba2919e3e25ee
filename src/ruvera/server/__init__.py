"""The tally server process: sockets, TLS, SQLite, HTTP API and metrics."""
