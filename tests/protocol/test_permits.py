"""The servers' permits in a certificate, and the frames of wire version 4, which has none."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.versions import encode_for_version, is_other_version
from ruvera.serialization import encode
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


def test_device_of_version_4_gets_certificates_without_the_permits_field(cluster):
    assert not is_other_version(encode(frames.Open(4, bytes(32), 0)))
    certificate = cluster.build_certificate(1)
    expected_fields = msgpack.decode(encode(certificate))[:5]
    assert expected_fields[-1] == certificate.macs
    assert encode_for_version(certificate, 4) == encode(expected_fields)
    for item, expected_item in [(certificate, expected_fields), (None, None)]:
        frame = cluster.build_exclusion(item)
        expected_frame = ["excluded", frame.cluster_id, frame.entry, expected_item]
        assert encode_for_version(frame, 4) == encode(expected_frame)
