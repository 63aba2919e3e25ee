"""Builds election records with real ballots, proofs and signatures, without servers."""

import asyncio
from collections.abc import AsyncGenerator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from random import Random

from ruvera.audit.export import write_record
from ruvera.crypto.ballot import SealedBallot
from ruvera.crypto.commitments import Opening
from ruvera.crypto.group import ORDER, Point, encode_points, encode_scalars
from ruvera.crypto.signing import SigningKey
from ruvera.election.amendments import AmendmentLog
from ruvera.election.ballot_layout import Choice
from ruvera.election.cluster import MemberSignature
from ruvera.election.credentials import Credential
from ruvera.election.electorate import Electorate
from ruvera.election.entries import Subtotal, SubtotalCommitted
from ruvera.election.manifest import Manifest
from ruvera.election.record import RecordChunk, generate_archive, generate_record
from ruvera.election.roll import Roll
from ruvera.protocol import digests, evidence
from ruvera.protocol.frames import JoinHeader
from ruvera.protocol.join import get_ballot_key, prepare_join, sign_header
from ruvera.protocol.roster import derive_cluster
from ruvera.serialization import encode
from tests.support.elections import ELECTION_ID
from tests.support.ledgers import LedgerBuilder


@dataclass(frozen=True)
class _Member:
    signing_key: SigningKey
    header: JoinHeader
    ballot: SealedBallot
    remainder: Opening


def create_evidence(
    manifest: Manifest,
    roll: Roll,
    key: Point,
    votes: Sequence[tuple[Credential, Choice]],
    rng: Random,
) -> tuple[Subtotal, bytes]:
    """Return the subtotal and evidence of one cluster of (credential, choice) pairs.

    Evidence holds no share, so this sums the members' remainders directly.
    """
    members = [_create_member(manifest, key, *vote, rng) for vote in votes]
    nonce, headers = rng.randbytes(32), tuple(member.header for member in members)
    cluster = derive_cluster(manifest, nonce, headers)
    set_digest = digests.compute_set_digest(cluster.cluster_id, cluster.positions)
    dealers, confirmations = [], []
    for position, member in enumerate(members, 1):
        coefficients_digest = rng.randbytes(32)
        deal_digest = digests.compute_deal_digest(cluster.cluster_id, position, coefficients_digest)
        signature = member.signing_key.sign(deal_digest)
        dealers.append(evidence.Dealer(position, member.ballot, coefficients_digest, signature))
        confirmations.append(MemberSignature(position, member.signing_key.sign(set_digest)))
    opening = [sum(column) % ORDER for column in zip(*(m.remainder for m in members), strict=True)]
    commitments = encode_points([get_ballot_key(manifest, key).commit_vector(opening)])
    commitments += encode_points([key] * (cluster.threshold - 1))
    draft = encode(
        evidence.Draft(evidence.EVIDENCE_VERSION, nonce, headers, tuple(dealers), commitments)
    )
    completion = encode(
        evidence.Completion(tuple(confirmations[: cluster.threshold]), encode_scalars(opening))
    )
    electorate = Electorate(roll, AmendmentLog(manifest))
    subtotal = evidence.verify_draft(manifest, key, draft, electorate).verify_completion(completion)
    return subtotal, evidence.encode_evidence(draft, completion)


def commit_subtotal(ledger: LedgerBuilder, subtotal: Subtotal, data: bytes = b"") -> None:
    """Append the two entries that count `subtotal`, whose evidence is `data`."""
    ledger.open_cluster(subtotal.voter_indexes, subtotal.cluster_id)
    completion = evidence.decode_evidence(data).completion if data else b""
    assert ledger.append_entry(ledger.attest_subtotal(subtotal, completion=completion)).is_accepted


@dataclass(frozen=True)
class RecordWriter:
    """Writes the record of `ledger`. It is also the record's RecordSource."""

    ledger: LedgerBuilder
    evidence_by_cluster: Mapping[bytes, bytes]

    async def read_entries(self, first_index: int, limit: int) -> Sequence[tuple[bytes, bytes]]:
        return self.ledger.log[first_index : first_index + limit]

    async def fetch_evidence(self, entry: SubtotalCommitted) -> bytes:
        return self.evidence_by_cluster[entry.subtotal.cluster_id]

    def write_directory(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        asyncio.run(write_record(self._generate_chunks(), directory))

    def write_archive(self, path: Path) -> None:
        async def write_parts() -> None:
            with path.open("wb") as stream:
                async for part in generate_archive(self._generate_chunks()):
                    stream.write(part)

        asyncio.run(write_parts())

    def _generate_chunks(self) -> AsyncGenerator[RecordChunk, None]:
        ledger = self.ledger
        checkpoint = ledger.create_checkpoint()
        roll = ledger.election.roll
        return generate_record(ledger.manifest, roll, checkpoint, ledger.state.tally, self)


def _create_member(
    manifest: Manifest, key: Point, credential: Credential, choice: Choice, rng: Random
) -> _Member:
    voter_index = credential.voter_index
    signing_key, _, prepared = prepare_join(manifest, key, voter_index, rng)
    ballot, remainder = prepared.seal_slots(manifest.layout.encode_answers(choice))
    header = JoinHeader(
        voter_index=voter_index,
        attempt=1,
        signing_key=signing_key.public_key,
        exchange_key=rng.randbytes(32),
        exposure_count=0,
        ballot_digest=digests.compute_ballot_digest(ballot),
        signature=bytes(64),
    )
    header = sign_header(manifest, header, credential.derive_signing_key(ELECTION_ID))
    return _Member(signing_key, header, ballot, remainder)
