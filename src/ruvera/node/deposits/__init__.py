"""The servers' side of deposits and sets, in an election with trustees."""
