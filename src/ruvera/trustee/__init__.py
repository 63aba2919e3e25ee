"""Processes outside the tally servers that connect to them: the mirror and the trustee."""
