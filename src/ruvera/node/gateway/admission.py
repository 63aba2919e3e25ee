"""The checks that a gateway applies to a Hello before the voter may take a seat."""

from ruvera.crypto.channel import verify_exchange_key
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.protocol.digests import compute_ballot_digest
from ruvera.protocol.frames import PROTOCOL_VERSION, Hello, RefusalReason
from ruvera.protocol.join import verify_header, verify_sealed_ballot
from ruvera.protocol.roster import get_voter_key

MAX_VERIFIED_JOIN_COUNT = 1024


class UndecidedError(Exception):
    """This server's clock or ledger cannot decide on a join, but another server's may."""


class RefusalError(VerificationError):
    """A join is refused for `reason`."""

    def __init__(self, reason: RefusalReason) -> None:
        super().__init__(reason.value)
        self.reason = reason


def authenticate_hello(context: NodeContext, hello: Hello) -> bytes:
    """Verify that a voter of this election signed the join, and return the join ID."""
    if hello.version != PROTOCOL_VERSION:
        raise RefusalError(RefusalReason.UNSUPPORTED_VERSION)
    if hello.manifest_digest != context.manifest.digest:
        raise RefusalError(RefusalReason.WRONG_ELECTION)
    header = hello.join.header
    # Clustermates see the header but not the ballot, so this keeps them from resuming as the voter.
    if compute_ballot_digest(hello.join.ballot) != header.ballot_digest:
        raise RefusalError(RefusalReason.INVALID_BALLOT)
    try:
        voter_key = get_voter_key(context.roll, header.voter_index)
        return verify_header(context.manifest, header, voter_key)
    except VerificationError as error:
        raise RefusalError(RefusalReason.WRONG_CODE) from error


def verify_new_join(context: NodeContext, hello: Hello) -> None:
    """Verify the exchange key and the ballot of an authenticated join."""
    manifest, state, header = context.manifest, context.state, hello.join.header
    if state.election_key is None:
        raise UndecidedError  # The device got the key from a server whose ledger is ahead.
    try:
        verify_exchange_key(header.exchange_key)
        points = verify_sealed_ballot(manifest, state.election_key, header, hello.join.ballot)
    except VerificationError as error:
        raise RefusalError(RefusalReason.INVALID_BALLOT) from error
    if len(context.verified_joins) >= MAX_VERIFIED_JOIN_COUNT:
        del context.verified_joins[next(iter(context.verified_joins))]
    context.verified_joins[hello.join] = points
