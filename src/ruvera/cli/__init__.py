"""The ruvera command."""
