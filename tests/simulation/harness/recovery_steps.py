"""The steps around a recovery of an election with deposits."""

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.election.entries import encode_entry
from tests.support.ledgers import create_resumption

YES, NO = 0, 1


def add_depositors(election, count):
    devices = election.add_leaving_devices(count, spread_s=1, rtt_ms=70.0, choice=YES)
    election.wait_for_devices(devices)
    return devices


def create_snapshots(election):
    return [host.disk.create_snapshot() for host in election.world.hosts]


def start_recovery(election, snapshots, are_trustees_waived):
    """Stop everything, and start each server on its snapshot, with its consent to a recovery."""
    for trustee in election.trustees:
        trustee.crash()
    # The monitor starts again, and then checks the recovered branch alone.
    election.world.message_filters.remove(election.ledger._check_message)
    election.ledger.__init__(election.world, election.manifest)
    for host in election.world.hosts:
        election.crash_server(host.index)
        host.restore_disk(snapshots[host.index])
        record_recovery_consent(
            host.disk, election.manifest, True, are_trustees_waived=are_trustees_waived
        )
    for host in election.world.hosts:
        host.start()


def recover_from_snapshots(election, snapshots, should_resume=True):
    """Stop everything, and recover the servers without the trustees."""
    start_recovery(election, snapshots, are_trustees_waived=True)
    nodes = election.list_honest_nodes()
    election.wait_until(
        lambda: all(node.context.state.recoveries for node in nodes), 90, "recovery"
    )
    state = election.get_state()
    assert not state.deposits.open_sets and not state.ballot_count
    if state.is_voting_paused and should_resume:
        resume_voting(election)


def resume_voting(election):
    entry = create_resumption(election.get_state())
    election.list_honest_nodes()[0].context.replica.submit(encode_entry(entry))
    election.wait_until(lambda: not election.get_state().is_voting_paused, 10, "resumption")
