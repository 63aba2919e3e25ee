"""The sessions of pages that are open before the cast, and the Welcome that each receives."""

from collections.abc import Callable
from functools import lru_cache
from itertools import islice
from typing import NamedTuple

from ruvera.election.amendments import Amended
from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.electorate import KeyProof
from ruvera.node.context import NodeContext
from ruvera.node.deposits.recorder import DepositRecorder
from ruvera.node.gateway.admission import get_final_index
from ruvera.node.gateway.heartbeats import IDLE_INTERVAL_S, compute_next_frame_ms
from ruvera.node.gateway.receipts import build_receipt, needs_receipt_barrier
from ruvera.node.gateway.session import Session
from ruvera.node.gateway.session_state import State
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.protocol import frames
from ruvera.serialization import encode

# A Welcome has up to 15 KB at 200 servers, so an update of all pages is spread over some seconds.
MAX_UPDATES_PER_TICK = 100


class _Schedule(NamedTuple):
    """The part of a Welcome that is the same for all voters."""

    period: frames.Period
    extension: Amended | None
    opening_index: int | None
    grace_index: int | None
    # After the grace, each cluster's end is the outcome of the voters that it reserves.
    last_cluster_count: int | None


class IdleSessions:
    """The Open of each session that has sent no Hello yet, oldest first."""

    def __init__(
        self,
        context: NodeContext,
        clock: ElectionClock,
        recorder: DepositRecorder,
        get_certificate: Callable[[], bytes],
    ) -> None:
        self.open_frames: dict[Session, frames.Open] = {}
        self._context = context
        self._clock = clock
        self._recorder = recorder
        self._get_certificate = get_certificate
        self._outdated_sessions: dict[Session, frames.Open] = {}
        self._schedule: _Schedule | None = None
        # The key includes the checkpoint, so that a malicious leader's forged one is not kept.
        self._get_proven_entry = lru_cache(maxsize=4)(self._prove_entry)

    def __len__(self) -> int:
        return len(self.open_frames)

    def add_session(
        self, session: Session, frame: frames.Open, has_grace_proof: bool = True
    ) -> None:
        """Send `session` the Welcome for the untrusted `frame`, and keep it up to date.

        Without `has_grace_proof`, a device that began late asks another gateway.
        """
        schedule = self._refresh_schedule()
        if not has_grace_proof:
            schedule = schedule._replace(grace_index=None)
        session.set_state(State.IDLE)
        self.open_frames[session] = frame
        self._send_welcome(session, schedule, frame)

    def discard_session(self, session: Session) -> None:
        """Forget `session` if it is idle."""
        self.open_frames.pop(session, None)
        self._outdated_sessions.pop(session, None)

    def send_updates(self) -> None:
        """Repeat the Welcome after the key, period or closing time has changed."""
        schedule = self._refresh_schedule()
        for session in list(islice(self._outdated_sessions, MAX_UPDATES_PER_TICK)):
            frame = self._outdated_sessions.pop(session)
            if needs_receipt_barrier(self._context, frame.voter_index):
                self._outdated_sessions[session] = frame  # A later tick sends it.
                self._context.replica.confirm_branch(lambda _is_confirmed: None)
            else:
                self._send_welcome(session, schedule, frame)

    def _refresh_schedule(self) -> _Schedule:
        state, period = self._context.state, self._clock.period
        schedule = _Schedule(
            period,
            state.amendments.latest_extension,
            state.opened_index,
            state.grace_started_index,
            len(state.open_clusters) if period is frames.Period.CLOSED else None,
        )
        if schedule != self._schedule:
            self._schedule, self._outdated_sessions = schedule, self.open_frames.copy()
        return schedule

    def _prove_entry(self, index: int | None, _checkpoint: object) -> ProvenEntry | None:
        return None if index is None else self._context.replica.prove_entry(index)

    def _send_welcome(self, session: Session, schedule: _Schedule, frame: frames.Open) -> None:
        context, voter_index = self._context, frame.voter_index
        voter_key, proof, receipt = None, KeyProof(b"", ()), None
        if context.state.amendments.has_key(voter_index):
            voter_key = context.electorate.get_public_key(voter_index)
            proof = context.electorate.prove_keys({voter_index: voter_key})
            receipt = build_receipt(context, voter_index)
        grace_index = get_final_index(context.state, voter_index) or schedule.grace_index
        is_closed = context.state.closed_index is not None
        opening_index = None if frame.has_election_key else schedule.opening_index
        welcome = frames.Welcome(
            next_frame_ms=compute_next_frame_ms(IDLE_INTERVAL_S),
            period=schedule.period,
            time_until_close_ms=int(self._clock.get_time_until_close_s() * 1000),
            voter_key=voter_key,
            roll_proof=proof.roll_proof,
            grants=proof.grants,
            extension=schedule.extension,
            opening_entry=self._get_proven_entry(opening_index, context.replica.checkpoint),
            grace_entry=self._get_proven_entry(grace_index, context.replica.checkpoint),
            receipt=receipt,
            busy_next_frame_ms=session.announce_load(),
            deposit_entry=None if is_closed else self._recorder.prove_deposit(voter_index),
            reserve_certificate=self._get_certificate(),
        )
        session.send_frame(encode(welcome))
