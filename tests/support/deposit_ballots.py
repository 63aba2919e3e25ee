"""Deposits with real ballots, and what honest servers and trustees make of them."""

import asyncio
from collections.abc import Container, Iterable, Sequence
from random import Random

from ruvera.crypto.group import Point
from ruvera.crypto.signing import SigningKey
from ruvera.election import deposit_entries
from ruvera.election.ballot_layout import Choice
from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.electorate import Electorate
from ruvera.election.entries import Subtotal
from ruvera.election.limits import compute_holder_count
from ruvera.protocol import frames
from ruvera.protocol.collectors import SetReleaseCollector
from ruvera.protocol.deposit import (
    compute_deposit_digest,
    create_deposit,
    get_encrypted_share,
    split_deposit,
)
from ruvera.protocol.deposit_shares import compute_release, create_void_proof, open_share
from ruvera.protocol.digests import compute_ballot_digest
from ruvera.protocol.evidence import encode_evidence, encode_set_draft, verify_set_draft
from ruvera.protocol.join import prepare_join, sign_header
from ruvera.serialization import encode
from tests.support.clusters import create_welcome
from tests.support.elections import TestElection
from tests.support.ledgers import LedgerBuilder, sign_as_servers


def create_test_deposit(
    election: TestElection,
    election_key: Point,
    voter_index: int,
    choice: Choice = 0,
    is_exclusive: bool = True,
    invalid_trustees: Container[int] = (),
    seed: int = 0,
    voter_key: SigningKey | None = None,
    exposure_count: int = 0,
) -> frames.Deposit:
    """Return a deposit whose shares for the indexes `invalid_trustees` are signed but wrong."""
    manifest, rng = election.manifest, Random(f"deposit-{voter_index}-{seed}")
    signing_key, exchange_key, prepared = prepare_join(manifest, election_key, voter_index, rng)
    ballot, remainder = prepared.seal_slots(manifest.layout.encode_answers(choice))
    keys = signing_key.public_key, exchange_key.public_key
    header = frames.JoinHeader(
        voter_index, seed, *keys, exposure_count, compute_ballot_digest(ballot), b""
    )
    voter_key = voter_key or manifest.derive_voter_key(election.credentials[voter_index])
    join = frames.Join(sign_header(manifest, header, voter_key), ballot)
    commitments, shares = split_deposit(manifest, election_key, join, remainder, rng)
    shares = [
        [item + (index in invalid_trustees) for item in share] for index, share in enumerate(shares)
    ]
    return create_deposit(manifest, join, signing_key, commitments, shares, is_exclusive, rng)


def open_test_share(
    election: TestElection, election_key: Point, deposit: frames.Deposit, trustee_index: int
):
    """Return the share of `trustee_index`, or None if it is invalid."""
    manifest, key = election.manifest, election.trustee_identities[trustee_index].exchange_key
    share = get_encrypted_share(manifest, deposit, trustee_index)
    return open_share(manifest, election_key, deposit.public, trustee_index, key, share)


def create_void_entry(
    election: TestElection, deposit: frames.Deposit, trustee: int
) -> deposit_entries.DepositVoided:
    """Return the entry that voids `deposit`, whose share for `trustee` is invalid."""
    manifest, voter = election.manifest, deposit.public.join.header.voter_index
    key = election.trustee_identities[trustee].exchange_key
    share = get_encrypted_share(manifest, deposit, trustee)
    proof = create_void_proof(manifest, deposit.public, trustee, key, share, Random(voter))
    return deposit_entries.DepositVoided(voter, trustee, proof)


def create_test_release(
    election: TestElection,
    election_key: Point,
    deposits: Iterable[frames.Deposit],
    trustee_index: int,
) -> bytes:
    """Return the partial sum of `trustee_index` for the set of `deposits`."""
    shares = (open_test_share(election, election_key, item, trustee_index) for item in deposits)
    return compute_release(election.manifest, trustee_index, shares)


