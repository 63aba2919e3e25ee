"""Exceptions that separate bad input, a peer's fault and our own bugs."""


class RuveraError(Exception):
    """Base class of every error whose message is meant for a user."""


class InputError(RuveraError):
    """A user supplied an invalid file, argument or voting code."""


class VerificationError(RuveraError):
    """Data from a device, server or record is malformed or fails a check."""


class InvariantError(Exception):
    """An internal invariant does not hold. This is a bug, and the process must stop."""
