"""The servers' side of deposits and sets."""
