"""The verification of tickets, and the tickets that wait in one lobby."""

from collections.abc import Callable

from msgspec.structs import replace

from ruvera.crypto.channel import verify_exchange_key
from ruvera.election.entries import ClusterAborted, ClusterOpened, Entry, Verdict
from ruvera.errors import VerificationError
from ruvera.ledger.state import MAX_REPORTS_PER_ABORT, ElectionState
from ruvera.node.context import NodeContext
from ruvera.node.lobby.messages import Ticket, WithdrawTicket
from ruvera.node.lobby.seating import MAX_ABSENCE_COUNT, WaitingVoter
from ruvera.node.timing import (
    CAST_DEADLINE_S,
    LAST_SEAT_WAIT_S,
    LOBBY_TIMEOUT_S,
    MAX_HOLD_AGE_S,
    PEER_TIMEOUT_S,
    ROUND_TIMEOUT_S,
    TICKET_LIFETIME_S,
)
from ruvera.protocol.join import is_ballot_of_header, verify_header, verify_presence

MAX_TICKET_COUNT = 10_000
# Reports and absences cannot be verified, so they delay a voter by at most this time.
MAX_PENALTY_S = 2 * ROUND_TIMEOUT_S


def verify_ticket(context: NodeContext, ticket: Ticket) -> None:
    """Verify a peer's `ticket`. One invalid header would make every device refuse the roster."""
    header, manifest = ticket.join.header, context.manifest
    if ticket.gateway >= manifest.server_count:
        raise VerificationError(f"the ticket's gateway {ticket.gateway} is not in the manifest")
    if header.voter_index >= context.state.amendments.index_count:
        raise VerificationError(f"the ticket's voter {header.voter_index} is not on the roll")
    if not is_ballot_of_header(manifest, header, ticket.join.ballot):
        raise VerificationError(f"the ticket of voter {header.voter_index} has an unsigned ballot")
    verify_exchange_key(header.exchange_key)
    key = context.electorate.find_signing_key(header.voter_index, ticket.join_id, header.signature)
    if verify_header(manifest, header, key) != ticket.join_id:
        raise VerificationError(f"the ticket of voter {header.voter_index} has a wrong join_id")
    if ticket.presence is not None:
        verify_presence(manifest, header, ticket.gateway, ticket.presence)


def is_ticket_current(state: ElectionState, ticket: Ticket) -> bool:
    """Return whether `ticket` answers the challenge of its voter, if there is one."""
    challenge = state.failed_reservations.get_challenge(ticket.voter_index)
    return challenge in (None, ticket.presence and ticket.presence.challenge)


