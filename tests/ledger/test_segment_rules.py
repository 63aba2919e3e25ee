"""The ledger's rule and table for segments of evidence."""

from copy import copy
from random import Random

import pytest
from msgspec.structs import replace

from ruvera.election.checkpoint import ServerSignature
from ruvera.election.entries import Rejection
from ruvera.election.segment_entries import SegmentEncoded, compute_segment_digest
from ruvera.ledger.rules import judge_entry
from ruvera.ledger.segments import SegmentTable
from ruvera.ledger.state import ElectionState
from tests.support.elections import create_test_election

ELECTION = create_test_election(server_count=5, voter_count=20)
ENTRY = SegmentEncoded(b"", 2, 2, (4,), bytes(32))
REPLACEMENT = SegmentEncoded(b"", 1, 1, (), bytes(32), is_replacement=True)


def attest_entry(entry, signers=(0, 1)):
    digest = compute_segment_digest(ELECTION.manifest.digest, entry)
    keys = [identity.signing_key for identity in ELECTION.identities]
    return replace(
        entry, attestations=tuple(ServerSignature(i, keys[i].sign(digest)) for i in signers)
    )


@pytest.mark.parametrize(
    ("entry", "rejection"),
    [
        (attest_entry(ENTRY), None),
        (attest_entry(ENTRY, [0]), Rejection.VERIFICATION_FAILED),
        (attest_entry(ENTRY, [0, 0]), Rejection.VERIFICATION_FAILED),
        (replace(attest_entry(ENTRY), root=b"x" * 32), Rejection.VERIFICATION_FAILED),
        (attest_entry(replace(ENTRY, absent_servers=(5,))), Rejection.VERIFICATION_FAILED),
        (attest_entry(replace(ENTRY, absent_servers=(3, 4))), Rejection.NO_QUORUM),
        (attest_entry(replace(ENTRY, recovery_digest=b"other")), Rejection.WRONG_PREFIX),
        (attest_entry(replace(ENTRY, first_ordinal=1)), Rejection.DUPLICATE),
        (attest_entry(replace(ENTRY, subtotal_count=3)), Rejection.DUPLICATE),
        (attest_entry(REPLACEMENT), None),
        (attest_entry(replace(REPLACEMENT, first_ordinal=0)), None),
        (attest_entry(replace(REPLACEMENT, is_replacement=False)), Rejection.DUPLICATE),
        (attest_entry(replace(REPLACEMENT, first_ordinal=2)), Rejection.DUPLICATE),
        (attest_entry(replace(REPLACEMENT, subtotal_count=2)), Rejection.DUPLICATE),
        (attest_entry(replace(ENTRY, first_ordinal=0, is_replacement=True)), Rejection.DUPLICATE),
    ],
)
def test_verdict_after_four_subtotals_of_which_two_are_coded(entry, rejection):
    state = ElectionState(ELECTION.manifest)
    state.subtotal_indexes.extend(range(4))
    state.segments.add_segment(range(2), 4)
    assert judge_entry(state, entry).rejection == rejection


def find_expected_run(ledger_indexes, ordinal):
    start = stop = ordinal
    while (index := ledger_indexes[ordinal]) is not None and ledger_indexes[stop:][:1] == [index]:
        stop += 1
    while index is not None and start and ledger_indexes[start - 1] == index:
        start -= 1
    return range(start, stop)


@pytest.mark.parametrize("seed", range(5))
def test_table_agrees_with_a_list_of_all_ordinals(seed):
    rng, table, expected = Random(seed), SegmentTable(), [None] * 50
    for ledger_index in range(100):
        first = rng.randrange(50)
        ordinals = range(first, first + rng.randint(1, 6))
        is_free = expected[first : ordinals.stop] == [None] * len(ordinals)
        assert table.is_within_gap(ordinals, 50) == is_free
        expected_run = find_expected_run(expected, first)
        assert table.find_run(first) == expected_run
        is_replacement = set(ordinals) < set(expected_run)
        assert table.is_within_run(ordinals) == is_replacement
        if is_free or is_replacement:
            copy(table).add_segment(ordinals, 0)
            table.add_segment(ordinals, ledger_index)
            expected[first : ordinals.stop] = [ledger_index] * len(ordinals)
        assert [table.find_ledger_index(ordinal) for ordinal in range(50)] == expected
        free_ordinals = [ordinal for gap in table.list_gaps(50) for ordinal in gap]
        assert free_ordinals == [ordinal for ordinal in range(50) if expected[ordinal] is None]
