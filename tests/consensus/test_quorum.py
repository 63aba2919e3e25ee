"""The quorum rules of 8 servers, at their boundaries."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.messages import VoterStatus
from ruvera.consensus.quorum import can_win, count_required_servers
from ruvera.consensus.startup.blockers import describe_missing_quorum
from ruvera.election.checkpoint import QuorumKind
from tests.support.replicas import get_election

MEMBER = VoterStatus(
    term=1,
    lock_term=1,
    lock_size=9,
    nonce=b"",
    is_member=True,
    has_data=True,
    has_leader=False,
    has_cold_start_delay_elapsed=True,
    has_recovery_consent=True,
)
RESTARTED = replace(MEMBER, is_member=False)
EMPTY = replace(RESTARTED, has_data=False)


@pytest.mark.parametrize(
    ("kind", "voter_count", "voter_fields", "candidate_fields"),
    [
        (QuorumKind.MEMBERS, 5, ["is_member"], ["is_member"]),
        (QuorumKind.COLD_START, 6, ["has_data", "has_cold_start_delay_elapsed"], ["has_data"]),
        (
            QuorumKind.RECOVERY,
            5,
            ["has_recovery_consent", "has_cold_start_delay_elapsed"],
            ["has_recovery_consent"],
        ),
    ],
)
def test_smallest_quorum_needs_every_condition(kind, voter_count, voter_fields, candidate_fields):
    voter = replace(MEMBER, has_recovery_consent=kind is QuorumKind.RECOVERY)
    manifest, others = get_election(8).manifest, [voter] * (voter_count - 1)
    assert can_win(manifest, kind, voter, [*others, voter])
    changes = [{"has_leader": True}, {"lock_size": 10}, {"lock_term": 2, "lock_size": 1}]
    for change in changes + [{name: False} for name in voter_fields]:
        assert not can_win(manifest, kind, voter, [*others, replace(voter, **change)])
    for name in candidate_fields:
        assert not can_win(manifest, kind, replace(voter, **{name: False}), [*others, voter])


def test_recovery_needs_data_but_is_led_by_the_highest_lock_even_on_a_replaced_disk():
    manifest, candidate = get_election(8).manifest, replace(EMPTY, lock_term=2)
    assert can_win(manifest, QuorumKind.RECOVERY, candidate, [candidate, *[EMPTY] * 3, RESTARTED])
    assert not can_win(manifest, QuorumKind.RECOVERY, candidate, [candidate, *[EMPTY] * 4])


@pytest.mark.parametrize(
    ("voters", "required_count", "message_start"),
    [
        ([], 5, "no leader"),
        ([MEMBER] * 5, 5, "no leader"),
        ([MEMBER] * 4, 5, "no quorum"),
        ([MEMBER, *[RESTARTED] * 3], 6, "no quorum"),
        ([*[MEMBER] * 4, RESTARTED], 6, "cold start needs"),
        ([*[MEMBER] * 4, EMPTY], 7, "cold start needs"),
    ],
)
def test_status_states_the_missing_quorum(voters, required_count, message_start):
    manifest = get_election(8).manifest
    voters = [replace(voter, has_recovery_consent=False) for voter in voters]
    assert count_required_servers(manifest, voters) == required_count
    message = describe_missing_quorum(manifest, dict(enumerate(voters)))
    assert message.startswith(message_start)
    assert (f"{required_count} are required" in message) == (message_start == "no quorum")
