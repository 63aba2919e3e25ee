"""Bugs that are patched into the product to show that the simulation's checks can fail."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any
from unittest.mock import patch

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.log import Log
from ruvera.consensus.rejoin import Incarnations
from ruvera.consensus.store import LedgerStore
from ruvera.election.entries import Entry, Rejection, SubtotalCommitted, Verdict
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import RECEIPT_VERSION, Receipt
from ruvera.ledger.rules import clusters
from ruvera.node.gateway.ledger_events import LedgerEvents
from ruvera.protocol import frames
from ruvera.protocol.device import Device
from ruvera.protocol.member import Member
from tests.support.malicious_replica import skip_rejoin

Patch = AbstractContextManager[object]


def _wrap_function(owner: object, name: str, wrapper: Callable[..., Any]) -> Patch:
    """Replace `owner.name` with `wrapper`, whose first argument is the original function."""
    original = getattr(owner, name)
    return patch.object(owner, name, lambda *arguments: wrapper(original, *arguments))


def acknowledge_before_fsync() -> Patch:
    def call_at_once(store: LedgerStore, callback: Callable[[], None]) -> None:
        store.flush_writes()
        callback()

    return patch.object(LedgerStore, "call_when_durable", call_at_once)


def commit_with_minority() -> Patch:
    return patch.object(Manifest, "quorum", property(lambda manifest: manifest.disk_majority - 1))


def issue_receipt_for_rejected_entry() -> Patch:
    def handle_entry(
        original: Callable, events: LedgerEvents, index: int, entry: Entry, verdict: Verdict
    ) -> None:
        original(events, index, entry, verdict)
        context = events._context
        for voter in entry.subtotal.voter_indexes if isinstance(entry, SubtotalCommitted) else ():
            for cast in list(events._casts.by_voter.get(voter, ())):
                proven = context.replica.prove_entry(index)
                receipt = Receipt(RECEIPT_VERSION, context.manifest.digest, voter, proven)
                cast.session.finish(frames.Counted(receipt))

    return _wrap_function(LedgerEvents, "_handle_subtotal", handle_entry)


@contextmanager
def vote_before_rejoin() -> Iterator[None]:
    """Trust the disk after a restart, as plain Raft does."""

    def initialize_context(original: Callable, context: ReplicaContext, *arguments: Any) -> None:
        original(context, *arguments)
        skip_rejoin(context, b"nonce")

    with (
        _wrap_function(ReplicaContext, "__init__", initialize_context),
        patch.object(Incarnations, "is_current", lambda *_: True),
        patch.object(Log, "get_nonce", lambda *_: b"nonce"),
    ):
        yield


def omit_overlap_check() -> Patch:
    def _check_membership(original: Callable, *arguments: Any) -> Rejection | None:
        rejection = original(*arguments)
        return None if rejection is Rejection.VOTER_NOT_RESERVED else rejection

    return _wrap_function(clusters, "_check_membership", _check_membership)


def confirm_two_sets() -> Patch:
    def confirm_set(original: Callable, member: Member, proposal: frames.Proposal) -> object:
        member.seat.confirmed_positions = None
        return original(member, proposal)

    return _wrap_function(Member, "confirm_set", confirm_set)


@contextmanager
def omit_freshness_rule() -> Iterator[None]:
    """Let a device forget its sum, and so deposit as exclusive without a reserve certificate."""

    def start_attempt(original: Callable, device: Device) -> None:
        device._state.exposure_count = 0
        original(device)

    with (
        _wrap_function(Device, "_start_attempt", start_attempt),
        patch("ruvera.node.gateway.gateway.ReserveCertifier.get_certificate", lambda _: b""),
        patch("ruvera.protocol.depositor.EARLIEST_DEPOSIT_S", 10),
    ):
        yield


PLANTED_BUGS: dict[str, Callable[[], Patch]] = {
    function.__name__: function
    for function in (
        acknowledge_before_fsync,
        commit_with_minority,
        issue_receipt_for_rejected_entry,
        vote_before_rejoin,
        omit_overlap_check,
        confirm_two_sets,
        omit_freshness_rule,
    )
}
