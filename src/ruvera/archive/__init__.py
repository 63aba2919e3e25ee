"""Reads and verifies what releases 0.1.0 to 0.5.0 stored, under manifest versions 1 to 3.

These formats and rules never change; docs/earlier-formats.md specifies them. Whatever this package
imports from another one is part of them, so a change there must first copy the old code here.
The vectors in tests/archive detect such a change.
"""
