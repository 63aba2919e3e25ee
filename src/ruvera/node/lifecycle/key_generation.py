"""One server's part in the distributed key generation.

The next step is a function of the committed ledger, and the key share is a function of the ledger
and the identity key. So a crash or an empty disk needs no special handling.
"""

import logging
from collections.abc import Iterator

from ruvera.crypto.group import Point
from ruvera.crypto.threshold import (
    create_dealing,
    prove_key_share,
    recover_key_share,
)
from ruvera.election.entries import (
    Entry,
    KeyDealt,
    KeyShareConfirmed,
    compute_dealing_digest,
    compute_key_context,
    encode_entry,
)
from ruvera.election.limits import compute_opening_quorum
from ruvera.errors import InvariantError, VerificationError
from ruvera.ledger.awaited_trustees import list_awaited_key_trustees
from ruvera.ledger.rules.keys import create_opening_entry
from ruvera.ledger.state import Phase
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lifecycle.key_share_repair import KeyShareRepair, create_accusations
from ruvera.node.lifecycle.statements import StatementDraft, StatementExchange
from ruvera.node.submission import RetryingSubmitter

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = timing.TICK_INTERVAL_S / 2
# Servers take turns by index. A dealing has 65 bytes for each server and goes to each server, so
# turns keep the leader's traffic at this rate, and most surplus dealings are never sent.
DEALING_BYTES_PER_S = 50_000_000
DEALING_BYTES_PER_SERVER = 65
# Only a majority must deal. The other servers wait this much longer, and replace missing dealers.
RESERVE_DEALER_DELAY_S = timing.PEER_TIMEOUT_S / 2
# A confirmation costs every server 1.5 ms at 200 servers; one batch of all would delay heartbeats.
CONFIRMATION_INTERVAL_S = 0.01
# Time for the servers beyond the opening quorum to verify their shares and complain.
COMPLAINT_WINDOW_S = 2 * timing.PEER_TIMEOUT_S
# Until this long before the opening time, the opening waits for every server to verify its share.
OPENING_LEAD_S = 60.0
REPAIR_INTERVAL_S = 2 * timing.PEER_TIMEOUT_S


