"""The leader's pings of other regions also test its direct links. Times are virtual."""

import pytest

from ruvera.consensus.links import LINK_PROBE_INTERVAL_S, LINK_TIMEOUT_S, LinkProbe
from tests.simulation.harness.scenarios import BEFORE_DEAL, wait_for_cluster

pytestmark = pytest.mark.parametrize("server_count", [20])


@pytest.mark.parametrize("is_toward_leader", [False, True])
def test_pings_replace_the_link_probes_and_detect_a_broken_link(election, is_toward_leader):
    leader, world, probed_regions = election.find_leader(), election.world, set()
    election.add_devices(20, vanish_at=BEFORE_DEAL, region=(leader + 1) % 4)
    wait_for_cluster(election)
    world.run_for(0.5)

    def record_probe(_sender, receiver, message):
        if isinstance(message, LinkProbe):
            probed_regions.add(world.hosts[receiver].region)
        return True

    world.message_filters.append(record_probe)
    world.run_for(LINK_PROBE_INTERVAL_S + 0.2)
    assert probed_regions == {world.hosts[leader].region}
    follower, replica = (leader + 2) % 20, world.hosts[leader].program.context.replica
    world.block_links(*(([follower], [leader]) if is_toward_leader else ([leader], [follower])))
    world.run_for(LINK_PROBE_INTERVAL_S + LINK_TIMEOUT_S)
    assert set(replica.live_servers) == set(range(20)) - {follower}
