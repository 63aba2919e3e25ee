"""A recovery waits for the trustees' copies of the ledger, unless its operators waive them."""

import pytest

from ruvera.api.mirror_messages import MirrorUpload
from ruvera.consensus.startup.trustee_offers import TrusteeSignature, compute_offer_digest
from ruvera.election.deposit_entries import SetRestored
from ruvera.election.entries import SubtotalCommitted
from ruvera.errors import VerificationError
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.recovery_steps import (
    add_depositors,
    create_snapshots,
    resume_voting,
    start_recovery,
)
from tests.simulation.harness.reserves import replace_reserve

TOKEN = bytes(32)


@pytest.fixture
def election(standing_election):
    """Each server consents on a backup from before a counted set, and all trustees are stopped."""
    election = standing_election
    snapshots = create_snapshots(election)
    add_depositors(election, 12)
    replace_reserve(election)
    election.wait_until(lambda: list_entries(election, SubtotalCommitted), 30, "set")
    election.world.run_for(2)
    start_recovery(election, snapshots, are_trustees_waived=False)
    election.world.run_for(1)
    return election


def assert_recovery_waits(election, expected_text):
    election.world.run_for(120)
    for node in election.list_honest_nodes():
        assert not node.context.state.recoveries
        assert expected_text in node.context.replica.describe_blocker()


def test_set_survives_with_a_threshold_of_trustees_of_whom_one_has_lost_its_disk(election):
    first, second, third, _ = election.trustees
    assert_recovery_waits(election, "3 trustees, and 0 have shown")
    first.host.wipe_disk()
    first.start()
    second.start()
    names = [item.name for item in election.manifest.trustees[2:]]
    assert_recovery_waits(
        election, f"2 have shown theirs. Start `ruvera trustee run` of {names[0]}, "
    )
    third.start()
    election.wait_until(lambda: election.get_state().recoveries, 60, "recovery")
    assert election.get_state().ballot_count == 12
    resume_voting(election)
    election.schedule_close()
    election.wait_until(lambda: election.get_state().counts, 150, "result")
    assert election.get_state().counts == (24, 0)
    assert not list_entries(election, SetRestored)


@pytest.mark.parametrize("fault", ["other_nonce", "other_key", "unknown_trustee"])
def test_forged_or_replayed_offer_does_not_end_the_wait(election, fault):
    identities = election.configuration.trustee_identities
    for node in election.list_honest_nodes():
        nonce = node.mirror_service.handle_contact(TOKEN).nonce
        digest = compute_offer_digest(
            election.manifest.digest, nonce[::-1] if fault == "other_nonce" else nonce, None
        )
        for index in range(len(identities)):
            signature = identities[index - (fault == "other_key")].signing_key.sign(digest)
            trustee = index + len(identities) * (fault == "unknown_trustee")
            upload = MirrorUpload(TOKEN, None, (), TrusteeSignature(trustee, signature))
            with pytest.raises(VerificationError):
                node.mirror_service.handle_upload(upload)
    assert_recovery_waits(election, "--without-trustees")


def test_signature_on_a_checkpoint_does_not_cover_an_empty_offer(election):
    node, trustee = election.list_honest_nodes()[0], election.trustees[0]
    uploads = []

    async def record_upload(server, upload):
        if server == election.manifest.servers[0]:
            uploads.append(upload)
        raise ConnectionResetError

    trustee.network.send_upload = record_upload
    trustee.start()
    election.wait_until(lambda: uploads, 10, "upload")
    with pytest.raises(VerificationError):
        node.mirror_service.handle_upload(
            MirrorUpload(TOKEN, None, (), uploads[0].trustee_signature)
        )
    node.mirror_service.handle_upload(uploads[0])
    assert "1 have shown" in node.context.replica.describe_blocker()


def test_recovery_waits_for_the_entries_of_trustees_that_stop_after_their_offers(election):
    def have_all_offered():
        nodes = election.list_honest_nodes()
        return not any(node.mirror_service.handle_contact(TOKEN).nonce for node in nodes)

    is_uploading = False
    for trustee in election.trustees:

        async def send_offers_only(server, upload, send_upload=trustee.network.send_upload):
            if not is_uploading and upload.trustee_signature is None:
                raise ConnectionResetError
            return await send_upload(server, upload)

        trustee.network.send_upload = send_offers_only
        trustee.start()
    election.wait_until(have_all_offered, 20, "offers")
    for trustee in election.trustees:
        trustee.crash()
    assert_recovery_waits(election, "--without-trustees")
    is_uploading = True
    election.trustees[0].start()
    election.wait_until(lambda: election.get_state().recoveries, 60, "recovery")
    assert election.get_state().ballot_count == 12
