"""The steps around a recovery of an election with deposits."""

from ruvera.election.entries import encode_entry
from tests.support.ledgers import create_resumption

YES, NO = 0, 1


def add_depositors(election, count):
    devices = election.add_leaving_devices(count, spread_s=1, rtt_ms=70.0, choice=YES)
    election.wait_for_devices(devices)
    return devices


def create_snapshots(election):
    return [host.disk.create_snapshot() for host in election.world.hosts]


def resume_voting(election):
    entry = create_resumption(election.get_state())
    election.list_honest_nodes()[0].context.replica.submit(encode_entry(entry))
    election.wait_until(lambda: not election.get_state().is_voting_paused, 10, "resumption")
