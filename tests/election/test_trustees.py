"""The manifest's trustees, and the limits that follow from them."""

import pytest
from msgspec.structs import replace

from ruvera.election.limits import compute_max_deposit_rate, compute_max_deposits_per_kind
from ruvera.election.manifest import decode_manifest, encode_manifest
from ruvera.errors import InputError
from tests.support.elections import create_test_election

MANIFEST = create_test_election(3, 10, trustee_count=4).manifest
FIRST, SECOND = MANIFEST.trustees[:2]


def test_manifest_requires_trustees():
    assert decode_manifest(encode_manifest(MANIFEST)) == MANIFEST
    with pytest.raises(InputError, match="needs 2 to 15 trustees, got 0"):
        replace(MANIFEST, trustees=(), trustee_threshold=0)


@pytest.mark.parametrize(
    ("count", "expected_thresholds"), [(2, (2, 2)), (3, (3, 3)), (4, (3, 2)), (7, (5, 3))]
)
def test_lowest_threshold_lets_no_single_trustee_open_a_deposit(count, expected_thresholds):
    manifest = create_test_election(3, 10, trustee_count=count).manifest
    assert (manifest.trustee_threshold, manifest.release_threshold) == expected_thresholds
    for threshold in manifest.trustee_threshold - 1, count + 1:
        with pytest.raises(InputError, match=f"trustee_threshold is {threshold}"):
            replace(manifest, trustee_threshold=threshold)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"name": SECOND.name}, "same name"),
        ({"name": "a\nb"}, "one line"),
        ({"signing_key": SECOND.signing_key}, "same signing_key"),
        ({"exchange_key": MANIFEST.servers[0].exchange_key}, "server-0 and .* same exchange_key"),
        ({"exchange_key": bytes(65)}, "invalid exchange_key"),
        ({"exchange_key": b"key"}, "invalid exchange_key"),
    ],
)
def test_invalid_trustee_is_refused(changes, message):
    with pytest.raises(InputError, match=message):
        replace(MANIFEST, trustees=(replace(FIRST, **changes), *MANIFEST.trustees[1:]))


def test_yes_no_ballot_has_the_highest_limits():
    limits = compute_max_deposits_per_kind(MANIFEST), compute_max_deposit_rate(MANIFEST)
    assert limits == (500, 300)
