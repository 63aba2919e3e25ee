"""A server verifies a join's signature once, and its cache changes no verdict."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ruvera.errors import VerificationError
from ruvera.node import context as context_module
from ruvera.node.context import NodeContext
from ruvera.protocol.digests import compute_join_id
from ruvera.protocol.join import verify_header
from tests.support.clusters import create_open_ledger, start_voters


@pytest.fixture(scope="module")
def ledger():
    return create_open_ledger()


@pytest.fixture(scope="module")
def signed_headers(ledger):
    headers = [voter.join.header for voter in start_voters(ledger, range(3))]
    return [(header, ledger.election.roll.get_public_key(header.voter_index)) for header in headers]


@pytest.fixture
def context(ledger):
    return NodeContext(Mock(), Mock(), ledger.manifest, *(Mock() for _ in range(7)))


def test_only_the_latest_headers_skip_verification(context, signed_headers, monkeypatch):
    verify_spy = Mock(wraps=verify_header)
    monkeypatch.setattr(context_module, "verify_header", verify_spy)
    monkeypatch.setattr(context_module, "MAX_VERIFIED_HEADER_COUNT", 2)
    call_counts = []
    for index in (0, 0, 1, 0, 2, 1, 0):
        header, key = signed_headers[index]
        expected_join_id = compute_join_id(context.manifest.digest, header)
        assert context.verify_header(replace(header), key) == expected_join_id
        call_counts.append(verify_spy.call_count)
    assert call_counts == [1, 1, 2, 2, 3, 3, 4]


def test_cached_header_is_refused_with_another_key_or_field(context, signed_headers):
    (header, key), (other_header, other_key), _ = signed_headers
    context.verify_header(header, key)
    cases = [(header, other_key), (replace(header, attempt=9, exposure_count=1), key)]
    for name in ("voter_index", "signing_key", "exchange_key", "ballot_digest", "signature"):
        cases.append((replace(header, **{name: getattr(other_header, name)}), key))
    for changed_header, changed_key in 2 * cases:
        with pytest.raises(VerificationError, match="signature is invalid"):
            context.verify_header(changed_header, changed_key)
