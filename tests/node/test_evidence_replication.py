"""The verification work that a retry of evidence storage causes. Times are virtual."""

from unittest.mock import patch

import pytest

from ruvera.node.evidence.messages import EvidenceStored
from ruvera.protocol.evidence import VerifiedDraft
from ruvera.serialization import Record
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts


@pytest.mark.parametrize(("is_attestation_lost", "expected_count"), [(False, 2), (True, 3)])
def test_retry_adds_one_verification_for_each_missing_attestation(
    is_attestation_lost: bool, expected_count: int
) -> None:
    lost_messages: list[Record] = []

    def drop_one_acknowledgement(_sender: int, _receiver: int, message: Record) -> bool:
        if lost_messages or not isinstance(message, EvidenceStored) or not message.is_complete:
            return True
        if (message.attestation is not None) == is_attestation_lost:
            lost_messages.append(message)
        return not lost_messages

    with SimulatedElection(seed=0, server_count=9, grace_s=30) as election:
        election.wait_until_open()
        election.world.message_filters.append(drop_one_acknowledgement)
        original = VerifiedDraft.verify_completion
        with patch.object(
            VerifiedDraft, "verify_completion", autospec=True, side_effect=original
        ) as verify_completion:
            wait_for_receipts(election, election.add_devices(20), timeout_s=30)
        assert lost_messages
        assert verify_completion.call_count == expected_count
        finish_election(election)
