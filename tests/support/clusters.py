"""Drives real devices through a cluster one frame at a time, in the role of every server."""

from collections.abc import Iterable, Sequence
from random import Random

import pytest
from msgspec.structs import replace

from ruvera.election.amendments import Amended, AmendmentKind
from ruvera.election.checkpoint import ServerSignature, pack_signatures
from ruvera.election.cluster import DissolveProof
from ruvera.election.credentials import Credential, generate_credential
from ruvera.election.electorate import Electorate
from ruvera.election.entries import ClusterAborted
from ruvera.election.receipt import RECEIPT_VERSION, Receipt
from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.collectors import ConfirmationCollector, DealCollector, ReleaseCollector
from ruvera.protocol.device import Device
from ruvera.protocol.device_state import decode_device_state
from ruvera.protocol.device_step import Step
from ruvera.protocol.digests import compute_permit_digest
from ruvera.protocol.evidence import encode_evidence, verify_draft
from ruvera.protocol.outcome import CastResult
from ruvera.protocol.reserve_proof import Claim, compute_reserve_digest, pack_join_keys
from ruvera.protocol.roster import build_roster
from ruvera.serialization import encode
from tests.support.amendments import sign_next_amendment
from tests.support.elections import ELECTION_ID, TestElection, create_test_election
from tests.support.ledgers import LedgerBuilder
from tests.support.questions import generate_answers
from tests.support.records import commit_subtotal


def create_open_ledger(server_count: int = 3, voter_count: int = 60, **options) -> LedgerBuilder:
    """Return the ledger of a new election after key generation."""
    ledger = LedgerBuilder(create_test_election(server_count, voter_count, **options))
    ledger.open_election()
    return ledger


def create_receipt(ledger: LedgerBuilder, voter_index: int) -> Receipt:
    """Return a receipt that cites the last entry of `ledger`, whatever that entry is."""
    entry = ledger.prove_entry(len(ledger.log) - 1)
    return Receipt(RECEIPT_VERSION, ledger.manifest.digest, voter_index, entry)


def sign_reserve(
    election: TestElection,
    headers: Iterable[frames.JoinHeader],
    signers: Iterable[int] | None = None,
    claim: Claim = Claim.RESERVE,
) -> bytes:
    """Return the reserve proof of `headers` by `signers`, by default the first f + 1 servers."""
    digest = compute_reserve_digest(election.manifest.digest, pack_join_keys(headers), claim)
    return pack_signatures(
        ServerSignature(index, election.identities[index].signing_key.sign(digest))
        for index in (range(election.manifest.fault_limit + 1) if signers is None else signers)
    )


def create_certificate(election: TestElection) -> frames.ReserveCertified:
    """Return the frame that lets a device of `election` make a fallback before its deal."""
    return frames.ReserveCertified(sign_reserve(election, []))


def create_fallback_request(voter: "LocalVoter") -> frames.DepositRequest:
    """Return a request for a fallback, and give `voter` the certificate after each restart."""
    voter.has_certificate = True
    return frames.DepositRequest(False)


def replace_members(
    ledger: LedgerBuilder, roster: frames.Roster, members: Sequence[frames.RosterMember]
) -> frames.Roster:
    """Return `roster` with `members` and the genuine proofs of their indexes and the reserve."""
    proof = ledger.election.roll.prove_members([member.header.voter_index for member in members])
    reserve_proof = sign_reserve(ledger.election, [member.header for member in members])
    return frames.Roster(roster.nonce, tuple(members), proof, (), reserve_proof)


class LocalVoter:
    """A device that restarts from its persisted state before every frame.

    `traffic` holds every frame in both directions.
    """

    def __init__(self, ledger: LedgerBuilder, voter_index: int, device_class=Device) -> None:
        self.ledger = ledger
        self.voter_index = voter_index
        self.credential: Credential | None = None
        self.state: bytes | None = None
        self.result: CastResult | None = None
        self.traffic: list[frames.ServerFrame | frames.DeviceFrame] = []
        self.wall_time_s = ledger.manifest.opens_at_s
        self.has_certificate = False
        self._device_class = device_class

    @property
    def join(self) -> frames.Join:
        """The join of the latest Hello."""
        return [frame for frame in self.traffic if isinstance(frame, frames.Hello)][-1].join

    def load_device(self) -> Device:
        ledger = self.ledger
        credential = self.credential or ledger.election.credentials[self.voter_index]
        key = ledger.state.election_key
        device = self._device_class(ledger.manifest, key, credential, self.state, ledger.rng)
        device.wall_clock = lambda: self.wall_time_s
        if self.has_certificate:
            device._depositor.accept_certificate(sign_reserve(ledger.election, []))
        return device

    def cast_ballot(self, choice: int | None) -> None:
        self.apply_step(self.load_device().cast(choice))
        if self.result is None:
            self.traffic.append(frames.decode_device_frame(self.load_device().build_hello(0)))

    def deliver_frame(self, frame: frames.ServerFrame) -> frames.DeviceFrame | None:
        """Return the reply to `frame`, or raise VerificationError if the device refuses it."""
        self.traffic.append(frame)
        step = self.load_device().handle_frame(encode(frame))
        if isinstance(frame, frames.Excluded) and step.retry_after_s is not None:
            self.apply_step(step)
            step = Step(frames=(self.load_device().build_hello(0),))  # For the next gateway.
        return self.apply_step(step)

    def apply_step(self, step: Step) -> frames.DeviceFrame | None:
        self.state, self.result = step.state or self.state, step.result
        self.traffic.extend(map(frames.decode_device_frame, step.frames))
        return self.traffic[-1] if step.frames else None


