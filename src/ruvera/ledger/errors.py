"""The error that stops a server whose data directory cannot be used."""

from ruvera.errors import RuveraError


class LedgerError(RuveraError):
    """The stored ledger is unusable, and the server must stop."""


class CorruptLedgerError(LedgerError):
    """The stored ledger is damaged, or contradicts what a majority committed."""

    def __init__(self, cause: str) -> None:
        super().__init__(
            f"the ledger in the data directory is corrupt: {cause}. Move the directory aside and "
            "start this server with an empty one, without `ruvera init`; it then copies the "
            "ledger from the other servers"
        )
