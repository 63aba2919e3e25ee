"""Fuzz targets for deposits, sets and the reserve. See `targets`.

A mutation is usually signed again, as its malicious voter or trustee could do.
"""

from collections.abc import Iterator
from contextlib import suppress
from random import Random

from msgspec.structs import replace

from ruvera.crypto.ballot import SealedBallot
from ruvera.crypto.signing import SigningKey
from ruvera.election import deposit_entries
from ruvera.election.entries import decode_entry, decode_verdict, encode_entry
from ruvera.errors import VerificationError
from ruvera.ledger.machine import ElectionMachine
from ruvera.node.reserve_prover import ReserveRequest, ReserveStatement
from ruvera.node.server_loads import LoadReport
from ruvera.protocol import frames
from ruvera.protocol.deposit import (
    compute_deposit_digest,
    get_encrypted_share,
    verify_deposit,
)
from ruvera.protocol.deposit_shares import create_void_proof, decode_void_proof, verify_void_proof
from ruvera.protocol.depositor import SMALL_ROLL_SIZE
from ruvera.protocol.digests import compute_ballot_digest
from ruvera.protocol.evidence import compute_draft_digest, decode_evidence, verify_evidence
from ruvera.protocol.join import prepare_join, verify_sealed_ballots
from ruvera.protocol.reserve_proof import (
    JOIN_KEY_SIZE,
    compute_reserve_digest,
    verify_reserve_proof,
)
from ruvera.serialization import Decoder, encode
from tests.fuzz.mutation import mutate_input
from tests.simulation.harness.election import SimulatedElection
from tests.support.clusters import (
    create_certificate,
    create_open_ledger,
    create_welcome,
    start_voters,
)
from tests.support.deposit_ballots import (
    create_set_evidence,
    create_test_deposit,
    open_test_share,
    record_test_deposits,
)
from tests.support.deposit_ledgers import (
    DepositLedgerBuilder,
    create_restoration,
    open_deposit_ledger,
)
from tests.support.questions import BALLOTS, BOUNDED, generate_answers

_decode_ballot = Decoder[SealedBallot](SealedBallot, "ballot").decode
_decode_deposit = Decoder[frames.Deposit](frames.Deposit, "deposit").decode


def fuzz_ballot_proofs(rng: Random) -> Iterator[None]:
    """Verify a mutated ballot of each size in a batch with a valid one. None may be accepted."""
    corpus = []
    for questions in BALLOTS.values():
        ledger = create_open_ledger(questions=questions, trustee_count=4)
        deposits = [create_deposit(ledger, voter, rng) for voter in range(2)]
        corpus.append((ledger, *(item.public.join for item in deposits)))
    while True:
        ledger, valid_join, join = rng.choice(corpus)
        with suppress(VerificationError):
            ballot = _decode_ballot(mutate_input(encode(join.ballot), rng))
            header = replace(join.header, ballot_digest=compute_ballot_digest(ballot))
            joins = rng.sample([valid_join, frames.Join(header, ballot)], 2)
            verify_sealed_ballots(ledger.manifest, ledger.state.election_key, joins)
            assert ballot == join.ballot
        yield


def create_deposit(ledger, voter_index: int, rng: Random, **options) -> frames.Deposit:
    answers = generate_answers(ledger.manifest.questions, rng)
    key = ledger.state.election_key
    return create_test_deposit(ledger.election, key, voter_index, answers, **options)


def derive_join_key(ledger, voter_index: int) -> SigningKey:
    """Return the key with which `create_test_deposit` signs."""
    rng = Random(f"deposit-{voter_index}-0")
    return prepare_join(ledger.manifest, ledger.state.election_key, voter_index, rng)[0]


def create_encoded_void(ledger, deposit: frames.Deposit, trustee: int, rng: Random) -> bytes:
    manifest, key = ledger.manifest, ledger.election.trustee_identities[trustee].exchange_key
    share = get_encrypted_share(manifest, deposit, trustee)
    return create_void_proof(manifest, deposit.public, trustee, key, share, rng)


