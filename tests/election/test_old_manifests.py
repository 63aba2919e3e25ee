"""What one malicious server can do to an election whose manifest has version 1 or 2."""

import pytest
from msgspec.structs import replace

from ruvera.client.tls import get_pinned_context
from ruvera.consensus.authentication import PeerKeys
from ruvera.consensus.messages import Acknowledgement
from ruvera.election.checkpoint import (
    Checkpoint,
    compute_checkpoint_digest,
    is_valid_checkpoint,
    pack_signatures,
)
from tests.support.elections import create_test_election
from tests.support.ledgers import sign_as_servers

ELECTION = create_test_election(5, 10)
MANIFEST = replace(ELECTION.manifest, version=2)


def test_small_order_signing_key_yields_a_mac_that_no_other_server_can_compute():
    servers = (replace(MANIFEST.servers[0], signing_key=bytes(32)), *MANIFEST.servers[1:])
    manifest = replace(MANIFEST, servers=servers)
    item = Acknowledgement(**dict.fromkeys(Acknowledgement.__struct_fields__, 0))
    macs = {
        PeerKeys(manifest, identity.signing_key).compute_mac(0, 1, item)
        for identity in ELECTION.identities[1:]
    }
    assert len(macs) == 4


def test_client_treats_a_server_with_an_unloadable_certificate_as_unreachable():
    with pytest.raises(ConnectionError, match="certificate"):
        get_pinned_context("é\n" + MANIFEST.servers[0].certificate)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K17: a majority's signatures prove a commit"
)
def test_two_groups_that_share_one_server_cannot_prove_conflicting_commits():
    def is_provable(root, signers):
        checkpoint = Checkpoint(1, 100, root, b"")
        digest = compute_checkpoint_digest(MANIFEST.digest, checkpoint)
        signatures = pack_signatures(sign_as_servers(ELECTION, digest, signers))
        return is_valid_checkpoint(MANIFEST, replace(checkpoint, signatures=signatures))

    assert not (is_provable(bytes(32), [0, 1, 2]) and is_provable(b"\1" * 32, [2, 3, 4]))
