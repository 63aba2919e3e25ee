"""One combined check covers every slot, and its challenge tells a coordinator nothing."""

import pytest
from msgspec.structs import replace

from ruvera.crypto.channel import encrypt_once
from ruvera.crypto.group import encode_points
from ruvera.crypto.sharing import evaluate_commitments
from ruvera.crypto.signing import SigningKey
from ruvera.protocol import digests, frames
from ruvera.protocol.device_state import decode_device_state
from ruvera.protocol.shares import ShareExchange, decode_coefficients, encode_openings
from tests.support.clusters import ScriptedCluster, create_open_ledger, start_voters

SLOT_COUNT = 3
DEALER = 12


@pytest.fixture
def cluster():
    ledger = create_open_ledger(option_count=SLOT_COUNT + 1)
    scripted_cluster = ScriptedCluster(start_voters(ledger, range(12)))
    scripted_cluster.collect_deals()
    return scripted_cluster


def create_exchange(cluster, position):
    ledger, voter = cluster.ledger, cluster.members[position]
    seat = decode_device_state(voter.state).attempt.seat
    key = ledger.state.election_key
    return ShareExchange(key, SLOT_COUNT, seat.cluster, position, seat.pair_keys)


def sign_shares(cluster, shares):
    """Return the deal of DEALER with other `shares`."""
    deal = cluster.deals.deals[DEALER]
    shares_digest = digests.compute_shares_digest(cluster.ledger.manifest, shares)
    coefficients_digest = digests.compute_coefficients_digest(deal.commitments, shares_digest)
    digest = digests.compute_deal_digest(cluster.cluster_id, DEALER, coefficients_digest)
    key = SigningKey(decode_device_state(cluster.members[DEALER].state).attempt.signing_seed)
    return replace(deal, shares=shares, signature=key.sign(digest))


@pytest.mark.parametrize(
    "choose_errors",
    [
        lambda _: (1, 0, 0),
        lambda _: (0, 0, 1),
        lambda _: (0, 1, -1),
        lambda challenge: (-challenge, 1, 0),
    ],
    ids=["first_slot", "last_slot", "zero_sum", "cancelling_under_the_known_challenge"],
)
def test_wrong_share_is_detected_in_any_slot(cluster, choose_errors):
    errors = choose_errors(int.from_bytes(cluster.build_proposal(cluster.members, 1).challenge))
    [share] = create_exchange(cluster, 1).decrypt_shares(cluster.build_proposal([DEALER], 1))
    share = [
        (value + error, blinding) for (value, blinding), error in zip(share, errors, strict=True)
    ]
    key = create_exchange(cluster, 1).pair_keys[DEALER - 1].incoming_share_key
    shares = encrypt_once(key, encode_openings(share)) * 12
    deals = ScriptedCluster(list(cluster.members.values())).deals
    for position, deal in cluster.deals.deals.items():
        deals.add_deal(position, sign_shares(cluster, shares) if position == DEALER else deal)
    frame = deals.build_dealer_commitments(deals.build_draft(tuple(cluster.members)), 1)
    assert cluster.members[1].deliver_frame(frame.proposal) == frames.Complaint(cluster.cluster_id)
    assert cluster.members[1].deliver_frame(frame) == frames.Report(cluster.cluster_id, DEALER)


@pytest.mark.parametrize("challenge", [0, 1, 2**128 - 1])
def test_reply_to_a_chosen_challenge_depends_only_on_public_commitments(cluster, challenge):
    draft = cluster.deals.build_draft(tuple(cluster.members))
    slots = decode_coefficients(draft.commitments, cluster.deals.cluster, SLOT_COUNT)
    commitments = encode_points(
        evaluate_commitments(points, challenge) for points in zip(*slots, strict=True)
    )
    for position, voter in cluster.members.items():
        proposal = cluster.build_proposal(cluster.members, position)
        proposal = replace(proposal, challenge=challenge.to_bytes(frames.CHALLENGE_SIZE))
        assert voter.deliver_frame(proposal) == frames.Complaint(cluster.cluster_id)
        reply = voter.deliver_frame(replace(proposal, commitments=commitments))
        assert isinstance(reply, frames.Confirm)
