"""Ruvera Tally: a referendum system in which no server sees a ballot."""
