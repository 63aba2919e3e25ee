"""The types of the HTTP API, which servers and clients share."""
