"""The effects of amendments, recoveries, paper ballots and the decryption."""

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.threshold import (
    combine_decryption_shares,
    remove_key_part,
)
from ruvera.election.amendments import Amended, AmendmentKind
from ruvera.election.decision_entries import (
    PaperCounted,
)
from ruvera.election.entries import (
    Recovered,
)
from ruvera.election.paper import add_public_counts, sum_paper_ballots
from ruvera.election.result import build_tally
from ruvera.errors import VerificationError
from ruvera.ledger.effects import clusters
from ruvera.ledger.state import ElectionState, Phase, Recovery
from ruvera.ledger.ticks import GraceTicks


def count_paper(state: ElectionState, entry: PaperCounted) -> None:
    state.decisions = state.decisions.add_paper(entry)
    if entry.ballots and state.election_key is not None:
        ciphertexts = sum_paper_ballots(state.manifest, state.election_key, entry)
        state.encrypted_total.add_subtotal(ciphertexts)


def record_recovery(state: ElectionState, entry: Recovered) -> None:
    state.decisions = state.decisions.discard_pending()
    signers = sorted(item.server_index for item in entry.statements)
    fields = (state.recovery_digest, entry.term, entry.index, entry.nonce)
    state.retired_digests.update([state.recovery_digest, *state.reported_digests])
    state.retired_roots.update(state.reported_roots)
    # So a replayed entry cannot yield a digest that it retires, nor fit an old VotingResumed.
    state.recovery_digest = hash_fields("recoveries", *fields, *state.reported_digests)
    state.reported_digests = []
    state.recoveries.append(Recovery(state.size, tuple(signers), state.recovery_digest))
    # Clearing a fallback check could reopen a total whose root the servers have signed.
    if not state.is_online_total_final:
        state.deposits.pending.clear_checks()
        state.deposits.reopen_pages(state.recovery_digest)
        for cluster_id, cluster in list(state.open_clusters.items()):
            clusters.end_cluster(state, cluster_id, cluster.reserved_voters, is_exposing=True)
    is_amendable = state.manifest.officer_key is not None and state.grace_ended_index is None
    if is_amendable:
        state.unconfirmed_recovery, state.is_officer_waived = entry, False


def apply_amendment(state: ElectionState, entry: Amended) -> None:
    state.amendments.append(entry)
    state.amendment_indexes.append(state.size)
    state.refused_amendments.clear()
    update_prefix_digest(state)
    if entry.kind is AmendmentKind.ADD:
        state.voters.add_voter()
    elif entry.kind is AmendmentKind.EXTEND:
        state.grace_started_index, state.grace_ballot_count = None, 0
        state.grace_ticks = GraceTicks()
        state.turnout.extend_period(entry.closes_at_s)


def update_prefix_digest(state: ElectionState) -> None:
    election_key = state.election_key.encode() if state.election_key else b""
    state.prefix_digest = hash_fields("ledger-prefix", election_key, state.amendments.digest)


def decrypt_total(state: ElectionState) -> None:
    """Set `tally`, or `decryption_error` if a forged subtotal made the sum impossible."""
    total = state.encrypted_total.get_ciphertexts()
    if state.manifest.has_trustee_key:
        total = tuple(remove_key_part(total, state.trustee_key.decryption_shares))
    try:
        count = state.encrypted_ballot_count
        values = combine_decryption_shares(total, state.decryption_shares, count)
        tally = build_tally(state.manifest, values, count)
        state.tally = add_public_counts(tally, state.report_paper())
    except VerificationError as error:
        state.decryption_error = str(error)
        return
    state.phase = Phase.DECRYPTED
