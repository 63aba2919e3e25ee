"""The rules that accepted or rejected each entry of versions 1 to 4.

A `_judge_*` function returns a verdict, a rejection, or None to accept. It rejects a forged value
by raising VerificationError. The order of the checks decides which rejection is recorded.
"""

from collections import Counter
from collections.abc import Callable, Collection
from math import ceil
from typing import Any

from msgspec.structs import replace

from ruvera.archive import entries as stored
from ruvera.archive.amendments import StoredAmendment, find_conflict, verify_amendment
from ruvera.archive.cluster import (
    decode_certificate,
    get_commitment_digest_size,
    is_dissolved,
    verify_roster,
)
from ruvera.archive.exposure import MIN_SET_SIZE, is_balanced
from ruvera.archive.state import ArchivedState
from ruvera.crypto import threshold
from ruvera.crypto.elgamal import encode_ciphertexts
from ruvera.crypto.group import Point, decode_points
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import verify_signature
from ruvera.election import entries
from ruvera.election.amendments import AmendmentKind, VotingResumed, compute_resumption_digest
from ruvera.election.checkpoint import verify_server_signature, verify_server_signatures
from ruvera.election.entries import Verdict, compute_key_context, convert_to_ms
from ruvera.errors import VerificationError
from ruvera.ledger.rules.indexes import verify_indexes
from ruvera.ledger.state import Phase
from ruvera.serialization import encode

_MAX_OPEN_CLUSTER_COUNT = 500


def judge_entry(state: ArchivedState, entry: stored.Entry | None, version: int) -> Verdict:
    """Return the verdict on the next entry of `state`. None is a malformed payload."""
    is_consensus_entry = version == 2 and isinstance(entry, stored.ConsensusEntry)
    if entry is None or (version < state.min_version and not is_consensus_entry):
        return stored.MALFORMED
    phases, judge = _RULES[type(entry)]
    if version == 1 and isinstance(entry, entries.KeyShareConfirmed):
        phases = _KEY_GENERATION
    if state.phase not in phases:
        return Verdict("wrong_phase")
    try:
        verdict = judge(state, entry, version)
    except VerificationError:
        return Verdict("verification_failed")
    return verdict if isinstance(verdict, Verdict) else Verdict(verdict)


def _hash_message(state: ArchivedState, name: str, version: int, *fields: bytes | int) -> bytes:
    return hash_fields(name if version < 3 else f"{name}-{version}", state.manifest.digest, *fields)


def _verify_signer(state: ArchivedState, entry: Any, version: int, signer: int) -> None:
    digest = _hash_message(state, "entry", version, encode(replace(entry, signature=b"")))
    verify_server_signature(state.manifest, signer, digest, entry.signature)


def _judge_statements(state: ArchivedState, entry: Any, version: int, quorum: int) -> str | None:
    if len(entry.statements) < quorum:
        return "no_quorum"
    digest = _hash_message(state, "statement", version, encode(replace(entry, statements=())))
    if version == 1:
        digest = hash_fields("close", state.manifest.digest)
    verify_server_signatures(state.manifest, digest, entry.statements, quorum)
    return None


# Recoveries and amendments.


def _judge_recovered(state: ArchivedState, entry: stored.Recovered, _version: int) -> str | None:
    manifest = state.manifest
    if entry.index != state.size or (manifest.version == 3 and entry.term < state.term):
        return "duplicate"
    quorum = manifest.quorum if manifest.version == 3 else manifest.disk_majority
    digest = hash_fields("recovery", manifest.digest, entry.term, entry.index)
    verify_server_signatures(manifest, digest, entry.statements, quorum)
    return None


def _judge_resumption(state: ArchivedState, entry: VotingResumed, _version: int) -> str | None:
    if not state.is_awaiting_officer or entry.recovery_digest != state.recovery_digest:
        return "wrong_phase"
    digest = compute_resumption_digest(state.manifest.digest, entry)
    verify_signature(state.manifest.officer_key or b"", digest, entry.signature)
    return "wrong_sequence" if len(state.amendments.entries) < entry.amendment_count else None


