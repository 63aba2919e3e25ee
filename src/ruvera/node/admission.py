"""The checks that a gateway applies to a Hello before the voter may take a seat."""

from ruvera.crypto.channel import verify_exchange_key
from ruvera.errors import VerificationError
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.protocol.digests import compute_ballot_digest
from ruvera.protocol.frames import PROTOCOL_VERSION, Hello, RefusalReason
from ruvera.protocol.join import verify_header, verify_sealed_ballot
from ruvera.protocol.roster import get_voter_key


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
    """Verify that voting is open to this authenticated join and that its ballot is valid."""
    manifest, state, header = context.manifest, context.state, hello.join.header
    wall_time_s = context.runtime.get_wall_time_s()
    if state.election_key is None or wall_time_s < manifest.opens_at_s:
        raise RefusalError(RefusalReason.NOT_OPEN)
    # A voter who had a seat before may retry while the clusters drain.
    if state.phase is not Phase.OPEN or (
        wall_time_s >= manifest.closes_at_s and not state.was_reserved(header.voter_index)
    ):
        raise RefusalError(RefusalReason.CLOSED)
    try:
        verify_exchange_key(header.exchange_key)
        verify_sealed_ballot(manifest, state.election_key, header, hello.join.ballot)
    except VerificationError as error:
        raise RefusalError(RefusalReason.INVALID_BALLOT) from error
