"""The logic of a tally server, on an injected clock, network and disk."""
