"""Builds ledgers with real keys, proofs and signatures, without servers or devices."""

from collections.abc import Iterable, Sequence
from random import Random

import msgspec
from msgspec.structs import replace

from ruvera.crypto import threshold
from ruvera.crypto.elgamal import encode_ciphertexts
from ruvera.crypto.group import SCALAR_SIZE, Point, generate_scalar
from ruvera.crypto.merkle import MerkleTree
from ruvera.crypto.signing import SigningKey
from ruvera.election import cluster, entries
from ruvera.election.amendments import AmendmentKind, sign_resumption
from ruvera.election.checkpoint import (
    Checkpoint,
    ProvenEntry,
    QuorumKind,
    ServerSignature,
    compute_checkpoint_digest,
    count_required_signers,
    hash_ledger_leaf,
    pack_signatures,
)
from ruvera.election.entries import Entry, Subtotal, SubtotalCommitted, Verdict
from ruvera.election.limits import (
    COMMITMENT_DIGEST_SIZE,
    compute_attester_count,
    compute_holder_count,
)
from ruvera.election.manifest import Manifest
from ruvera.ledger.machine import ElectionMachine
from ruvera.ledger.state import ElectionState
from tests.support.amendments import sign_next_amendment
from tests.support.ciphertexts import seal
from tests.support.elections import OFFICER_KEY, TestElection


def sign_as_servers(
    election: TestElection, digest: bytes, server_indexes: Iterable[int]
) -> tuple[ServerSignature, ...]:
    """Return the signature of each of `server_indexes` on `digest`."""
    return tuple(
        ServerSignature(index, election.identities[index].signing_key.sign(digest))
        for index in server_indexes
    )


def add_signature(
    election: TestElection,
    entry: entries.SignedEntry,
    server_index: int,
) -> entries.SignedEntry:
    """Return `entry` signed by `server_index`. An opening also gets attestations."""
    manifest = election.manifest
    if isinstance(entry, entries.ClusterOpened) and not entry.attestations:
        fields = (entry.cluster_id, entry.voter_indexes, entry.granted_keys)
        digest = entries.compute_opening_digest(manifest.digest, *fields)
        attestations = sign_as_servers(election, digest, range(manifest.fault_limit + 1))
        entry = replace(entry, attestations=attestations)
    digest = entries.compute_entry_digest(election.manifest.digest, entry)
    return replace(entry, signature=election.identities[server_index].signing_key.sign(digest))


def create_grace_tick(
    state: ElectionState, live_s: float, pause_s: float = 0
) -> entries.GraceTicked:
    """Return an unsigned tick. `add_statements` repeats its one pause for each signer."""
    times_ms = map(entries.convert_to_ms, (state.closes_at_s, live_s))
    return entries.GraceTicked(state.recovery_digest, *times_ms, (entries.convert_to_ms(pause_s),))


def add_statements(
    election: TestElection,
    entry: entries.JointEntry,
    server_indexes: Iterable[int] | None = None,
) -> entries.JointEntry:
    """Return `entry` signed by `server_indexes`, by default a quorum for any entry type."""
    manifest = election.manifest
    if server_indexes is None:
        server_indexes = range(manifest.quorum)
    digest = entries.compute_statement_digest(manifest.digest, entry)
    if isinstance(entry, entries.GraceTicked):
        server_indexes = list(server_indexes)
        digest = entries.compute_signed_message(entry, digest, entry.pauses_ms[0])
        entry = replace(entry, pauses_ms=entry.pauses_ms[:1] * len(server_indexes))
    return replace(entry, statements=sign_as_servers(election, digest, server_indexes))


