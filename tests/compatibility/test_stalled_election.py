"""An election of 0.4.0 in which two clusters were aborted after their members had dealt."""

from ruvera.client.api import ApiClient
from ruvera.election.receipt import verify_receipt
from tests.compatibility.servers import start_servers
from tests.compatibility.test_releases import RELEASE_DIRECTORIES, extract_election


async def test_ledger_with_aborted_clusters_keeps_every_receipt(tmp_path):
    release = RELEASE_DIRECTORIES[0].with_name("release-0.4.0")
    voters = extract_election(release, "stalled", tmp_path)
    saved_voters = [voter for voter in voters if voter["stage"] == "saved"]
    assert len(saved_voters) == 20
    with start_servers(tmp_path) as manifest:
        async with ApiClient(manifest) as api:
            for voter in saved_voters:
                details = verify_receipt(manifest, await api.get_receipt(voter["voter_index"]))
                assert details.commitment_digest.hex() == voter["commitment"]
