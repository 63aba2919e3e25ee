"""Signs postal marks, paper ballots, cancellation requests and approvals for a test ledger."""

from random import Random

from ruvera.election.amendments import sign_postal_marks
from ruvera.election.decision_entries import (
    CancellationRequested,
    OperatorApproved,
    PaperCounted,
    compute_decision_digest,
    compute_waiver_subject,
    sign_decision,
)
from ruvera.election.paper import fill_paper_entry
from tests.support.elections import OFFICER_KEY

REASON = 'Wrong <b>question</b> & "option"; på nytt'


def create_marks(state, voters):
    sequence = state.amendments.next_sequence
    return sign_postal_marks(state.manifest, OFFICER_KEY, sequence, voters, sequence.to_bytes(16))


def sign_as_officer(state, entry):
    return sign_decision(state.manifest.digest, OFFICER_KEY, entry)


def create_paper_entry(state, ballot_count, counts, seed=0):
    entry = PaperCounted(state.recovery_digest, state.amendments.digest, ballot_count)
    arguments = (entry, counts, state.ballot_count, Random(seed))
    return sign_as_officer(state, fill_paper_entry(state.manifest, state.election_key, *arguments))


def create_request(state, reason=REASON):
    sequence = state.decisions.request_count + 1
    return sign_as_officer(state, CancellationRequested(state.recovery_digest, sequence, reason))


def create_approvals(configuration, state, servers):
    """Return the approvals of the current request to cancel, or else of the paper waiver."""
    digest, request = state.manifest.digest, state.decisions.request
    subject = compute_waiver_subject(state.recovery_digest)
    if request is not None:
        subject = compute_decision_digest(digest, request)
    identities = configuration.identities
    return [
        sign_decision(digest, identities[server].signing_key, OperatorApproved(subject, server))
        for server in servers
    ]