def attest_subtotal(
    election: TestElection,
    subtotal: Subtotal,
    prefix_digest: bytes,
    wall_time_s: int = 0,
    completion: bytes = b"",
    holders: tuple[int, ...] = (),
) -> SubtotalCommitted:
    """Return the entry that commits `subtotal`. By default, `holders` are the first servers."""
    manifest = election.manifest
    digests = (entries.compute_completion_digest(completion), prefix_digest)
    digest = entries.compute_subtotal_digest(manifest.digest, subtotal, *digests)
    holders = holders or tuple(range(compute_holder_count(manifest)))
    attestations = sign_as_servers(election, digest, holders[: compute_attester_count(manifest)])
    return SubtotalCommitted(subtotal, holders, attestations, wall_time_s, *digests)


def create_subtotal(
    manifest: Manifest,
    key: Point,
    cluster_id: bytes,
    voters: Sequence[int],
    slot_values: Sequence[int],
    rng: Random,
) -> Subtotal:
    """Return a subtotal without evidence. `slot_values[i]` is the count of option i + 1."""
    ciphertexts = encode_ciphertexts(
        seal(key, value, generate_scalar(rng)) for value in slot_values
    )
    digests = rng.randbytes(COMMITMENT_DIGEST_SIZE * len(voters))
    return Subtotal(cluster_id, tuple(voters), digests, ciphertexts, rng.randbytes(32))


def corrupt_key_share(dealing: threshold.Dealing, receiver_index: int) -> threshold.Dealing:
    """Return `dealing` with one bit of the share of `receiver_index` inverted."""
    shares = bytearray(dealing.encrypted_shares)
    shares[(receiver_index + 1) * SCALAR_SIZE - 1] ^= 1
    return replace(dealing, encrypted_shares=bytes(shares))


def create_dissolve_proof(
    manifest: Manifest, member_count: int, signature_count: int, rng: Random
) -> tuple[bytes, cluster.DissolveProof]:
    """Return the ID of a new roster, and a proof signed by its first members."""
    members = [SigningKey(rng.randbytes(32)) for _ in range(member_count)]
    keys = cluster.RosterKeys(bytes(32), tuple(member.public_key for member in members))
    cluster_id = cluster.compute_cluster_id(manifest.digest, keys)
    digest = cluster.compute_dissolve_digest(cluster_id)
    signatures = tuple(
        cluster.MemberSignature(position, member.sign(digest))
        for position, member in enumerate(members[:signature_count], start=1)
    )
    return cluster_id, cluster.DissolveProof(keys, signatures)


def create_resumption(state: ElectionState) -> Entry:
    """Return the officer's confirmation of the recovery that `state` waits for."""
    count = len(state.amendments.entries)
    return sign_resumption(state.manifest, OFFICER_KEY, state.recovery_digest, count)


def sign_checkpoint(
    election: TestElection,
    term: int,
    size: int,
    root: bytes,
    signers: Sequence[int] | None = None,
    recovery_digest: bytes = b"",
) -> Checkpoint:
    checkpoint = Checkpoint(term, size, root, b"", QuorumKind.MEMBERS, size, root, recovery_digest)
    return sign_statement(election, checkpoint, signers)


def sign_statement(
    election: TestElection, checkpoint: Checkpoint, signers: Sequence[int] | None = None
) -> Checkpoint:
    manifest = election.manifest
    digest = compute_checkpoint_digest(manifest.digest, checkpoint)
    signers = signers or range(count_required_signers(manifest, checkpoint.kind))
    signatures = pack_signatures(sign_as_servers(election, digest, signers))
    return msgspec.structs.replace(checkpoint, signatures=signatures)


def get_state_fields(state: ElectionState) -> dict[str, object]:
    """Return all of `state` in a form that compares by value."""
    return vars(state) | {
        "turnout": state.turnout.ballot_counts,
        "amendments": state.amendments.entries,
        "deposits": vars(state.deposits) | {"pending": vars(state.deposits.pending)},
        "trustee_key": vars(state.trustee_key),
        "voters": vars(state.voters.start_copy()()),
        "segments": vars(state.segments),
        "encrypted_total": state.encrypted_total.get_ciphertexts(),
    }