class TicketPool:
    """The selected ticket of each voter, in order of arrival.

    Any server can replay a join, so a ticket replaces only that of the same source. The latest
    join is selected, since an earlier one may be from a page that was closed. A displaced ticket
    that its gateway refreshes disproves that, and gets a random rank, which no sender can choose.
    """

    def __init__(self, context: NodeContext, is_root: Callable[[], bool]) -> None:
        self.voters: dict[int, WaitingVoter] = {}
        self._context = context
        self._is_root = is_root
        # These outlive the tickets, so a reload or a dissolve does not restart a wait.
        self._first_arrivals_s: dict[int, float] = {}
        self._last_reports_s: dict[int, float] = {}
        # For each voter with an absence, the time of the last entry that may have added another.
        self._last_absences_s: dict[int, float] = {}
        self._started_s = context.runtime.get_monotonic_s()
        # The times of the latest aborts that named each voter as absent.
        self._absence_times_s: dict[int, list[float]] = {}
        # The voters with an earlier report whom this lobby has seated, until their next ticket.
        self._seated_reported_voters: set[int] = set()
        self._ballot_count = 0
        context.runtime.subscribe(WithdrawTicket, self._handle_withdrawal)
        context.machine.subscribe(self._handle_entry, ClusterAborted, ClusterOpened)

    def add_ticket(self, sender: int | None, ticket: Ticket, now_s: float) -> None:
        """Add or refresh `ticket`. `sender` is None for a ticket that a lobby has handed over."""
        context, state, voter_index = self._context, self._context.state, ticket.voter_index
        if not is_ticket_current(state, ticket):
            return
        voters = self._list_tickets(voter_index)
        joined_s = now_s - ticket.waited_ms / 1000
        source = sender if sender == ticket.gateway else None
        if not voters and (
            not self._is_seatable(voter_index) or len(self.voters) >= MAX_TICKET_COUNT
        ):
            return
        for voter in voters:
            if (ticket.join, ticket.gateway) == (voter.ticket.join, voter.ticket.gateway):
                voter.expires_s = now_s + TICKET_LIFETIME_S
                if source is not None:  # The copy in a handover may be older.
                    self._refresh_ticket(voter, ticket)
                return
        if any(voter.source == source and joined_s <= voter.joined_s for voter in voters):
            return
        if sender != context.runtime.server_index:
            verify_ticket(context, ticket)
        if len(self._first_arrivals_s) >= 2 * MAX_TICKET_COUNT:
            self.forget_departed_voters()
        # A cast that a cluster has sent back can outlast LOBBY_TIMEOUT_S.
        is_old_cast = ticket.earlier_wait_ms / 1000 >= MAX_HOLD_AGE_S
        max_wait_s = LAST_SEAT_WAIT_S if is_old_cast else LOBBY_TIMEOUT_S
        if now_s - self._first_arrivals_s.get(voter_index, now_s) >= max_wait_s:
            del self._first_arrivals_s[voter_index]  # That cast has ended.
        self._seated_reported_voters.discard(voter_index)
        voter = WaitingVoter(
            ticket,
            exposure_count=state.get_exposure_count(voter_index, ticket.join.header.exposure_count),
            report_count=self._get_report_count(voter_index, now_s),
            absence_count=self._get_absence_count(voter_index, now_s),
            joined_s=joined_s,
            arrived_s=now_s,
            first_arrived_s=self._first_arrivals_s.setdefault(voter_index, now_s),
            expires_s=now_s + TICKET_LIFETIME_S,
            source=source,
        )
        self._store_ticket(voter)

    def backdate_arrival(self, voter_index: int, arrived_s: float) -> None:
        """Count the time that a waiting voter has spent in the previous root lobby."""
        for voter in self._list_tickets(voter_index):
            voter.first_arrived_s = min(voter.first_arrived_s, arrived_s)
            voter.arrived_s = max(voter.first_arrived_s, min(voter.joined_s, voter.arrived_s))
            self._first_arrivals_s[voter_index] = voter.first_arrived_s

    def remove_seated_voter(self, voter_index: int) -> None:
        """Remove a ticket. Only a voter who returns with a new report has a new penalty.

        Another member's would end together with the reported dealer's, in each of their rosters.
        """
        del self.voters[voter_index]
        if self._context.state.get_report_count(voter_index):
            self._seated_reported_voters.add(voter_index)

    def remove_stale_tickets(self, now_s: float) -> None:
        """Remove the tickets that have expired, lack a current proof or cannot be seated."""
        for voter_index in [key for key, voter in self.voters.items() if voter.displaced]:
            voters = [voter for voter in self._list_tickets(voter_index) if voter.expires_s > now_s]
            self._select_ticket(voter_index, voters)
        self.voters = {
            voter_index: voter
            for voter_index, voter in self.voters.items()
            if voter.expires_s > now_s
            # A roster would reach the gateway after the end of this cast's wait.
            and now_s - voter.stated_cast_s < LAST_SEAT_WAIT_S - PEER_TIMEOUT_S
            and self._is_seatable(voter_index)
            and is_ticket_current(self._context.state, voter.ticket)
        }
        if self._ballot_count != self._context.state.ballot_count:
            self._ballot_count = self._context.state.ballot_count
            self.forget_departed_voters()

    def expire_penalties(self, now_s: float) -> bool:
        """Make each voter reliable after MAX_PENALTY_S, and return whether any became so."""
        if not self._is_root():
            return False  # Only the root gets every gateway's ticket during a voter's backoff.
        has_expired = False
        for voter in self.voters.values():
            overdue_s = now_s - voter.first_arrived_s - MAX_PENALTY_S
            if not voter.is_reliable and overdue_s >= 0:
                voter.report_count = voter.absence_count = 0
                voter.arrived_s = max(voter.arrived_s, now_s - overdue_s)
                # Each later ticket of the voter has the ledger's counts again.
                has_expired |= overdue_s < PEER_TIMEOUT_S
        return has_expired

    def waive_absences(self, now_s: float, max_abort_count: int) -> None:
        """Clear the absences of each voter whom at most `max_abort_count` recent aborts name."""
        for voter_index, voter in self.voters.items():
            if voter.absence_count:
                times_s = self._absence_times_s.get(voter_index, ())
                if sum(now_s - time_s < CAST_DEADLINE_S for time_s in times_s) <= max_abort_count:
                    voter.absence_count = 0

    def _list_tickets(self, voter_index: int) -> list[WaitingVoter]:
        """Return the voter's tickets, without those that a new challenge has invalidated."""
        voter, state = self.voters.get(voter_index), self._context.state
        voters = [voter, *voter.displaced] if voter else []
        return [item for item in voters if is_ticket_current(state, item.ticket)]

    def _refresh_ticket(self, voter: WaitingVoter, ticket: Ticket) -> None:
        """Apply `ticket`, which its gateway has sent, to the stored copy in `voter`."""
        voter.ticket = replace(
            voter.ticket, response_time_ms=ticket.response_time_ms, is_silent=ticket.is_silent
        )
        voter.source = ticket.gateway
        if voter.was_displaced and not voter.rank:
            voter.rank = self._context.runtime.rng.random()
        self._store_ticket(voter)

    def _store_ticket(self, voter: WaitingVoter) -> None:
        voter_index = voter.ticket.voter_index
        others = [item for item in self._list_tickets(voter_index) if item.source != voter.source]
        self._select_ticket(voter_index, [*others, voter])

    def _select_ticket(self, voter_index: int, voters: list[WaitingVoter]) -> None:
        """Make `voters` the tickets of `voter_index`. A silent ticket's rank does not count."""
        if not voters:
            self.voters.pop(voter_index, None)
            return
        voters.sort(key=lambda voter: (0 if voter.ticket.is_silent else voter.rank, voter.joined_s))
        self.voters[voter_index] = selected = voters.pop()
        for voter in voters:
            voter.was_displaced, voter.displaced = True, ()
        selected.displaced = tuple(voters)

    def forget_departed_voters(self) -> None:
        """Forget the first arrival of each voter who is not waiting."""
        self._first_arrivals_s = {key: voter.first_arrived_s for key, voter in self.voters.items()}

    def _get_absence_count(self, voter_index: int, now_s: float) -> int:
        """Return the ledger's count, or 0 if the last absence is older than MAX_PENALTY_S."""
        age_s = now_s - self._last_absences_s.get(voter_index, self._started_s)
        return 0 if age_s >= MAX_PENALTY_S else self._context.state.get_absence_count(voter_index)

    def _get_report_count(self, voter_index: int, now_s: float) -> int:
        """Return the ledger's count, or 0 if the last report is older than MAX_PENALTY_S.

        A falsely reported voter would otherwise repeat the penalty of each invalid dealer in its
        cluster, and so share that dealer's next roster too.
        """
        is_expired = now_s - self._last_reports_s.get(voter_index, now_s) >= MAX_PENALTY_S
        return 0 if is_expired else self._context.state.get_report_count(voter_index)

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        state, now_s = self._context.state, self._context.runtime.get_monotonic_s()
        if isinstance(entry, ClusterOpened) and verdict.is_accepted:
            # A subtotal does not name its absent members.
            for voter in filter(state.get_absence_count, entry.voter_indexes):
                self._last_absences_s[voter] = now_s
        elif isinstance(entry, ClusterAborted) and verdict.is_accepted:
            for voter in set(entry.absent_voters):
                if voter < state.amendments.index_count and state.get_absence_count(voter):
                    times_s = self._absence_times_s.get(voter, [])[-MAX_ABSENCE_COUNT:]
                    self._absence_times_s[voter] = [*times_s, now_s]
                    self._last_absences_s[voter] = now_s
            for voter in entry.reported_voters[:MAX_REPORTS_PER_ABORT]:
                if voter < state.amendments.index_count and state.get_report_count(voter):
                    self._last_reports_s[voter] = now_s
                    # An earlier root's record would end the new penalty at once. The current root
                    # keeps a waiting voter's, so that an invented cluster cannot restart a wait.
                    if not self._is_root() or voter in self._seated_reported_voters:
                        self._first_arrivals_s.pop(voter, None)

    def _is_seatable(self, voter_index: int) -> bool:
        state = self._context.state
        return state.amendments.has_key(voter_index) and state.is_free(voter_index)

    def _handle_withdrawal(self, sender: int, message: WithdrawTicket) -> None:
        key, voters = (message.join_id, sender), self._list_tickets(message.voter_index)
        remaining = [item for item in voters if (item.ticket.join_id, item.ticket.gateway) != key]
        self._select_ticket(message.voter_index, remaining)
