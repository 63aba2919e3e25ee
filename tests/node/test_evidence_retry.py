"""The time after which a coordinator replaces holders that do not answer."""

from unittest.mock import Mock

import pytest

from ruvera.node.evidence.replication import EvidenceReplication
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