class LedgerBuilder:
    """Appends and commits entries on behalf of all servers. `log` holds (payload, verdict)."""

    def __init__(self, election: TestElection, seed: int = 0) -> None:
        self.election = election
        self.manifest = election.manifest
        self.rng = Random(seed)
        self.machine = ElectionMachine(self.manifest)
        self.state = self.machine.committed
        self.log: list[tuple[bytes, bytes]] = []
        self.tree = MerkleTree()

    def append_entry(self, entry: Entry) -> Verdict:
        """Append `entry`, after signing a reassignment or an abort that lacks its signatures."""
        if isinstance(entry, entries.ClusterReassigned) and not entry.signature:
            entry = add_signature(self.election, entry, self.state.leader)
        if isinstance(entry, entries.ClusterAborted) and not (
            entry.dissolve_proof or entry.statements
        ):
            entry = add_statements(self.election, entry, range(self.manifest.fault_limit + 1))
        return self.append_payload(entries.encode_entry(entry))

    def append_joint_entry(
        self, entry: entries.JointEntry, server_indexes: Iterable[int] | None = None
    ) -> Verdict:
        return self.append_payload(
            entries.encode_entry(add_statements(self.election, entry, server_indexes))
        )

    def append_payload(self, payload: bytes, known_verdict: bytes | None = None) -> Verdict:
        verdict = self.machine.append(payload, known_verdict, get_root=self.tree.get_root)
        self.log.append((payload, verdict))
        self.tree.append(hash_ledger_leaf(payload, verdict))
        self.machine.commit(len(self.log))
        return entries.decode_verdict(verdict)

    def get_proof_context(self, server_index: int) -> bytes:
        return entries.compute_key_context(self.manifest.digest, server_index)

    def create_dealing(self, dealer: int) -> threshold.Dealing:
        keys = [Point.decode(server.exchange_key) for server in self.manifest.servers]
        context = self.get_proof_context(dealer)
        return threshold.create_dealing(context, keys, self.manifest.decryption_threshold, self.rng)

    def append_dealing(self, dealer: int, dealing: threshold.Dealing | None = None) -> Verdict:
        dealing = dealing or self.create_dealing(dealer)
        digest = entries.compute_dealing_digest(self.manifest.digest, dealer, dealing)
        signature = self.election.identities[dealer].signing_key.sign(digest)
        return self.append_entry(entries.KeyDealt(dealer, dealing, signature))

    def accuse_dealer(self, accuser: int, dealer: int, dealing: threshold.Dealing) -> Verdict:
        context = self.get_proof_context(accuser)
        secret = self.election.identities[accuser].exchange_key
        complaint = threshold.create_complaint(context, dealing, accuser, secret, self.rng)
        return self.append_entry(entries.DealerAccused(accuser, dealer, complaint))

    def recover_key_share(self, server_index: int) -> int:
        dealings = tuple(self.state.dealings.values())
        secret = self.election.identities[server_index].exchange_key
        return threshold.recover_key_share(dealings, server_index, secret)

    def confirm_key_share(self, server_index: int) -> Verdict:
        context = self.get_proof_context(server_index)
        proof = threshold.prove_key_share(context, self.recover_key_share(server_index), self.rng)
        return self.append_entry(entries.KeyShareConfirmed(server_index, proof))

    def append_opening(self) -> Verdict:
        key = self.state.get_joint_key().public_key
        return self.append_joint_entry(
            entries.ElectionOpened(key.encode()), range(self.manifest.fault_limit + 1)
        )

    def open_election(self) -> None:
        """Run the whole key generation."""
        for dealer in range(self.manifest.decryption_threshold):
            self.append_dealing(dealer)
        for server_index in range(self.manifest.server_count):
            self.confirm_key_share(server_index)
        assert self.append_opening().is_accepted

    def open_cluster(self, voters: Iterable[int], cluster_id: bytes | None = None) -> bytes:
        cluster_id = cluster_id or self.rng.randbytes(32)
        holders = tuple(range(compute_holder_count(self.manifest)))
        # An abort may suspend the coordinator, so the next server takes over.
        coordinator = self.state.abort_count % self.manifest.server_count
        voters = tuple(voters)
        keys = filter(None, map(self.state.amendments.get_granted_key, voters))
        entry = entries.ClusterOpened(
            cluster_id, coordinator, voters, holders, granted_keys=tuple(keys)
        )
        assert self.append_signed_entry(entry, coordinator).is_accepted
        return cluster_id

    def create_subtotal_entry(
        self,
        cluster_id: bytes,
        voters: Sequence[int],
        slot_values: Sequence[int] | None = None,
        wall_time_s: int = 0,
    ) -> SubtotalCommitted:
        values = slot_values or [0] * self.manifest.slot_count
        subtotal = create_subtotal(
            self.manifest, self.state.election_key, cluster_id, voters, values, self.rng
        )
        return self.attest_subtotal(subtotal, wall_time_s)

    def attest_subtotal(
        self,
        subtotal: Subtotal,
        wall_time_s: int = 0,
        completion: bytes = b"",
        holders: tuple[int, ...] = (),
    ) -> SubtotalCommitted:
        """Attest `subtotal` under the prefix of its set or cluster, or else the current one."""
        prefix = self.state.open_clusters.get(subtotal.cluster_id, self.state)
        prefix = self.state.deposits.open_sets.get(subtotal.cluster_id, prefix)
        return attest_subtotal(
            self.election, subtotal, prefix.prefix_digest, wall_time_s, completion, holders
        )

    def count_ballots(
        self, voters: Sequence[int], slot_values: Sequence[int] | None = None, wall_time_s: int = 0
    ) -> SubtotalCommitted:
        """Open and commit one cluster of `voters`."""
        cluster_id = self.open_cluster(voters)
        entry = self.create_subtotal_entry(cluster_id, voters, slot_values, wall_time_s)
        assert self.append_entry(entry).is_accepted
        return entry

    def create_dissolve_proof(
        self, member_count: int, signature_count: int
    ) -> tuple[bytes, cluster.DissolveProof]:
        return create_dissolve_proof(self.manifest, member_count, signature_count, self.rng)

    def append_signed_entry(self, entry: entries.SignedEntry, server_index: int) -> Verdict:
        return self.append_entry(add_signature(self.election, entry, server_index))

    def append_amendment(self, kind: AmendmentKind, **fields: object) -> Verdict:
        return self.append_entry(sign_next_amendment(self.state.amendments, kind, **fields))

    def append_recovery(self, server_indexes: Iterable[int], nonce: bytes = b"") -> Verdict:
        digest = entries.compute_recovery_digest(self.manifest.digest, 1, self.state.size)
        statements = sign_as_servers(self.election, digest, server_indexes)
        return self.append_entry(entries.Recovered(1, self.state.size, statements, nonce))

    def resume_voting(self) -> Verdict:
        return self.append_entry(create_resumption(self.state))

    def tick_voting(self, *interval_indexes: int) -> None:
        for index in interval_indexes:
            entry = entries.VotingTicked(self.state.recovery_digest, index)
            assert self.append_joint_entry(entry).is_accepted

    def tick_grace(self, live_s: float, pause_s: float = 0) -> Verdict:
        return self.append_joint_entry(create_grace_tick(self.state, live_s, pause_s))

    def start_grace(self) -> Verdict:
        closes_at_ms = entries.convert_to_ms(self.state.closes_at_s)
        return self.append_joint_entry(entries.GraceStarted(closes_at_ms))

    def end_grace(self) -> Verdict:
        """End the grace, after starting it if necessary."""
        if self.state.grace_started_index is None:
            self.start_grace()
        if not self.state.has_used_grace:
            self.tick_grace(self.manifest.grace_s)
        ended_at_ms = entries.convert_to_ms(self.state.compute_grace_end_s())
        return self.append_joint_entry(entries.GraceEnded(ended_at_ms))

    def close_election(self) -> Verdict:
        """End the grace, abort every open cluster, and append the close."""
        if self.state.grace_ended_index is None:
            self.end_grace()
        for cluster_id in list(self.state.open_clusters):
            self.append_entry(entries.ClusterAborted(cluster_id))
        root = self.state.compute_closing_root()
        return self.append_joint_entry(entries.ElectionClosed(root=root))

    def append_decryption_share(self, server_index: int) -> Verdict:
        share = threshold.create_decryption_share(
            self.get_proof_context(server_index),
            self.state.encrypted_total.get_ciphertexts(),
            self.recover_key_share(server_index),
            self.rng,
        )
        return self.append_entry(entries.DecryptionShared(server_index, share))

    def decrypt_total(self) -> None:
        for server_index in range(self.manifest.decryption_threshold):
            assert self.append_decryption_share(server_index).is_accepted

    def create_checkpoint(self, server_indexes: Sequence[int] | None = None) -> Checkpoint:
        size = len(self.log)
        root, recovery_digest = self.tree.get_root(size), self.machine.get_recovery_digest(size)
        return sign_checkpoint(self.election, 1, size, root, server_indexes, recovery_digest)

    def prove_entry(self, index: int) -> ProvenEntry:
        proof = self.tree.prove_inclusion(index, len(self.log))
        return ProvenEntry(index, *self.log[index], proof, self.create_checkpoint())


