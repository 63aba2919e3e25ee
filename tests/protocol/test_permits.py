"""The servers' permits in a certificate."""

import pytest
from msgspec.structs import replace

from ruvera.errors import VerificationError
from ruvera.protocol import frames
from tests.support.clusters import ScriptedCluster, attach_permits, create_open_ledger, start_voters


@pytest.fixture
def cluster():
    """A certified cluster of 11, in an election with f = 1."""
    scripted_cluster = ScriptedCluster(start_voters(create_open_ledger(5), range(11)))
    scripted_cluster.collect_deals()
    scripted_cluster.certify_set(scripted_cluster.members)
    return scripted_cluster


def test_device_releases_only_with_more_than_f_permits_for_its_set(cluster):
    ledger, certificate, member = cluster.ledger, cluster.certificate, cluster.members[1]
    for source in [
        attach_permits(ledger, certificate, []),
        attach_permits(ledger, certificate, [0]),
        attach_permits(ledger, certificate, [0, 0]),
        attach_permits(ledger, replace(certificate, positions=certificate.positions[1:])),
        attach_permits(ledger, replace(certificate, cluster_id=bytes(32))),
    ]:
        with pytest.raises(VerificationError, match="signature"):
            member.deliver_frame(replace(certificate, permits=source.permits))
    assert isinstance(member.deliver_frame(certificate), frames.Release)
    with pytest.raises(VerificationError, match="signature"):
        member.deliver_frame(replace(certificate, permits=b""))
