"""The ledger's errors that stop a server."""

from ruvera.errors import RuveraError


class LedgerError(RuveraError):
    """This process cannot continue with its ledger, and must stop."""


class SupersededError(LedgerError):
    """Another process has rejoined with this server's keys. This one must not be restarted."""

    def __init__(self, server_name: str) -> None:
        super().__init__(
            f"another process with the keys of server {server_name} has replaced this one. Run "
            "one process for each key directory; starting this one again would stop the other"
        )


class ForkError(LedgerError):
    """This process committed entries that other servers have replaced. It must be restarted."""

    def __init__(self, shared_size: int, committed_size: int) -> None:
        super().__init__(
            f"the ledger has forked between entries {shared_size} and {committed_size}, through a "
            "malicious server or `ruvera recover`, and receipted ballots may be lost. Tell the "
            "election officer, and start this server again: it then adopts the others' entries"
        )


class CorruptLedgerError(LedgerError):
    """The stored ledger is damaged, or contradicts what a majority committed."""

    def __init__(self, cause: str) -> None:
        super().__init__(
            f"the ledger in the data directory is corrupt: {cause}. Move the directory aside and "
            "start this server with an empty one, without `ruvera init`; it then copies the "
            "ledger from the other servers"
        )