def _judge_waiver(state: ArchivedState, entry: entries.OfficerWaived, version: int) -> str | None:
    if not _is_grace_blocked(state) or entry.recovery_digest != state.recovery_digest:
        return "wrong_phase"
    return _judge_statements(state, entry, version, state.manifest.quorum)


def _judge_amendment(state: ArchivedState, entry: StoredAmendment, _version: int) -> str | None:
    verify_amendment(state.manifest, entry)
    if conflict := find_conflict(state.amendments, entry):
        return conflict
    if state.grace_ended_at_s is not None:
        return "grace_ended"
    if entry.kind in (AmendmentKind.EXTEND, AmendmentKind.ADD) or state.voters.is_free(
        entry.voter_index
    ):
        return None
    return (
        "voter_reserved" if state.get_receipt_index(entry.voter_index) is None else "voter_counted"
    )


# Key generation and decryption.


def _judge_dealing(state: ArchivedState, entry: entries.KeyDealt, version: int) -> str | None:
    manifest, dealer = state.manifest, entry.dealer
    if dealer in state.dealings or dealer in state.disqualified_dealers:
        return "duplicate"
    if len(state.dealings) >= manifest.decryption_threshold:
        return "dealer_set_full"
    digest = _hash_message(state, "key-dealing", version, dealer, encode(entry.dealing))
    verify_server_signature(manifest, dealer, digest, entry.signature)
    context = compute_key_context(manifest.digest, dealer)
    threshold.verify_dealing(
        context, entry.dealing, manifest.server_count, manifest.decryption_threshold
    )
    return None


def _judge_accusation(
    state: ArchivedState, entry: entries.DealerAccused, _version: int
) -> str | None:
    manifest, accuser = state.manifest, entry.accuser
    if entry.dealer not in state.dealings:
        return "unknown_dealer"
    verify_indexes([accuser], manifest.server_count)
    context, dealing = compute_key_context(manifest.digest, accuser), state.dealings[entry.dealer]
    exchange_key = Point.decode(manifest.servers[accuser].exchange_key)
    threshold.verify_complaint(context, dealing, accuser, exchange_key, entry.complaint)
    return None


def _judge_key_share(
    state: ArchivedState, entry: entries.KeyShareConfirmed, _version: int
) -> str | None:
    if entry.server in state.confirmed_servers:
        return "duplicate"
    context = compute_key_context(state.manifest.digest, entry.server)
    threshold.verify_key_share(context, _get_verification_key(state, entry.server), entry.proof)
    return None


def _judge_opening(state: ArchivedState, entry: stored.ElectionOpened, version: int) -> str | None:
    manifest = state.manifest
    region_sizes = Counter(server.region for server in manifest.servers).values()
    counts = [
        ceil(2 * manifest.server_count / 3),
        *(manifest.server_count - size for size in region_sizes),
    ]
    quorum = min(count for count in counts if count >= manifest.decryption_threshold)
    if version > 1:
        quorum = max(quorum, manifest.decryption_threshold + manifest.fault_limit)
    if len(state.confirmed_servers) < quorum:
        return "no_quorum"
    if entry.election_key != _get_joint_key(state).public_key.encode():
        return "verification_failed"
    return (
        None if version == 1 else _judge_statements(state, entry, version, manifest.fault_limit + 1)
    )


def _judge_decryption(
    state: ArchivedState, entry: entries.DecryptionShared, _version: int
) -> str | None:
    if entry.server in state.decryption_shares:
        return "duplicate"
    context = compute_key_context(state.manifest.digest, entry.server)
    total, key = state.encrypted_total.get_ciphertexts(), _get_verification_key(state, entry.server)
    threshold.verify_decryption_share(context, total, key, entry.share)
    return None


