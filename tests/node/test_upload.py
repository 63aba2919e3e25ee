"""The holders that suffice for an upload, before and after its degradation timeout."""

from math import inf
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ruvera.node.deposits.messages import StoreDeposits, UploadAttested
from ruvera.node.deposits.upload import Upload
from tests.support.elections import create_test_election

DIGEST = bytes(32)


@pytest.mark.parametrize("degradation_timeout_s", [2, inf])
@pytest.mark.parametrize(
    ("regions", "live_count", "attester_count", "is_sufficient"),
    [
        ((0, 1, 0, 1, 0, 1, 0, 1), 5, 4, True),
        ((0, 1, 0, 1, 0, 1, 0, 1), 5, 3, False),
        ((0, 0, 0, 0, 0, 1, 1, 1), 6, 5, True),
        ((0, 0, 0, 0, 0, 1, 1, 1), 7, 5, False),
    ],
    ids=["honest_quorum_part", "too_few", "f_remote_servers", "honest_remote_server"],
)
def test_upload_needs_no_f_servers_after_its_degradation_timeout(
    degradation_timeout_s, regions, live_count, attester_count, is_sufficient
):
    election, context, placement, results = create_test_election(8, 20), Mock(), Mock(), []
    servers = zip(election.manifest.servers, regions, strict=True)
    context.manifest = replace(
        election.manifest, servers=tuple(replace(item, region=region) for item, region in servers)
    )
    context.runtime.server_index, context.runtime.get_monotonic_s.return_value = 0, 0
    context.replica.live_servers, context.loads.extend_timeout_s.return_value = range(live_count), 9
    placement.select_holders.return_value = range(1, live_count)
    message = StoreDeposits(())
    upload = Upload(
        context, placement, message, DIGEST, results.append, 9, True, degradation_timeout_s
    )
    for index in range(attester_count):
        signature = election.identities[index].signing_key.sign(DIGEST)
        upload.handle_attestation(index, UploadAttested(DIGEST, signature))
    assert not results
    context.runtime.get_monotonic_s.return_value = 2
    upload.retry_if_due()
    is_stored = is_sufficient and degradation_timeout_s < inf
    assert [item.indexes for item in results] == [tuple(range(attester_count))] * is_stored
