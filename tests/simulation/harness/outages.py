"""Outages of a simulated election."""

from tests.simulation.harness.election import SimulatedElection


def start_outage(election: SimulatedElection, action: str) -> None:
    """Leave five servers without a majority."""
    world = election.world
    if action == "partition":
        world.isolate_servers([0, 1])
        world.isolate_servers([2, 3])
        return
    for host in world.hosts if action == "power_loss" else world.hosts[:3]:
        if action == "pause":
            host.pause()
        else:
            election.crash_server(host.index, is_power_loss=action == "power_loss")


def end_outage(election: SimulatedElection) -> None:
    election.world.heal_partitions()
    for host in election.world.hosts:
        host.resume()
        host.start()