def _get_joint_key(state: ArchivedState) -> threshold.JointKey:
    if len(state.dealings) < state.manifest.decryption_threshold:
        raise VerificationError("the dealer set is incomplete")
    return threshold.combine_dealings(tuple(state.dealings.values()))


def _get_verification_key(state: ArchivedState, server_index: int) -> Point:
    verify_indexes([server_index], state.manifest.server_count)
    return _get_joint_key(state).get_verification_key(server_index)


# Clusters.


def _judge_cluster_opening(
    state: ArchivedState, entry: stored.ClusterOpened, version: int
) -> Verdict | str:
    coordinator, voters = entry.coordinator, entry.voter_indexes
    if version == 3:
        _verify_signer(state, entry, version, coordinator)
    if entry.cluster_id in state.open_clusters or entry.cluster_id in state.cluster_end_indexes:
        return "duplicate"
    if state.grace_ended_at_s is not None:
        return "wrong_phase"
    if state.is_awaiting_officer:
        return "awaiting_officer"
    verify_indexes([max(coordinator, entry.lobby or 0)], state.manifest.server_count)
    verify_indexes(entry.holders, state.manifest.server_count)
    verify_indexes(voters, state.amendments.index_count)
    if coordinator in state.failure_scores.suspended_servers:
        return "suspended"
    if state.opening_counts[coordinator] >= _MAX_OPEN_CLUSTER_COUNT:
        return "too_many_clusters"
    unreserved = state.voters.select_taken_voters(voters).union(
        state.amendments.keyless_voters.intersection(voters),
        state.failed_reservations.list_barred_voters(coordinator, voters),
    )
    return Verdict(unreserved_voters=tuple(voter for voter in voters if voter in unreserved))


def _judge_reassignment(
    state: ArchivedState, entry: entries.ClusterReassigned, version: int
) -> str | None:
    if version > 1:
        _verify_signer(state, entry, version, state.leader)
    if entry.cluster_id in state.cluster_end_indexes:
        return "cluster_not_open"
    verify_indexes([entry.coordinator], state.manifest.server_count)
    cluster = state.open_clusters.get(entry.cluster_id)
    if cluster is None and state.grace_ended_at_s is not None:
        return "wrong_phase"
    return None if entry.epoch == (cluster.epoch if cluster else 0) + 1 else "wrong_epoch"


def _judge_subtotal(
    state: ArchivedState, entry: stored.SubtotalCommitted, version: int
) -> str | None:
    if version == 3:
        _verify_attestations(state, entry, version)
    voters = entry.subtotal.voter_indexes
    verify_indexes(voters, state.amendments.index_count)
    if (cluster := state.open_clusters.get(entry.subtotal.cluster_id)) is None:
        return "cluster_not_open"
    if len(voters) < MIN_SET_SIZE:
        return "set_too_small"
    if not set(voters) <= set(cluster.reserved_voters):
        return "voter_not_reserved"
    if version == 3:
        return None if entry.prefix_digest == cluster.prefix_digest else "wrong_prefix"
    counts = [state.exposures.counts[voter] for voter in voters]
    if counts.count(0) < MIN_SET_SIZE or (version == 2 and not is_balanced(counts)):
        return "too_few_unexposed"
    _verify_attestations(state, entry, version)
    return None


def _verify_attestations(
    state: ArchivedState, entry: stored.SubtotalCommitted, version: int
) -> None:
    manifest, subtotal = state.manifest, entry.subtotal
    digests = [item for item in (entry.completion_digest, entry.prefix_digest) if item is not None]
    attesters = {item.server_index for item in entry.attestations}
    digests_size = get_commitment_digest_size(manifest) * len(subtotal.voter_indexes)
    if (
        (version == 3 and len(digests) < 2)
        or (version > 1 and not attesters <= set(entry.holders))
        or len(subtotal.commitment_digests) != digests_size
    ):
        raise VerificationError("the subtotal is malformed")
    verify_indexes(entry.holders, manifest.server_count)
    decode_points(subtotal.ciphertexts, 2 * manifest.slot_count)
    required_count = max(
        min(3, manifest.disk_majority), 0 if version == 1 else manifest.fault_limit + 1
    )
    digest = _hash_message(state, "subtotal", version, encode(subtotal), *digests)
    verify_server_signatures(manifest, digest, entry.attestations, required_count)


