"""What one malicious server can do to the deposits of honest members."""

import pytest
from msgspec.structs import replace

from ruvera.crypto.signing import SigningKey
from ruvera.election.amendments import AmendmentKind
from ruvera.election.checkpoint import ServerSignature
from ruvera.election.deposit_entries import compute_set_id
from ruvera.election.entries import (
    ClusterAborted,
    ClusterOpened,
    ClusterReassigned,
    encode_entry,
)
from ruvera.election.limits import compute_holder_count
from ruvera.node.coordinator.messages import (
    AttestJoins,
    ForwardReply,
    ForwardRequest,
    JoinsAttested,
)
from ruvera.node.deposits.messages import StoreDeposits, StoreSetEvidence, UploadAttested
from ruvera.node.deposits.verification import summarize_deposit
from ruvera.node.evidence.messages import StoreEvidence
from ruvera.node.lobby.messages import SubmitTickets
from ruvera.node.submission import sign_entry
from ruvera.protocol.evidence_table import read_evidence_parts
from ruvera.protocol.join import sign_header
from ruvera.protocol.roster import build_roster, derive_cluster
from ruvera.serialization import encode
from tests.simulation.harness.deposit_monitor import ObservedDeposit
from tests.simulation.harness.observers import list_entries, record_messages
from tests.simulation.harness.standing_election import StandingElection
from tests.support.amendments import sign_next_amendment
from tests.support.deposit_ballots import create_test_deposit

ACCOMPLICE_INDEX = 500


@pytest.fixture
def election(standing_election: StandingElection):
    standing_election.schedule_close(1500)
    return standing_election


def get_context(election, server_index):
    return election.world.hosts[server_index].program.context


def submit_entry(election, server_index, entry):
    get_context(election, server_index).replica.submit(encode_entry(entry))
    election.wait_until(lambda: entry in list_entries(election, type(entry)), 5, "entry")
    election.world.run_for(0.2)


def broadcast_message(election, sender, message):
    election.world.hosts[sender].runtime.broadcast(range(election.manifest.server_count), message)


def add_depositors(election, count):
    for _ in range(count):
        election.wait_for_devices(election.add_leaving_devices(1, rtt_ms=40.0))


def wait_until_closed(election):
    election.schedule_close()
    election.wait_until(lambda: election.get_state().closed_index, 120, "close")


def test_join_that_a_withdrawn_code_signs_again_does_not_block_its_set(election):
    configuration, manifest, new_key = (
        election.configuration,
        election.manifest,
        SigningKey(bytes(32)),
    )
    amendment = sign_next_amendment(
        election.get_state().amendments,
        AmendmentKind.REISSUE,
        voter_index=ACCOMPLICE_INDEX,
        public_key=new_key.public_key,
    )
    submit_entry(election, 0, amendment)
    deposit = create_test_deposit(
        configuration, election.fetch_election_key(), ACCOMPLICE_INDEX, voter_key=new_key
    )
    summary = summarize_deposit(get_context(election, 0), deposit)
    election.deposits.deposits[summary.digest] = ObservedDeposit(deposit, None)
    election.world.hosts[0].program.deposits.recorder.add_deposit(deposit, summary)
    add_depositors(election, 11)

    join = deposit.public.join
    old_key = manifest.derive_voter_key(configuration.credentials[ACCOMPLICE_INDEX])
    join = replace(join, header=sign_header(manifest, join.header, old_key))
    variant = replace(deposit, public=replace(deposit.public, join=join))
    broadcast_message(election, 0, StoreDeposits((variant,)))
    wait_until_closed(election)
    assert election.get_state().ballot_count == 12


def test_cluster_with_the_id_of_a_later_set_does_not_delete_its_evidence(election):
    world, manifest = election.world, election.manifest
    for trustee in election.trustees:
        trustee.crash()
    add_depositors(election, 12)
    world.run_for(150)
    add_depositors(election, 10)
    state, leader = election.get_state(), election.find_leader()
    digests = [deposit.digest for deposit in state.deposits.pending.iterate_deposits()]
    set_id = compute_set_id(manifest.digest, b"", digests[:10])
    entry = sign_entry(get_context(election, leader), ClusterReassigned(set_id, leader, 1))
    submit_entry(election, leader, entry)

    # The leader can order the subtotal after the abort. Dropped attestations have that effect.
    uploads, resume_s = record_messages(election, StoreSetEvidence), world.now_s + 25
    record_messages(election, UploadAttested, should_drop=lambda _: world.now_s < resume_s)
    for trustee in election.trustees:
        trustee.start()
    election.wait_until(lambda: uploads, 15, "upload")
    upload = uploads[0][2]
    assert upload.cluster_id == set_id
    broadcast_message(election, leader, StoreEvidence(set_id, upload.draft, None, False))
    election.wait_until(election.list_set_voters, 60, "set")
    [subtotal] = election.ledger.subtotals
    for holder in subtotal.holders:
        assert all(read_evidence_parts(get_context(election, holder).storage, set_id))
    wait_until_closed(election)
    assert election.get_state().ballot_count == 22


@pytest.mark.parametrize("sends_roster", [False, True])
def test_lobby_that_stalls_the_first_cluster_leaves_its_voters_countable(election, sends_roster):
    submissions = record_messages(election, SubmitTickets, should_drop=lambda _: True)
    devices = election.add_leaving_devices(20, rtt_ms=40.0)
    election.world.run_for(1)
    [lobby] = {receiver for _, receiver, _ in submissions}
    context, nonce = get_context(election, lobby), bytes(32)
    tickets = {item.voter_index: item for _, _, message in submissions for item in message.tickets}
    headers = tuple(ticket.join.header for ticket in tickets.values())
    cluster_id = derive_cluster(election.manifest, nonce, headers).cluster_id
    if sends_roster:
        join_ids = tuple(ticket.join_id for ticket in tickets.values())
        roster = encode(build_roster(context.electorate, nonce, headers, b""))
        broadcast_message(election, lobby, ForwardRequest(cluster_id, join_ids, roster, True))

    replies = record_messages(election, JoinsAttested)
    for _ in range(20):
        broadcast_message(election, lobby, AttestJoins(nonce, headers, tuple(tickets)))
        election.world.run_for(0.2)
        signatures = {sender: reply.signature for sender, _, reply in replies}
        if len(signatures) > election.manifest.fault_limit:
            break
    attestations = tuple(ServerSignature(*item) for item in signatures.items())
    holders = tuple(range(compute_holder_count(election.manifest)))
    entry = ClusterOpened(cluster_id, lobby, tuple(tickets), holders, attestations=attestations)
    record_messages(election, ForwardReply, should_drop=lambda _: True)
    submit_entry(election, lobby, sign_entry(context, entry))
    election.wait_until(lambda: list_entries(election, ClusterAborted), 30, "abort")
    wait_until_closed(election)
    assert election.get_state().ballot_count == len(devices)
