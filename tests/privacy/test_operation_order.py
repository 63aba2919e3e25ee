"""What the sequence of a device's curve operations reveals about its choice."""

import sys
from math import ceil
from random import Random
from unittest.mock import Mock

import pytest

from ruvera.crypto import ballot, group
from ruvera.crypto.commitments import CommitmentKey
from ruvera.election.ballot_layout import BallotLayout
from tests.support.questions import BOUNDED, YES_NO, build_question, generate_answers

each_ballot = pytest.mark.parametrize("questions", [YES_NO, (build_question(8),), BOUNDED])


def list_choices(questions):
    rng = Random(0)
    return sorted({generate_answers(questions, rng) for _ in range(20)})


def prepare_ballot(monkeypatch, layout):
    """Return the prepared ballot of a new device, which has no tables."""
    monkeypatch.setattr(
        "ruvera.crypto.commitments.derive_generator", group.derive_generator.__wrapped__
    )
    key = CommitmentKey(group.multiply_base(7), layout.witness_size)
    return ballot.PreparedBallot(key, layout.constraints, bytes(32), Random(0))


def record_curve_calls(monkeypatch, layout, choice):
    """Return the name and the summand count of each libsecp256k1 call after the click."""
    prepared = prepare_ballot(monkeypatch, layout)
    library = Mock(wraps=group.lib, SECP256K1_EC_UNCOMPRESSED=group.lib.SECP256K1_EC_UNCOMPRESSED)
    with monkeypatch.context() as patch:
        patch.setattr(group, "lib", library)
        prepared.seal_slots(layout.encode_answers(choice))
    return [
        (name, arguments[-1] if name.endswith("combine") else None)
        for name, arguments, _ in library.method_calls
    ]


@each_ballot
def test_every_choice_makes_the_same_curve_calls(monkeypatch, questions):
    layout = BallotLayout(questions)
    first_calls, *other_calls = (
        record_curve_calls(monkeypatch, layout, choice) for choice in list_choices(questions)
    )
    assert ("secp256k1_ecdh", None) in first_calls
    assert ("secp256k1_ec_pubkey_tweak_mul", None) not in first_calls
    assert other_calls and all(calls == first_calls for calls in other_calls)


@each_ballot
def test_every_choice_computes_with_integers_of_the_same_size(monkeypatch, questions):
    layout, prove_validity = BallotLayout(questions), Mock(wraps=ballot.prove_validity)
    monkeypatch.setattr(ballot, "prove_validity", prove_validity)
    for choice in list_choices(questions):
        prepare_ballot(monkeypatch, layout).seal_slots(layout.encode_answers(choice))
    digit_counts = {
        ceil(value.bit_length() / sys.int_info.bits_per_digit)
        for call in prove_validity.call_args_list
        for value in call.args[4][:-1]
    }
    assert len(digit_counts) == 1 and digit_counts.pop() > 1


def test_choice_selects_the_address_of_a_point(monkeypatch):
    """The limit K20: a device's arithmetic is not constant-time."""
    key = CommitmentKey(group.multiply_base(7), 1)
    prepared_point = key.prepare_bit_commitment(group.ORDER // 3)
    sum_handles = Mock(wraps=group._sum_handles)
    monkeypatch.setattr(group, "_sum_handles", sum_handles)
    for bit in (0, 1):
        key.commit_bits([bit], prepared_point)
    first_call, second_call = sum_handles.call_args_list
    assert first_call.args != second_call.args
