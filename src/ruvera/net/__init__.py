"""Socket and WebSocket helpers that servers and clients share."""
