"""Whole clusters with many questions: their count, their sizes and their prepared values."""

from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import astuple

from ruvera.crypto.group import POINT_SIZE, split_points
from ruvera.election.limits import MAX_CLUSTER_SIZE, compute_max_subtotal_bytes, compute_threshold
from ruvera.node.lobby.messages import StartCluster, Ticket
from ruvera.protocol import frames, sizes
from ruvera.protocol.device_state import decode_device_state
from ruvera.protocol.evidence import verify_evidence
from ruvera.serialization import encode
from tests.support.clusters import LocalVoter, ScriptedCluster, create_open_ledger, create_welcome
from tests.support.questions import (
    BOUNDED,
    LARGEST,
    YES_NO,
    build_question,
    count_answers,
    generate_answers,
)
from tests.support.strategies import reproducible, rngs


@st.composite
def draw_question(draw):
    option_count = draw(st.integers(2, 9))
    exclusive_options = draw(
        st.sets(st.integers(0, option_count - 1), max_size=min(2, option_count - 1))
    )
    max_choices = draw(st.integers(1, option_count - len(exclusive_options)))
    min_choices = draw(st.integers(0, max_choices))
    return build_question(option_count, min_choices, max_choices, tuple(sorted(exclusive_options)))


def run_cluster(questions, member_count, rng):
    """Return a committed cluster and its members' answers."""
    ledger = create_open_ledger(questions=questions)
    voters = [LocalVoter(ledger, index) for index in range(member_count)]
    ballots = [generate_answers(questions, rng) for _ in voters]
    for voter, answers in zip(voters, ballots, strict=True):
        voter.cast_ballot(answers)
    cluster = ScriptedCluster(voters)
    cluster.assemble_subtotal()
    cluster.commit_subtotal()
    return cluster, ballots


@settings(reproducible, max_examples=8)
@given(st.lists(draw_question(), min_size=1, max_size=4).map(tuple), st.integers(10, 12), rngs)
def test_generated_election_agrees_with_a_plain_count(questions, member_count, rng):
    cluster, ballots = run_cluster(questions, member_count, rng)
    ledger = cluster.ledger
    key = ledger.state.election_key
    verify_evidence(ledger.manifest, key, cluster.subtotal, cluster.evidence, cluster.electorate)
    ledger.close_election()
    ledger.decrypt_total()
    assert ledger.state.tally.counts == count_answers(questions, ballots)


@pytest.mark.parametrize("questions", [YES_NO, BOUNDED], ids=["yes_no", "bounded"])
def test_largest_cluster_fits_every_limit(questions):
    cluster, _ = run_cluster(questions, MAX_CLUSTER_SIZE, Random(0))
    manifest, voter, max_index = cluster.ledger.manifest, cluster.members[1], 2**31 - 1
    for frame in voter.traffic:
        is_from_device = isinstance(frame, frames.DeviceFrame)
        device_limit = sizes.compute_max_device_frame_bytes(manifest)
        assert len(encode(frame)) <= (
            device_limit if is_from_device else frames.MAX_SERVER_FRAME_BYTES
        )
    ticket = Ticket(voter.join, bytes(32), *[max_index] * 4)
    assert len(encode(ticket)) <= sizes.compute_max_join_bytes(manifest)
    start = StartCluster(bytes(32), (ticket,) * MAX_CLUSTER_SIZE)
    for part in (start, cluster.draft, cluster.completion):
        assert len(encode(part)) <= sizes.compute_max_roster_bytes(manifest)
    assert len(cluster.ledger.log[-1][0]) <= compute_max_subtotal_bytes(manifest)


def test_largest_server_frame_of_the_largest_ballot_fits_the_limit():
    manifest = create_open_ledger(questions=LARGEST).manifest
    commitments = bytes(POINT_SIZE * compute_threshold(MAX_CLUSTER_SIZE))
    positions = tuple(range(1, MAX_CLUSTER_SIZE + 1))
    shares = bytes(MAX_CLUSTER_SIZE * sizes.compute_share_size(manifest))
    frame = frames.Proposal(bytes(32), positions, shares, commitments)
    assert len(encode(frame)) <= frames.MAX_SERVER_FRAME_BYTES


def test_stored_choice_has_one_length_for_all_answers():
    ledger, lengths = create_open_ledger(questions=BOUNDED), set()
    for answers in ([[6], [0, 1], []], [[0, 1, 2, 3], [1, 2], [0, 1]]):
        voter = LocalVoter(ledger, 0)
        voter.cast_ballot(answers)
        lengths.add((len(decode_device_state(voter.state).encrypted_choice), len(voter.state)))
    assert len(lengths) == 1


def test_running_device_uses_its_prepared_values_once_and_stores_none():
    ledger, answers = create_open_ledger(questions=BOUNDED), [[6], [0, 1], []]
    voters = [LocalVoter(ledger, index) for index in range(10)]
    device = voters[0].load_device()
    voters[0].load_device = lambda: device
    device.handle_frame(encode(create_welcome(ledger)))
    prepared, polynomial = device._prepared_join.ballot, device._prepared_polynomial
    secrets = [prepared._nonces.opening[-1], *prepared._pad.opening, *polynomial._coefficients[0]]
    for voter in voters:
        voter.cast_ballot(answers)
    assert voters[0].join.ballot.sealed_pad == prepared._pad.sealed_pad
    states, ballots, commitments = [voters[0].state], [], []
    for seed in range(2):
        cluster = ScriptedCluster(voters, seed)
        cluster.collect_deals()
        states.append(voters[0].state)
        ballots.append(voters[0].join.ballot)
        commitments.append(set(split_points(cluster.deals.deals[1].commitments, 7)))
        cluster.abort_cluster(cluster.collect_dissolves())
    assert polynomial._commitments[0].encode() in commitments[0]
    assert not commitments[0] & commitments[1]
    assert not set(astuple(ballots[0])) & set(astuple(ballots[1]))
    assert not any(secret.to_bytes(32) in state for secret in secrets for state in states)
