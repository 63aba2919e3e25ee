"""Anyone can act as a mirror. Times are virtual."""

import pytest
from msgspec.structs import replace

from ruvera.api.mirror_messages import ClusterEvidence, MirrorUpload
from ruvera.consensus.startup.mirror_offers import MAX_TOKEN_COUNT, MIRROR_WAIT_S
from ruvera.consensus.startup.offer_table import MAX_STALLED_POLLS
from ruvera.consensus.store import LedgerStore
from ruvera.errors import VerificationError
from ruvera.runtime import Table
from tests.support.evidence_store import DELETE_ALL_EVIDENCE, fetch_evidence
from tests.trustee.support import (
    BALLOT_COUNT,
    Snapshot,
    cast_ballots,
    crash_servers,
    measure_start_s,
    recover_servers,
    start_servers,
)

TOKEN = bytes(32)


def record_slices(election):
    """Return a slice for each start index, the last of which is a bare offer."""
    replica = election.list_honest_nodes()[0].context.replica
    return [replica.mirror_transfer.build_slice(i) for i in range(replica.committed_size)]


def repeat_upload(election, ledger_slice, indexes=range(5)):
    """Send `ledger_slice` to those servers twice a second, for the rest of the test."""
    for host in election.world.hosts:
        if host.index in indexes and host.is_running:
            host.program.mirror_service.handle_upload(MirrorUpload(TOKEN, ledger_slice))
    election.world.schedule(0.5, repeat_upload, election, ledger_slice, indexes)


def lose_ballots(election):
    """Restore all machines to before some ballots, and return the slices of the lost ledger."""
    for node in election.list_honest_nodes():
        node.mirror_service.handle_contact(TOKEN)
    election.world.run_for(1)
    snapshot = Snapshot(election)
    cast_ballots(election)
    slices = record_slices(election)
    snapshot.restore_servers(with_keys=True)
    return slices


def replace_checkpoint(item, **fields):
    checkpoint = replace(item.commit.checkpoint, **fields)
    return replace(item, commit=replace(item.commit, checkpoint=checkpoint))


FORGERIES = {
    "payload": lambda item: replace(item, records=(replace(item.records[0], payload=b"x"),)),
    "verdict": lambda item: replace(item, records=(replace(item.records[0], verdict=b""),)),
    "no records": lambda item: replace(item, records=(), proof=item.commit.checkpoint.root),
    "index": lambda item: replace(item, first_index=item.first_index + 1),
    "proof": lambda item: replace(item, proof=item.proof[:-1]),
    "term": lambda item: replace_checkpoint(item, term=2**50),
    "signatures": lambda item: replace_checkpoint(item, signatures=b""),
    "recoveries": lambda item: replace(item, commit=replace(item.commit, recoveries=None)),
    "checkpoint": lambda item: replace(item, checkpoint=replace(item.commit.checkpoint, size=1)),
}


def test_forged_slices_are_refused_and_delay_no_start(election):
    offer = lose_ballots(election)[-1]
    election.ledger.start_recovery()
    start_servers(election)
    election.world.run_for(0.1)
    for node in election.list_honest_nodes():
        for forge_slice in FORGERIES.values():
            with pytest.raises(VerificationError):
                node.mirror_service.handle_upload(MirrorUpload(TOKEN, forge_slice(offer)))
        node.mirror_service.handle_upload(MirrorUpload(TOKEN, None))
    assert measure_start_s(election) < 4


def test_checkpoint_without_its_entries_delays_a_start_for_a_bounded_time(election):
    repeat_upload(election, lose_ballots(election)[-1])
    election.ledger.start_recovery()
    assert MAX_STALLED_POLLS < measure_start_s(election) < MAX_STALLED_POLLS + MIRROR_WAIT_S


def test_higher_checkpoint_without_its_entries_does_not_hide_an_honest_mirror(election, mirror):
    snapshot = Snapshot(election)
    cast_ballots(election)
    mirror.crash()
    cast_ballots(election)
    repeat_upload(election, record_slices(election)[-1])
    snapshot.restore_servers(with_keys=True)
    election.ledger.start_recovery()
    mirror.start()
    measure_start_s(election)
    assert election.get_state().ballot_count == BALLOT_COUNT


@pytest.mark.parametrize("isolated_s", [0, 100])
def test_retired_branch_is_not_revived_on_a_server_that_missed_the_recovery(election, isolated_s):
    slices = lose_ballots(election)
    recover_servers(election, range(4))
    crash_servers(election)
    repeat_upload(election, slices[0])
    start_servers(election, [4])
    election.world.run_for(isolated_s)
    assert measure_start_s(election) < 20
    for node in election.list_honest_nodes():
        assert node.context.state.ballot_count == 0 and node.context.state.recoveries


def test_lagging_server_takes_no_entries_of_a_fork_that_its_peers_have_left(election):
    slices = lose_ballots(election)
    election.ledger.start_recovery()
    start_servers(election, range(4))
    election.wait_until_open()
    crash_servers(election)
    repeat_upload(election, slices[0])
    assert measure_start_s(election) < 20
    assert all(node.context.state.ballot_count == 0 for node in election.list_honest_nodes())


def test_many_tokens_are_not_stored_and_do_not_end_the_wait(election):
    tokens = [index.to_bytes(32) for index in range(3 * MAX_TOKEN_COUNT)]
    for node in election.list_honest_nodes():
        for token in tokens:
            node.mirror_service.handle_contact(token)
    election.world.run_for(1)
    assert len(LedgerStore(election.world.hosts[0].disk).read_mirror_tokens()) == MAX_TOKEN_COUNT
    crash_servers(election)
    start_servers(election)
    election.world.run_for(0.1)
    for node in election.list_honest_nodes():
        for token in tokens:
            node.mirror_service.handle_upload(MirrorUpload(token, None))
    assert MIRROR_WAIT_S - 1 < measure_start_s(election) < MIRROR_WAIT_S + 4


def test_false_and_unneeded_evidence_is_not_stored(election):
    cast_ballots(election)
    entry = election.ledger.subtotals[0]
    host, cluster_id = election.world.hosts[entry.holders[0]], entry.subtotal.cluster_id
    (valid,) = host.program.mirror_service.read_evidence(range(election.get_state().size + 5))
    for other in election.world.hosts:
        other.disk.write([DELETE_ALL_EVIDENCE])
    assert fetch_evidence(election, host.index, entry) is None
    election.world.run_for(1)
    service, repair = host.program.mirror_service, host.program.evidence_repair
    assert service.handle_contact(TOKEN).cluster_ids == (cluster_id,)
    false_items = (replace(valid, draft=b"x"), ClusterEvidence(TOKEN, b"draft", b"completion"))
    service.handle_upload(MirrorUpload(TOKEN, None, false_items))
    election.world.run_for(0.1)
    assert repair.missing_clusters and not host.disk.list_values(Table.EVIDENCE)
    service.handle_upload(MirrorUpload(TOKEN, None, (valid, valid)))
    election.world.run_for(0.1)
    assert not repair.missing_clusters and len(host.disk.list_values(Table.EVIDENCE)) == 2
