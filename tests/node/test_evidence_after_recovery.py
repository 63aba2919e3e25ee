"""A malicious server submits a subtotal again that a recovery dropped. Times are virtual."""

import pytest

from ruvera.election.amendments import AmendmentKind, AmendmentLog
from ruvera.election.credentials import generate_credential
from ruvera.election.electorate import Electorate
from ruvera.election.entries import ClusterOpened
from ruvera.errors import VerificationError
from ruvera.node.evidence.store import verify_cluster_draft
from ruvera.protocol.evidence import decode_evidence, verify_evidence
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.mirrors import SimulatedMirror
from tests.simulation.harness.operators import Operators
from tests.simulation.harness.scenarios import recover_from_backups
from tests.support.amendments import sign_next_amendment
from tests.support.elections import ELECTION_ID
from tests.support.evidence_store import (
    REPAIR_TIME_S,
    commit_subtotal,
    fetch_evidence,
    has_valid_copy,
    open_cluster,
    submit_entry,
)
from tests.support.records import create_evidence


@pytest.fixture
def election():
    with MaliciousElection(0, 5, [0], ()) as election:
        election.wait_until_open()
        election.world.run_for(1)
        yield election


def test_draft_is_not_attested_if_it_depends_on_a_grant_after_its_opening(election):
    context, manifest = election.world.hosts[2].program.context, election.manifest
    credential = generate_credential(0, election.rng)
    key = credential.derive_signing_key(ELECTION_ID).public_key
    grant = sign_next_amendment(
        AmendmentLog(manifest), AmendmentKind.REISSUE, voter_index=0, public_key=key
    )
    votes = [(item, 0) for item in (credential, *election.configuration.credentials[1:12])]
    electorate = Electorate(context.roll, AmendmentLog(manifest, [grant]))
    subtotal, evidence = create_evidence(
        manifest, electorate, context.state.election_key, votes, election.rng
    )
    open_cluster(election, 1, subtotal.cluster_id)
    submit_entry(election, 1, grant)
    with pytest.raises(VerificationError, match="issued after"):
        verify_cluster_draft(context, subtotal.cluster_id, decode_evidence(evidence).draft)


@pytest.mark.parametrize("has_mirror", [True, False])
def test_subtotal_that_is_submitted_again_has_evidence_only_with_a_mirror(election, has_mirror):
    backups = [host.disk.create_snapshot() for host in election.world.hosts]
    with SimulatedMirror(election.world, election.manifest) as mirror:
        entry = commit_subtotal(election)
        mirror.wait_until_current()
        mirror.crash()  # The recovery would otherwise drop nothing.
        entries = [item for _, item, _ in election.ledger.entries]
        [opening] = [item for item in entries if isinstance(item, ClusterOpened)]
        recover_from_backups(election, backups)
        election.world.run_for(2)
        assert election.get_state().ballot_count == 0
        if has_mirror:
            mirror.start()
        submit_entry(election, 0, opening)
        submit_entry(election, 0, entry)
        fetch_evidence(election, 1, entry)  # Its attesters notice that they lack it.
        election.world.run_for(10)
    assert election.get_state().ballot_count == 20
    assert (fetch_evidence(election, 1, entry) is not None) == has_mirror


@pytest.mark.parametrize("source", ["disk", "mirror", None])
def test_counted_subtotal_verifies_after_a_recovery_from_one_disk_if_a_copy_exists(source):
    has_copy = source == "disk"
    with (
        MaliciousElection(0, 9, [], []) as election,
        SimulatedMirror(election.world, election.manifest) as mirror,
    ):
        operators = Operators(election)
        election.wait_until_open()
        entry, hosts = commit_subtotal(election), election.world.hosts
        intact_host = next(host for host in hosts if has_valid_copy(host, entry) == has_copy)
        mirror.wait_until_current()
        if source != "mirror":
            mirror.crash()
        for host in hosts:
            election.crash_server(host.index)
            if host is not intact_host:
                host.wipe_disk()
        operators.recover_ledger()
        election.wait_until(lambda: not election.ledger.is_recovering, 300, "recovery")
        election.world.run_for(REPAIR_TIME_S)
        assert election.get_state().ballot_count == 20
        evidence = fetch_evidence(election, intact_host.index, entry)
        assert (evidence is None) == (source is None)
        if evidence is not None:
            key, electorate = election.fetch_election_key(), election.configuration.electorate
            verify_evidence(election.manifest, key, entry.subtotal, evidence, electorate)