def fuzz_deposits(rng: Random) -> Iterator[None]:
    """Verify a mutated deposit. If servers accept it, a trustee must open its share or void it."""
    ledger = create_open_ledger(questions=BOUNDED, trustee_count=4)
    manifest, key = ledger.manifest, ledger.state.election_key
    original, join_key = create_deposit(ledger, 0, rng), derive_join_key(ledger, 0)
    assert join_key.public_key == original.public.join.header.signing_key
    voter_key = ledger.election.electorate.get_public_key(0)
    invalid_deposit = create_deposit(ledger, 1, rng, invalid_trustees=[0])
    invalid_digest = compute_deposit_digest(manifest.digest, invalid_deposit.public)
    void = create_encoded_void(ledger, invalid_deposit, 0, rng)
    while True:
        is_accepted = False
        with suppress(VerificationError):
            deposit = _decode_deposit(mutate_input(encode(original), rng))
            signature = join_key.sign(compute_deposit_digest(manifest.digest, deposit.public))
            deposit = replace(deposit, public=replace(deposit.public, signature=signature))
            is_accepted = bool(verify_deposit(manifest, key, deposit, voter_key))
        if is_accepted:
            assert deposit.public.join == original.public.join
            trustee = rng.randrange(manifest.trustee_count)
            if open_test_share(ledger.election, key, deposit, trustee) is None:
                proof = decode_void_proof(create_encoded_void(ledger, deposit, trustee, rng))
                verify_void_proof(manifest, key, proof)
        with suppress(VerificationError):
            proof = decode_void_proof(mutate_input(void, rng))
            assert verify_void_proof(manifest, key, proof) == invalid_digest
        yield


def fuzz_set_evidence(rng: Random) -> Iterator[None]:
    """Verify a set's mutated evidence against a subtotal that names the mutated draft."""
    ledger = create_open_ledger(questions=BOUNDED, trustee_count=4)
    key, electorate = ledger.state.election_key, ledger.election.electorate
    deposits = [create_deposit(ledger, x, rng, is_exclusive=x < 10) for x in range(11)]
    subtotal, original = create_set_evidence(ledger.election, key, deposits)
    verify_evidence(ledger.manifest, key, subtotal, original, electorate)
    while True:
        evidence = mutate_input(original, rng)
        with suppress(VerificationError):
            digest = compute_draft_digest(decode_evidence(evidence).draft)
            mutated_subtotal = replace(subtotal, draft_digest=digest)
            verify_evidence(ledger.manifest, key, mutated_subtotal, evidence, electorate)
        yield


def fuzz_deposit_frames(rng: Random) -> Iterator[None]:
    """Give a device mutated requests and proofs. Only a valid certificate yields a fallback."""
    ledger = create_open_ledger(7, SMALL_ROLL_SIZE + 1, fault_limit=1, trustee_count=4)
    (voter,) = start_voters(ledger, [0])
    certificate, first_state = create_certificate(ledger.election), voter.state
    request, device = frames.DepositRequest(False), voter.load_device()
    device.handle_frame(encode(certificate))
    entry = record_test_deposits(ledger, voter.apply_step(device.handle_frame(encode(request))))
    welcome = replace(create_welcome(ledger, 0), deposit_entry=entry)
    states = first_state, voter.state
    while True:
        voter.state, frame = rng.choice(states), rng.choice([frames.Deposited(entry), welcome])
        with suppress(VerificationError):
            voter.load_device().handle_frame(mutate_input(encode(frame), rng))
        voter.state, data, reply = first_state, mutate_input(encode(certificate), rng), None
        device = voter.load_device()
        with suppress(VerificationError):
            device.handle_frame(data)
        with suppress(VerificationError):
            reply = voter.apply_step(device.handle_frame(mutate_input(encode(request), rng)))
        reply = reply or voter.apply_step(device.handle_frame(encode(request)))
        if isinstance(reply, frames.Deposit) and not reply.public.is_exclusive:
            proof = frames.decode_server_frame(data).certificate
            verify_reserve_proof(ledger.manifest, b"", proof)
        yield