def confirm_test_set(election: TestElection, set_id: bytes) -> list[deposit_entries.SetConfirmed]:
    """Return each trustee's confirmation of `set_id`."""
    return [
        deposit_entries.sign_trustee_entry(
            election.manifest, identity.signing_key, deposit_entries.SetConfirmed(index, set_id)
        )
        for index, identity in enumerate(election.trustee_identities)
    ]


def create_set_evidence(
    election: TestElection,
    election_key: Point,
    deposits: Sequence[frames.Deposit],
    recovery_digest: bytes = b"",
    electorate: Electorate | None = None,
) -> tuple[Subtotal, bytes]:
    """Return the subtotal and the evidence of the set of `deposits`."""
    data = encode_set_draft(recovery_digest, (item.public for item in deposits))
    draft = verify_set_draft(
        election.manifest, election_key, data, electorate or election.electorate
    )
    releases = SetReleaseCollector(draft, confirm_test_set(election, draft.set_id))
    for index in range(election.manifest.release_threshold):
        releases.add_release(index, create_test_release(election, election_key, deposits, index))
    subtotal, completion = releases.result
    return subtotal, encode_evidence(data, encode(completion))


def record_test_deposits(ledger: LedgerBuilder, *deposits: frames.Deposit) -> ProvenEntry:
    """Append the entry that records `deposits`, whose voters have roll keys. Return its proof."""
    manifest, key = ledger.manifest, ledger.state.election_key.encode()
    summaries = tuple(
        deposit_entries.DepositSummary(
            item.public.join.header.voter_index,
            b"",
            item.public.is_exclusive,
            compute_deposit_digest(manifest.digest, item.public),
        )
        for item in deposits
    )
    holders = tuple(range(compute_holder_count(manifest)))
    digest = deposit_entries.compute_deposits_digest(manifest.digest, key, summaries)
    attestations = sign_as_servers(ledger.election, digest, holders)
    entry = deposit_entries.DepositsRecorded(summaries, key, holders, attestations)
    assert ledger.append_entry(entry).is_accepted
    return ledger.prove_entry(len(ledger.log) - 1)


class DepositGateways:
    """Honest gateways of voter 0 that request an exclusive deposit, and never form a set."""

    def __init__(self, ledger: LedgerBuilder) -> None:
        self.ledger = ledger
        self.entry: ProvenEntry | None = None
        self.deposit_count = 0

    def record_deposit(self, deposit: frames.Deposit) -> None:
        self.entry = record_test_deposits(self.ledger, deposit)
        self.deposit_count += 1

    def answer_frame(self, frame: frames.DeviceFrame) -> frames.ServerFrame:
        if isinstance(frame, frames.Open):
            return create_welcome(self.ledger, deposit_entry=self.entry)
        if isinstance(frame, frames.Deposit):
            self.record_deposit(frame)
        return frames.DepositRequest(True) if self.entry is None else frames.Deposited(self.entry)

    def create_connection(self, _server) -> "DepositConnection":
        return DepositConnection(self)

    async def open_connection(self, server) -> "DepositConnection":
        return self.create_connection(server)


class DepositConnection:
    """Answers each frame after one round trip, and otherwise sends heartbeats."""

    round_trip_s = 0.07
    connect_error = None

    def __init__(self, gateways: DepositGateways) -> None:
        self._gateways = gateways
        self._answers = asyncio.Queue()

    async def send(self, data: bytes) -> None:
        self._answers.put_nowait(self._gateways.answer_frame(frames.decode_device_frame(data)))

    async def receive(self) -> bytes:
        try:
            async with asyncio.timeout(1):
                frame = await self._answers.get()
        except TimeoutError:
            frame = frames.Waiting(1250, False, frames.WaitReason.SET)
        await asyncio.sleep(self.round_trip_s)
        return encode(frame)

    async def close(self) -> None:
        self.is_open = False
