"""What the sequence of a device's curve operations reveals about its choice."""

import sys
from math import ceil
from random import Random
from unittest.mock import Mock

import pytest

from ruvera.crypto import elgamal, group
from ruvera.protocol.join import seal_ballot
from tests.support.clusters import LocalVoter, create_open_ledger


def record_curve_calls(monkeypatch, slot_values):
    """Return the name and the summand count of each libsecp256k1 call for a new device's ballot."""
    key = group.multiply_base(7)
    library = Mock(wraps=group.lib, SECP256K1_EC_UNCOMPRESSED=group.lib.SECP256K1_EC_UNCOMPRESSED)
    group.VALUE_GENERATOR.encode()
    with monkeypatch.context() as patch:
        patch.setattr(group, "lib", library)
        patch.setattr(group, "_get_window_table", group._WindowTable)
        seal_ballot(key, bytes(32), slot_values, Random(0))
    return [
        (name, arguments[-1] if name.endswith("combine") else None)
        for name, arguments, _ in library.method_calls
    ]


@pytest.mark.parametrize("option_count", [2, 3, 8])
def test_every_choice_makes_the_same_curve_calls(monkeypatch, option_count):
    first_calls, *other_calls = (
        record_curve_calls(monkeypatch, [int(choice == slot) for slot in range(1, option_count)])
        for choice in range(option_count)
    )
    assert ("secp256k1_ecdh", None) in first_calls
    assert ("secp256k1_ec_pubkey_tweak_mul", None) not in first_calls
    assert all(calls == first_calls for calls in other_calls)


@pytest.mark.parametrize("option_count", [2, 3, 8])
def test_every_choice_computes_with_integers_of_the_same_size(monkeypatch, option_count):
    ledger, digit_counts = create_open_ledger(option_count=option_count), set()
    for choice in range(option_count):
        commit_secret = Mock(wraps=elgamal.commit_secret)
        monkeypatch.setattr("ruvera.protocol.join.commit_secret", commit_secret)
        monkeypatch.setattr("ruvera.crypto.proofs.commit_secret", commit_secret)
        ledger.rng.seed(0)
        LocalVoter(ledger, 0).cast_ballot(choice)
        bit_counts = [call.args[1].bit_length() for call in commit_secret.call_args_list]
        digit_counts.add(tuple(ceil(count / sys.int_info.bits_per_digit) for count in bit_counts))
    assert len(digit_counts) == 1 and min(digit_counts.pop()) > 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K20: the scalar indexes the table")
def test_every_choice_reads_the_same_table_addresses(monkeypatch):
    key, blinding = group.multiply_base(7), group.ORDER // 3
    for _ in range(group.MAX_USES_WITHOUT_TABLE + group.SCALAR_SIZE):
        elgamal.commit_secret(key, 0, blinding)
    sum_handles = Mock(wraps=group._sum_handles)
    monkeypatch.setattr(group, "_sum_handles", sum_handles)
    for value in (0, 1):
        elgamal.commit_secret(key, value, blinding)
    first_call, second_call = sum_handles.call_args_list
    assert first_call.args == second_call.args