def start_voters(ledger: LedgerBuilder, indexes: Iterable[int], create_voter=LocalVoter):
    """Return voters who have cast. With one question, voter i chooses i modulo the option count."""
    voters, questions = [], ledger.manifest.questions
    for index in indexes:
        voters.append(create_voter(ledger, index))
        choice = index % len(questions[0].options)
        voters[-1].cast_ballot(
            generate_answers(questions, Random(index)) if questions[1:] else choice
        )
    return voters


def start_exposed_voters(ledger: LedgerBuilder, exposure_counts: Iterable[int], first_index=0):
    """Return consecutive voters who have cast, with `exposure_counts` in their stored states."""
    voters = []
    for index, exposure_count in enumerate(exposure_counts, first_index):
        voter = LocalVoter(ledger, index)
        state = decode_device_state(voter.load_device().open().state)
        voter.state = encode(replace(state, exposure_count=exposure_count))
        voter.cast_ballot(0)
        voters.append(voter)
    return voters


def create_unchecked_roster(voters: Sequence[LocalVoter]) -> frames.Roster:
    """Return the roster of `voters`, even if an honest coordinator would refuse it."""
    ledger = voters[0].ledger
    electorate = Electorate(ledger.election.roll, ledger.state.amendments)
    headers = [voter.join.header for voter in voters]
    return build_roster(electorate, bytes(32), headers, sign_reserve(ledger.election, headers))


def assert_frame_refused(voter: LocalVoter, frame: frames.ServerFrame, reason: str) -> None:
    with pytest.raises(VerificationError, match=reason):
        voter.deliver_frame(frame)


def create_welcome(ledger: LedgerBuilder, voter_index: int = 0, **changes) -> frames.Welcome:
    """Return an honest gateway's Welcome while voting is open, with `changes`."""
    electorate = Electorate(ledger.election.roll, ledger.state.amendments)
    voter_key = electorate.get_public_key(voter_index)
    welcome = frames.Welcome(
        next_frame_ms=45_000,
        period=frames.Period.OPEN,
        time_until_close_ms=3_600_000,
        voter_key=voter_key,
        **electorate.prove_keys({voter_index: voter_key})._asdict(),
        extension=ledger.state.amendments.latest_extension,
        opening_entry=ledger.prove_entry(ledger.state.opened_index),
    )
    return replace(welcome, **changes)


def append_amendment(ledger: LedgerBuilder, kind: AmendmentKind, **fields) -> Amended:
    amendment = sign_next_amendment(ledger.state.amendments, kind, **fields)
    assert ledger.append_entry(amendment).is_accepted
    return amendment


def grant_code(voter: LocalVoter, kind: AmendmentKind) -> Amended:
    """Give `voter` a new code by the amendment `kind`."""
    voter.credential = generate_credential(voter.voter_index, voter.ledger.rng)
    public_key = voter.credential.derive_signing_key(ELECTION_ID).public_key
    return append_amendment(
        voter.ledger, kind, voter_index=voter.voter_index, public_key=public_key
    )


def attach_permits(
    ledger: LedgerBuilder, certificate: frames.Certificate, signers: Iterable[int] | None = None
) -> frames.Certificate:
    """Return `certificate` with the permits of `signers`, by default the first f + 1 servers."""
    digest = compute_permit_digest(certificate.cluster_id, certificate.positions)
    permits = (
        ServerSignature(index, ledger.election.identities[index].signing_key.sign(digest))
        for index in (range(ledger.manifest.fault_limit + 1) if signers is None else signers)
    )
    return replace(certificate, permits=pack_signatures(permits))