def _judge_abort_request(
    state: ArchivedState, entry: stored.AbortRequested, version: int
) -> str | None:
    if (cluster := state.open_clusters.get(entry.cluster_id)) is None:
        return "cluster_not_open"
    if entry.cluster_id in state.abort_requests:
        return "duplicate"
    _verify_signer(state, entry, version, entry.requester)
    return None if entry.requester in (cluster.coordinator, state.leader) else "verification_failed"


def _judge_abort(
    state: ArchivedState, entry: stored.ClusterAborted, version: int
) -> Verdict | str | None:
    if entry.cluster_id not in state.open_clusters:
        return "cluster_not_open"
    if is_dissolved(state.manifest, entry.cluster_id, entry.dissolve_proof):
        return Verdict(is_dissolved=True)
    return (
        None
        if version == 1
        else _judge_statements(state, entry, version, state.manifest.fault_limit + 1)
    )


def _judge_roster(state: ArchivedState, entry: stored.RosterRecorded, _version: int) -> str | None:
    if (open_cluster := state.open_clusters.get(entry.cluster_id)) is None:
        return "cluster_not_open"
    if open_cluster.recorded_voters:
        return "duplicate"
    cluster = verify_roster(state.manifest, entry.roster)
    is_valid = (cluster.cluster_id, cluster.voters) == (entry.cluster_id, entry.voter_indexes)
    return None if is_valid else "verification_failed"


def _judge_exposure_proof(
    state: ArchivedState, entry: stored.ExposureProved, _version: int
) -> str | None:
    if (open_cluster := state.open_clusters.get(entry.cluster_id)) is None:
        return "cluster_not_open"
    if open_cluster.proof and (open_cluster.proof.certificate or not entry.certificate):
        return "duplicate"
    cluster = verify_roster(state.manifest, entry.roster)
    voters = cluster.voters
    if entry.certificate:
        certificate = decode_certificate(entry.certificate)
        has_surplus = not set(voters) >= set(open_cluster.reserved_voters)
        if certificate.macs or certificate.permits or (has_surplus and not open_cluster.proof):
            return "verification_failed"
        cluster.verify_set(certificate.positions)
        cluster.verify_confirmations(certificate.positions, certificate.signatures)
        voters = tuple(voters[position - 1] for position in certificate.positions)
    is_valid = (cluster.cluster_id, voters) == (entry.cluster_id, entry.voter_indexes)
    return None if is_valid else "verification_failed"


# The grace and the close.


def _is_grace_blocked(state: ArchivedState) -> bool:
    return state.is_awaiting_officer and not state.is_officer_waived


def _judge_downtime(
    state: ArchivedState, entry: stored.DowntimeReported, version: int
) -> str | None:
    if state.grace_ended_at_s is not None:
        return "wrong_phase"
    if entry.sequence != state.outage_log.report_counts[entry.server]:
        return "duplicate"
    if entry.started_at_ms >= entry.ended_at_ms:
        return "wrong_time"
    _verify_signer(state, entry, version, entry.server)
    return None


def _judge_grace_start(
    state: ArchivedState, entry: stored.GraceStarted, version: int
) -> str | None:
    if state.has_grace_started:
        return "duplicate"
    if _is_grace_blocked(state):
        return "awaiting_officer"
    if entry.closes_at_ms != convert_to_ms(state.amendments.closes_at_s):
        return "wrong_time"
    return _judge_statements(state, entry, version, state.manifest.disk_majority)