def open_ledger(election: TestElection) -> LedgerBuilder:
    """Return the ledger of `election` after key generation."""
    ledger = LedgerBuilder(election)
    ledger.open_election()
    return ledger


def append_cluster_opening(
    ledger: LedgerBuilder, coordinator: int, voters=(), signer=None, cluster_id=None, lobby=None
) -> Verdict:
    """Append a ClusterOpened that `signer`, by default `coordinator`, has signed."""
    cluster_id = cluster_id or ledger.rng.randbytes(32)
    entry = entries.ClusterOpened(cluster_id, coordinator, tuple(voters), (), lobby)
    return ledger.append_signed_entry(entry, coordinator if signer is None else signer)


def build_complete_ledger(election: TestElection) -> LedgerBuilder:
    """Return a ledger with every entry type, for 5 servers, 40 voters and 3 options.

    The counts are (9, 12, 6).
    """
    ledger = LedgerBuilder(election)
    ledger.append_entry(entries.TermStarted(0, 0))
    ledger.append_entry(entries.Rejoined(2, bytes(16), b"", b""))
    invalid_dealing = corrupt_key_share(ledger.create_dealing(4), 1)
    ledger.append_dealing(4, invalid_dealing)
    ledger.accuse_dealer(1, 4, invalid_dealing)
    ledger.open_election()
    cluster_id, proof = ledger.create_dissolve_proof(10, 7)
    ledger.open_cluster(range(10), cluster_id)
    ledger.append_entry(entries.ClusterReassigned(cluster_id, 3, 1))
    ledger.append_entry(entries.ClusterAborted(cluster_id, proof, (8, 9)))
    ledger.append_entry(ledger.create_subtotal_entry(cluster_id, range(10), [10, 0]))
    ledger.count_ballots(range(12), [5, 4], wall_time_s=1_800_000_000)
    ledger.count_ballots(range(12, 27), [7, 2], wall_time_s=1_900_000_000)
    ledger.open_cluster(range(26, 40))
    ledger.append_recovery(range(election.manifest.quorum))
    ledger.resume_voting()
    ledger.tick_voting(0, 4)
    ledger.append_amendment(AmendmentKind.ADD, voter_index=40, public_key=bytes(32))
    ledger.append_amendment(AmendmentKind.EXTEND, closes_at_s=5_000_000_000)
    ledger.close_election()
    ledger.decrypt_total()
    return ledger
