"""Replicates opaque entries with a two-phase commit. It knows no ballot."""