class ScriptedCluster:
    """The coordinator of `voters`. A step goes to the positions `receivers`, by default to all."""

    def __init__(self, voters: Sequence[LocalVoter], seed: int = 0) -> None:
        self.ledger = voters[0].ledger
        self.members = dict(enumerate(voters, 1))
        nonce = Random(seed).randbytes(32)
        self.deals = DealCollector(self.ledger.manifest, nonce, [voter.join for voter in voters])
        self.cluster_id = self.deals.cluster.cluster_id
        electorate = Electorate(self.ledger.election.roll, self.ledger.state.amendments)
        self.electorate = electorate
        self.roster = build_roster(
            electorate,
            nonce,
            self.deals.headers,
            sign_reserve(self.ledger.election, self.deals.headers),
        )

    def broadcast_frame(self, frame, receivers: Iterable[int] | None = None) -> dict:
        """Return the replies to `frame` by position."""
        return {
            position: self.members[position].deliver_frame(frame)
            for position in (self.members if receivers is None else receivers)
        }

    def collect_deals(self, receivers: Iterable[int] | None = None) -> None:
        for position, deal in self.broadcast_frame(self.roster, receivers).items():
            self.deals.add_deal(position, deal)

    def build_proposal(self, positions: Iterable[int], receiver: int) -> frames.Proposal:
        return self.deals.build_proposal(self.deals.build_draft(tuple(positions)), receiver)

    def certify_set(self, positions: Iterable[int], receivers: Iterable[int] | None = None) -> None:
        """Propose the set `positions`, and build `certificate` from the confirmations."""
        self.draft = self.deals.build_draft(tuple(positions))
        confirmations = ConfirmationCollector(self.deals.cluster, self.draft.positions)
        for receiver in receivers or self.draft.positions:
            proposal = self.deals.build_proposal(self.draft, receiver)
            reply = self.members[receiver].deliver_frame(proposal)
            confirmations.add_confirmation(receiver, reply.signature, reply.macs)
        self.confirmations = confirmations
        self.certificate = attach_permits(self.ledger, confirmations.build_certificate())

    def build_certificate(self, receiver: int) -> frames.Certificate:
        return self.confirmations.attach_macs(self.certificate, receiver)

    def extract_certificate(self) -> frames.Certificate:
        """Return the part of `certificate` that the evidence keeps, as an exclusion has it."""
        signatures = self.certificate.signatures[: self.deals.cluster.threshold]
        return frames.Certificate(self.cluster_id, self.certificate.positions, signatures)

    def create_release_collector(self) -> ReleaseCollector:
        ledger = self.ledger
        key, electorate = ledger.state.election_key, self.electorate
        draft = verify_draft(ledger.manifest, key, encode(self.draft), electorate)
        return ReleaseCollector(draft, self.certificate)

    def collect_releases(self, receivers: Iterable[int] | None = None) -> None:
        """Send the certificate, and build `subtotal` and `evidence` from the releases."""
        releases = self.create_release_collector()
        for position in self.members if receivers is None else receivers:
            release = self.members[position].deliver_frame(self.build_certificate(position))
            if position in self.draft.positions:
                releases.add_release(position, release)
        self.subtotal, self.completion = releases.result
        self.evidence = encode_evidence(encode(self.draft), encode(self.completion))

    def assemble_subtotal(self) -> None:
        """Run every step before the commit, with all members."""
        self.collect_deals()
        self.certify_set(self.members)
        self.collect_releases()

    def commit_subtotal(self) -> None:
        commit_subtotal(self.ledger, self.subtotal, self.evidence)

    def collect_dissolves(self, receivers: Iterable[int] | None = None) -> DissolveProof:
        replies = self.broadcast_frame(frames.DissolveRequest(self.cluster_id), receivers).values()
        signatures = [reply.signature for reply in replies if isinstance(reply, frames.Dissolve)]
        return DissolveProof(self.deals.cluster.keys, tuple(signatures))

    def abort_cluster(self, proof: DissolveProof | None = None) -> None:
        """Abort in the ledger and tell the members, who then send new joins."""
        voter_indexes = [voter.voter_index for voter in self.members.values()]
        self.ledger.open_cluster(voter_indexes, self.cluster_id)
        entry = ClusterAborted(self.cluster_id, proof)
        assert self.ledger.append_joint_entry(entry).is_accepted
        self.broadcast_frame(self.build_exclusion(), self.deals.deals)

    def build_exclusion(self, certificate: frames.Certificate | None = None) -> frames.Excluded:
        """Return an exclusion that cites the last entry of the ledger."""
        entry = self.ledger.prove_entry(len(self.ledger.log) - 1)
        return frames.Excluded(self.cluster_id, entry, certificate)
