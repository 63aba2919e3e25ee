"""The time after which a coordinator replaces holders that do not answer."""

from unittest.mock import Mock

import pytest

from ruvera.node.evidence.messages import EvidenceStored
from ruvera.node.evidence.replication import EvidenceReplication
from ruvera.protocol.evidence import compute_draft_digest
from tests.support.elections import create_test_election


@pytest.mark.parametrize(
    ("is_surging", "lagging_servers", "expected_delay_s"),
    [(False, (), 0.4), (True, (), 1.0), (False, (7,), 1.0)],
)
def test_first_retry_is_early_unless_servers_are_loaded(
    is_surging, lagging_servers, expected_delay_s
):
    context = Mock(
        manifest=create_test_election(9, 30).manifest,
        runtime=Mock(server_index=0),
        loads=Mock(extend_timeout_s=lambda timeout_s: timeout_s),
        replica=Mock(live_servers=range(9), lagging_servers=lagging_servers),
    )
    context.runtime.get_monotonic_s.return_value = 0.0
    placement = Mock(is_surging=lambda: is_surging, select_holders=lambda *_: [8])
    replication = EvidenceReplication(context, placement, bytes(32), b"draft", range(5))
    replication.send_draft()

    def list_receivers_at(time_s):
        context.runtime.get_monotonic_s.return_value = time_s
        replication.retry_if_overdue()
        return sorted({call.args[0] for call in context.runtime.send.call_args_list})

    assert list_receivers_at(expected_delay_s - 0.01) == [0, 1, 2, 3, 4]
    assert list_receivers_at(expected_delay_s + 0.01) == [0, 1, 2, 3, 4, 8]


def create_replication(live_servers, holders):
    """Return a replication from server 0 whose other holders, except server 2, have answered."""
    context = Mock(
        manifest=create_test_election(12, 30).manifest,
        runtime=Mock(server_index=0),
        loads=Mock(extend_timeout_s=lambda timeout_s: timeout_s),
        replica=Mock(live_servers=list(range(12)), lagging_servers=()),
    )
    context.runtime.get_monotonic_s.return_value = 0.0

    def select_holders(count, excluded):
        return [server for server in live_servers if server not in excluded][:count]

    placement = Mock(is_surging=lambda: False, select_holders=select_holders)
    replication = EvidenceReplication(context, placement, bytes(32), b"draft", holders)
    replication.send_draft()
    stored = EvidenceStored(bytes(32), compute_draft_digest(b"draft"), None, None)
    for server in set(holders) - {2}:
        replication.handle_acknowledgement(server, stored)
    context.runtime.send.reset_mock()
    return context, replication


def list_receivers(context):
    return {call.args[0] for call in context.runtime.send.call_args_list}


def test_holder_that_is_no_longer_live_is_replaced_before_the_timeout():
    context, replication = create_replication([7, 9], range(5))
    replication.retry_if_overdue()
    assert list_receivers(context) == set()
    context.replica.live_servers.remove(2)
    replication.retry_if_overdue()
    assert list_receivers(context) - {0, 1, 3, 4} == {7}


@pytest.mark.parametrize(("candidates", "expected_server"), [([6, 10, 7], 7), ([6, 10], 6)])
def test_spare_holder_is_outside_the_late_holders_region_if_possible(candidates, expected_server):
    context, replication = create_replication(candidates, range(5))
    context.runtime.get_monotonic_s.return_value = 0.5
    replication.retry_if_overdue()
    assert list_receivers(context) - set(range(5)) == {expected_server}