def build_deposit_ledger(rng: Random) -> DepositLedgerBuilder:
    """Return a ledger with every entry of deposits and sets."""
    dropped = open_deposit_ledger()
    dropped.record_deposits(range(10))
    dropped.check_deposits()
    ledger = DepositLedgerBuilder(dropped.election, dropped.log)
    dropped.open_whole_set()
    ledger.append_recovery(range(ledger.manifest.quorum))
    ledger.resume_voting()
    ledger.append_entry(create_restoration(dropped))
    (open_set,) = ledger.state.deposits.open_sets.values()
    for create_entry in ledger.create_confirmation, ledger.create_release:
        for trustee in ledger.trustees:
            ledger.append_entry(create_entry(open_set.set_id, trustee))
    ledger.commit_set(open_set)
    record_test_deposits(ledger, deposit := create_deposit(ledger, 10, rng, invalid_trustees=[0]))
    void = create_encoded_void(ledger, deposit, 0, rng)
    ledger.append_entry(deposit_entries.DepositVoided(10, 0, void))
    ledger.record_deposits(range(11, 23))
    ledger.check_deposits()
    ledger.open_whole_set()
    ledger.end_grace()
    ledger.append_entry(ledger.create_abandonment(has_officer=True))
    assert all(decode_verdict(verdict).is_accepted for _, verdict in ledger.log)
    return ledger


def sign_entry_again(ledger: DepositLedgerBuilder, payload: bytes) -> bytes:
    entry = decode_entry(payload)
    if isinstance(entry, deposit_entries.DepositsRecorded):
        attestations = ledger.attest_deposits(entry.deposits).attestations
        entry = replace(entry, attestations=attestations)
    elif isinstance(entry, deposit_entries.TrusteeEntry) and entry.trustee in ledger.trustees:
        entry = ledger.sign_as_trustee(entry)
    return encode_entry(entry)


def fuzz_deposit_entries(rng: Random) -> Iterator[None]:
    """Append mutations of each such entry in the state that accepts the original."""
    ledger = build_deposit_ledger(rng)
    while True:
        machine = ElectionMachine(ledger.manifest)
        for index, (payload, verdict) in enumerate(ledger.log):
            for _ in range(30 * isinstance(decode_entry(payload), deposit_entries.DepositEntry)):
                mutation = payload[:1] + mutate_input(payload[1:], rng)
                with suppress(VerificationError):
                    mutation = sign_entry_again(ledger, mutation)
                decode_verdict(machine.append(mutation))
                # An accepted mutation must not make the entries after it raise either.
                for later_payload, _ in ledger.log[index + 1 : index + 4]:
                    machine.append(later_payload)
                machine.truncate(index)
                yield
            assert machine.append(payload) == verdict
            machine.commit(index + 1)


def fuzz_server_reports(rng: Random) -> Iterator[None]:
    """Let one server send mutated load reports and reserve statements while members vote."""
    while True:
        with SimulatedElection(rng.getrandbits(32), server_count=5) as election:
            sender, *receivers = election.world.hosts
            request = ReserveRequest(bytes(2 * JOIN_KEY_SIZE))
            digest = compute_reserve_digest(election.manifest.digest, request.join_keys)
            signature = election.configuration.identities[0].signing_key.sign(digest)
            messages = LoadReport(90, 500, True), request, ReserveStatement(digest, signature)
            election.wait_until(election.fetch_election_key, 30, "election key")
            election.add_devices(40, spread_s=8)
            for _ in range(2000):
                message, runtime = rng.choice(messages), rng.choice(receivers).runtime
                data = mutate_input(encode(message), rng)
                runtime.handle_message(sender.index, message.__struct_config__.tag, data)
                election.world.run_for(0.005)
                yield
            for node in (host.program for host in receivers):
                proofs = []
                select_servers = node.placement.select_nearest_servers
                node.context.reserve.collect_proof(request.join_keys, select_servers, proofs.append)
                election.world.run_for(2)
                (proof,) = proofs
                verify_reserve_proof(election.manifest, request.join_keys, proof)


DEPOSIT_TARGETS = {
    "ballot-proofs": fuzz_ballot_proofs,
    "deposits": fuzz_deposits,
    "set-evidence": fuzz_set_evidence,
    "deposit-frames": fuzz_deposit_frames,
    "deposit-entries": fuzz_deposit_entries,
    "server-reports": fuzz_server_reports,
}
