"""The start-up modes of real replicas, and the wait for mirrors before a candidate's own vote."""

import pytest

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.startup.mirror_offers import MIRROR_WAIT_S, RECONNECTION_WAIT_S
from ruvera.consensus.startup.mode import StartupEvent, StartupMode, get_next_mode
from tests.support.replicas import start_cluster


@pytest.mark.parametrize(
    ("has_consent", "expected_modes"),
    [
        (False, "JOINING STORING_REJOIN READY"),
        (True, "SELECTING_BRANCH RECOVERING STORING_REJOIN READY"),
    ],
)
def test_follower_passes_each_mode_once(monkeypatch, has_consent, expected_modes):
    cluster, modes, advance_mode = start_cluster(5), [], ReplicaContext.advance_mode

    def record_mode(context, event):
        advance_mode(context, event)
        assert context.mode.has_recovery_consent == context.safety.has_recovery_consent
        modes.append(context.mode.name)

    monkeypatch.setattr(ReplicaContext, "advance_mode", record_mode)
    follower = cluster.list_followers()[0]
    (cluster.recover_servers if has_consent else cluster.restart_servers)([follower])
    assert cluster.get_context(follower).mode is StartupMode.REPLAYING
    cluster.wait_until_converged()
    assert modes == expected_modes.split()


@pytest.mark.parametrize("event", StartupEvent)
def test_no_event_leaves_ready(event):
    with pytest.raises(RuntimeError, match=f"{event.name} is invalid in mode READY"):
        get_next_mode(StartupMode.READY, event)


def test_candidate_waits_for_its_mirror_if_the_network_returns_during_its_pre_vote():
    """Only server 0 knows the mirror, and a cold start of three servers needs its vote."""
    cluster = start_cluster(3)
    world = cluster.world
    cluster.get_replica(0).mirror_transfer.register_token(bytes(32))
    world.run_for(1)
    world.message_filters.append(drop_message := lambda *_: False)
    cluster.restart_servers(cluster.indexes)
    world.run_for(MIRROR_WAIT_S + 2.5)
    committed_size = len(cluster.committed)
    world.message_filters.remove(drop_message)
    cluster.get_replica(0)._view_change.start_pre_vote(is_overdue=True)
    world.run_for(RECONNECTION_WAIT_S - 1)
    assert len(cluster.committed) == committed_size
    cluster.wait_until_converged()
