"""The verification of tickets, and which of them count as slow."""

from ruvera.crypto.channel import verify_exchange_key
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.lobby.messages import Ticket
from ruvera.protocol.join import is_ballot_of_header

# Under 0.1% of ordinary devices are slower. See journal/decisions/critical-path.md.
SLOW_RESPONSE_TIME_S = 1.0
# In a surge, queued handshakes add to the response times, and the root must not get every ticket.
SURGE_RESPONSE_TIME_FACTOR = 1.5


def verify_ticket(context: NodeContext, ticket: Ticket) -> None:
    """Verify a peer's `ticket`. One invalid header would make every device refuse the roster."""
    header, manifest = ticket.join.header, context.manifest
    if ticket.gateway >= manifest.server_count:
        raise VerificationError(f"the ticket's gateway {ticket.gateway} is not in the manifest")
    if header.voter_index >= context.state.amendments.index_count:
        raise VerificationError(f"the ticket's voter {header.voter_index} is not on the roll")
    if header.exposure_count:
        raise VerificationError(f"the ticket's voter {header.voter_index} is exposed")
    if not is_ballot_of_header(manifest, header, ticket.join.ballot):
        raise VerificationError(f"the ticket of voter {header.voter_index} has an unsigned ballot")
    verify_exchange_key(header.exchange_key)
    key = context.electorate.find_signing_key(header.voter_index, ticket.join_id, header.signature)
    if context.verify_header(header, key) != ticket.join_id:
        raise VerificationError(f"the ticket of voter {header.voter_index} has a wrong join_id")


def is_slow_ticket(ticket: Ticket, is_surging: bool) -> bool:
    """Return whether the stated response time of `ticket` would delay its clustermates."""
    limit_ms = 1000 * SLOW_RESPONSE_TIME_S * (SURGE_RESPONSE_TIME_FACTOR if is_surging else 1)
    return ticket.response_time_ms >= limit_ms