class KeyGeneration:
    """Deals, verifies this server's share, and endorses ElectionOpened."""

    def __init__(
        self, context: NodeContext, clock: ElectionClock, exchange: StatementExchange
    ) -> None:
        self._context = context
        self._clock = clock
        self._server_index = context.runtime.server_index
        self._proof_context = compute_key_context(context.manifest.digest, self._server_index)
        self._submitter = RetryingSubmitter(context)
        self._wait_start_times_s: dict[str, float] = {}
        self._dealing_payload: bytes | None = None
        # The dealer set for which the two fields below were computed.
        self._dealers: tuple[int, ...] = ()
        self._key_share: int | None = None
        self._response_payload: bytes | None = None
        self._repair = KeyShareRepair(context)
        exchange.add_source(self._list_drafts)

    def start(self) -> None:
        """Poll the ledger until the election is open and this server has confirmed its share."""
        self._context.runtime.call_later(POLL_INTERVAL_S, self._poll_ledger)

    def get_key_share(self) -> int | None:
        """Return this server's key share, or None if the dealer set is incomplete or invalid."""
        dealings = self._context.state.dealings
        if len(dealings) < self._context.manifest.decryption_threshold:
            return None
        if tuple(dealings) != self._dealers:
            self._dealers = tuple(dealings)
            self._key_share = self._response_payload = None
            self._wait_start_times_s.pop("opening", None)
            try:
                self._key_share = recover_key_share(
                    tuple(dealings.values()),
                    self._server_index,
                    self._context.identity.exchange_key,
                )
            except VerificationError as error:
                logger.warning("%s", error)
        return self._key_share or self._repair.key_share

    def describe_blocker(self) -> str | None:
        """Return what prevents the election from opening, or None once it is open."""
        state, manifest = self._context.state, self._context.manifest
        if state.phase is not Phase.KEY_GENERATION:
            return None
        if len(state.dealings) < manifest.decryption_threshold:
            return (
                f"key generation has {len(state.dealings)} of the {manifest.decryption_threshold} "
                "required dealings; start the servers that are down"
            )
        quorum = compute_opening_quorum(manifest)
        if len(state.confirmed_servers) < quorum:
            return (
                f"{len(state.confirmed_servers)} of the {quorum} required servers have confirmed "
                "their key share; start the servers that are down"
            )
        if names := list_awaited_key_trustees(state):
            return (
                f"the election key waits for the trustees {', '.join(names)}; each must run "
                "`ruvera trustee prove-backup`, and then keep `ruvera trustee run` running"
            )
        if len(state.confirmed_servers) == manifest.server_count:
            return "all servers have confirmed their key share; the ledger has yet to store the key"
        return (
            f"{len(state.confirmed_servers)} of {manifest.server_count} servers have confirmed "
            f"their key share; the opening waits for the others until {OPENING_LEAD_S:g} s before "
            "the opening time"
        )

    def _poll_ledger(self) -> None:
        state = self._context.state
        is_confirmed = self._server_index in state.confirmed_servers
        if state.phase in (Phase.OPEN, Phase.CLOSED) and self.get_key_share() is None:
            self._response_payload = None  # The ledger accepts no complaint after the opening.
            self._repair.request_shares()
            self._context.runtime.call_later(REPAIR_INTERVAL_S, self._poll_ledger)
            return
        if state.phase is not Phase.KEY_GENERATION and (
            is_confirmed or state.phase is not Phase.OPEN
        ):
            return
        self._context.runtime.call_later(POLL_INTERVAL_S, self._poll_ledger)
        if not self._context.replica.is_live:
            return
        if len(state.dealings) < self._context.manifest.decryption_threshold:
            self._submit_dealing()
        # A confirmation is unsigned, so the last dealer can forge one for an invalid share.
        elif not is_confirmed or self.get_key_share() is None:
            self._submit_response()

    def _submit_dealing(self) -> None:
        state, manifest = self._context.state, self._context.manifest
        if self._server_index in state.dealings or self._server_index in state.disqualified_dealers:
            return
        turn_s = DEALING_BYTES_PER_SERVER * manifest.server_count**2 / DEALING_BYTES_PER_S
        delay_s = self._server_index * turn_s
        if self._server_index >= manifest.decryption_threshold:
            delay_s += RESERVE_DEALER_DELAY_S
        if self._has_waited("dealing", delay_s):
            self._dealing_payload = self._dealing_payload or encode_entry(self._create_dealing())
            self._submitter.submit_if_due(self._dealing_payload)

    def _create_dealing(self) -> KeyDealt:
        manifest = self._context.manifest
        exchange_keys = [Point.decode(server.exchange_key) for server in manifest.servers]
        rng = self._context.runtime.rng
        dealing = create_dealing(
            self._proof_context, exchange_keys, manifest.decryption_threshold, rng
        )
        digest = compute_dealing_digest(manifest.digest, self._server_index, dealing)
        signature = self._context.identity.signing_key.sign(digest)
        return KeyDealt(self._server_index, dealing, signature)

    def _submit_response(self) -> None:
        delay_s = self._server_index * CONFIRMATION_INTERVAL_S
        if self.get_key_share() is None or self._has_waited("confirmation", delay_s):
            self._response_payload = self._response_payload or encode_entry(self._create_response())
            self._submitter.submit_if_due(self._response_payload)

    def _create_response(self) -> Entry:
        """Return a confirmation of the key share, or a complaint about one invalid dealing."""
        rng = self._context.runtime.rng
        key_share = self.get_key_share()
        if key_share is not None:
            proof = prove_key_share(self._proof_context, key_share, rng)
            return KeyShareConfirmed(self._server_index, proof)
        for accusation in create_accusations(self._context):
            logger.warning("server %d dealt an invalid key share", accusation.dealer)
            return accusation
        raise InvariantError("the key share is invalid although every dealing is valid")

    def _list_drafts(self) -> Iterator[StatementDraft]:
        state, manifest = self._context.state, self._context.manifest
        if state.phase is not Phase.KEY_GENERATION:
            return
        if (entry := create_opening_entry(state)) is not None:
            is_due = len(state.confirmed_servers) == manifest.server_count or (
                self._has_waited("opening", COMPLAINT_WINDOW_S)
                and self._clock.get_time_until_opening_s() <= OPENING_LEAD_S
            )
            yield StatementDraft(entry, is_due)

    def _has_waited(self, step_name: str, delay_s: float) -> bool:
        """Return whether `delay_s` has passed since the first call with `step_name`."""
        now_s = self._context.runtime.get_monotonic_s()
        return now_s - self._wait_start_times_s.setdefault(step_name, now_s) >= delay_s
