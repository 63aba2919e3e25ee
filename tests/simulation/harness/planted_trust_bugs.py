"""Each of these removes one rule of trust between servers from the product."""

from collections.abc import Iterator
from contextlib import contextmanager
from operator import attrgetter
from unittest.mock import patch

from ruvera.election.checkpoint import QuorumKind, count_required_signers
from ruvera.election.entries import Verdict
from ruvera.election.manifest import Manifest
from tests.simulation.harness.planted_bugs import Patch


def adopt_fetched_verdicts() -> Patch:
    return patch(
        "ruvera.consensus.catch_up.list_trusted_records", lambda reply: list(reply.records)
    )


def _count_signers_of_a_view(manifest: Manifest, kind: QuorumKind) -> int:
    return 1 if kind is QuorumKind.MEMBERS else count_required_signers(manifest, kind)


def follow_unelected_leader() -> Patch:
    return patch("ruvera.consensus.safety.count_required_signers", _count_signers_of_a_view)


def accept_f_attesters() -> Patch:
    return patch(
        "ruvera.ledger.rules.admissibility.compute_attester_count", attrgetter("fault_limit")
    )


def commit_with_majority() -> Patch:
    return patch("ruvera.election.manifest.Manifest.quorum", property(attrgetter("disk_majority")))


def keep_censoring_leader() -> Patch:
    return patch("ruvera.consensus.submissions.Submissions.handle_tick", lambda _: None)


def abort_without_consent() -> Patch:
    return patch("ruvera.ledger.rules.clusters.judge_statements", lambda *_: Verdict())


@contextmanager
def open_with_majority() -> Iterator[None]:
    compute_quorum = attrgetter("disk_majority")
    with (
        patch("ruvera.ledger.rules.keys.compute_opening_quorum", compute_quorum),
        patch("ruvera.node.lifecycle.key_generation.compute_opening_quorum", compute_quorum),
    ):
        yield


def keep_superseded_process() -> Patch:
    return patch("ruvera.consensus.rejoin.Incarnations.is_superseded", lambda *_: False)


PLANTED_TRUST_BUGS = {
    function.__name__: function
    for function in (
        adopt_fetched_verdicts,
        follow_unelected_leader,
        accept_f_attesters,
        commit_with_majority,
        keep_censoring_leader,
        abort_without_consent,
        open_with_majority,
        keep_superseded_process,
    )
}
