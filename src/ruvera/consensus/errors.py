"""The ledger's errors that stop a server."""

from ruvera.errors import RuveraError

FORK_REMEDY = (
    "keep this data directory, which may hold the only copy of receipted ballots, and tell the "
    "election officer. To rejoin, start the server with another, empty data directory"
)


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
    """This server committed entries that a later commit has replaced. It never truncates them."""

    def __init__(self, committed_size: int, term: int) -> None:
        super().__init__(
            f"the ledger has forked: a commit of term {term} contradicts this server's "
            f"{committed_size} committed entries, through `ruvera recover` or more faults than "
            f"the election tolerates; {FORK_REMEDY}"
        )


class CorruptLedgerError(LedgerError):
    """The stored ledger is damaged, or contradicts what a quorum committed."""

    def __init__(self, cause: str) -> None:
        super().__init__(
            f"the ledger in the data directory is corrupt: {cause}. Move the directory aside and "
            "start this server with an empty one, without `ruvera init`; it then copies the "
            "ledger from the other servers"
        )