def _judge_grace_end(state: ArchivedState, entry: stored.GraceEnded, version: int) -> str | None:
    if not state.has_grace_started:
        return "wrong_phase"
    if state.grace_ended_at_s is not None:
        return "duplicate"
    if _is_grace_blocked(state):
        return "awaiting_officer"
    end_s = state.outage_log.compute_grace_end_s(state.amendments.closes_at_s)
    if entry.ended_at_ms != convert_to_ms(end_s):
        return "wrong_time"
    return _judge_statements(state, entry, version, state.manifest.disk_majority)


def _judge_close(
    state: ArchivedState, entry: stored.ClosePrepared | stored.ElectionClosed, version: int
) -> str | None:
    manifest, prepared_term = state.manifest, state.prepared_term
    if version == 1:
        return _judge_statements(state, entry, version, manifest.disk_majority)
    if version == 2 and isinstance(entry, stored.ElectionClosed):
        if prepared_term is None:
            return "wrong_phase"
    elif state.grace_ended_at_s is None or state.open_clusters:
        return "wrong_phase"
    elif version == 2 and prepared_term is not None and entry.term <= prepared_term:
        return "duplicate"
    total = encode_ciphertexts(state.encrypted_total.get_ciphertexts())
    fields = (state.election_key, total, state.ballot_count, state.amendments.member_count)
    if entry.root != hash_fields("closing-root", *fields):
        return "wrong_root"
    quorum = manifest.quorum if version == 3 else _compute_version_2_quorum(state, entry.statements)
    return _judge_statements(state, entry, version, quorum)


def _compute_version_2_quorum(state: ArchivedState, statements: entries.Statements) -> int:
    """Return the quorum of all servers, or 0 if enough signers of the latest recovery signed."""
    manifest, servers = state.manifest, set(state.recoveries[-1][1] if state.recoveries else ())
    recovered_quorum = max(manifest.disk_majority, len(servers) // 2 + manifest.fault_limit + 1)
    if len(servers & {item.server_index for item in statements}) >= recovered_quorum:
        return 0
    return (manifest.server_count + 2 * manifest.fault_limit) // 2 + 1


_KEY_GENERATION = (Phase.KEY_GENERATION,)
_OPEN = (Phase.OPEN,)
_Judge = Callable[[ArchivedState, Any, int], Verdict | str | None]
_RULES: dict[type[stored.Entry], tuple[Collection[Phase], _Judge]] = {
    entries.TermStarted: (tuple(Phase), lambda *_: None),
    stored.Rejoined: (tuple(Phase), lambda *_: None),
    stored.Recovered: (tuple(Phase), _judge_recovered),
    VotingResumed: (_KEY_GENERATION + _OPEN, _judge_resumption),
    entries.OfficerWaived: (_OPEN, _judge_waiver),
    StoredAmendment: (_KEY_GENERATION + _OPEN, _judge_amendment),
    entries.KeyDealt: (_KEY_GENERATION, _judge_dealing),
    entries.DealerAccused: (_KEY_GENERATION, _judge_accusation),
    entries.KeyShareConfirmed: (_KEY_GENERATION + _OPEN, _judge_key_share),
    stored.ElectionOpened: (_KEY_GENERATION, _judge_opening),
    stored.ClusterOpened: (_OPEN, _judge_cluster_opening),
    entries.ClusterReassigned: (_OPEN, _judge_reassignment),
    stored.SubtotalCommitted: (_OPEN, _judge_subtotal),
    stored.AbortRequested: (_OPEN, _judge_abort_request),
    stored.ClusterAborted: (_OPEN, _judge_abort),
    stored.RosterRecorded: (_OPEN, _judge_roster),
    stored.ExposureProved: (_OPEN, _judge_exposure_proof),
    stored.DowntimeReported: (_OPEN, _judge_downtime),
    stored.GraceStarted: (_OPEN, _judge_grace_start),
    stored.GraceEnded: (_OPEN, _judge_grace_end),
    stored.ClosePrepared: (_OPEN, _judge_close),
    stored.ElectionClosed: (_OPEN, _judge_close),
    entries.DecryptionShared: ((Phase.CLOSED,), _judge_decryption),
}
