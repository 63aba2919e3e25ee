"""A whole malicious server: the production node on a `Runtime` that lies for it in every role."""

from collections.abc import Callable, Iterable
from enum import Enum, auto
from functools import partial
from random import Random
from typing import Any, get_args

from msgspec.structs import replace

from ruvera.consensus import messages
from ruvera.consensus.authentication import sign_append
from ruvera.election import entries
from ruvera.election.checkpoint import QuorumKind
from ruvera.election.entries import Verdict, encode_entry, encode_verdict
from ruvera.node.coordinator.finishing import Attesting, Dissolving
from ruvera.node.coordinator.messages import ForwardReply
from ruvera.node.coordinator.round import Ending, RoundStage
from ruvera.node.lifecycle.statements import StatementBatch
from ruvera.node.lobby.messages import StartCluster, SubmitTickets
from ruvera.node.node import TallyNode
from ruvera.node.routing import Envelope, RoutedMessage
from ruvera.node.submission import sign_entry
from ruvera.runtime import Runtime, call_periodically
from ruvera.serialization import Record, encode
from tests.support.forgery import Forger
from tests.support.ledgers import corrupt_key_share, create_dissolve_proof, create_subtotal
from tests.support.malicious_branches import BranchAttack
from tests.support.malicious_coalition import Coalition
from tests.support.malicious_gateway import LyingSession
from tests.support.malicious_leader import MaliciousLeader
from tests.support.malicious_replica import Attack, MaliciousRuntime, forge_view

MESSAGE_INTERVAL_S = 0.2
ENTRY_INTERVAL_S = 2.0
INVENTED_CLUSTER_SIZE = 20
SUBSTITUTION_PROBABILITY = 0.03


class ServerAttack(Enum):
    """`Attack.FORGE`, `REPLAY` and `WITHHOLD` apply to every message type. These are targeted."""

    FORGE_VERDICTS = auto()  # as the leader, accepts an invalid entry and lets peers fetch it
    FORGE_AUTHORITY = auto()  # starts a term with only the malicious servers' votes
    FORGE_SUBTOTALS = auto()  # submits a subtotal without evidence
    FORGE_TRANSITIONS = auto()  # aborts clusters and closes with only the malicious statements
    CORRUPT_DEALING = auto()  # deals invalid key shares to some servers
    WITHHOLD_RESULT = auto()  # makes no statement and releases no decryption share
    INVENT_CLUSTERS = auto()  # reserves the next voters, also in another server's name
    SEIZE_CLUSTERS = auto()  # as the leader, assigns every cluster to itself
    DISSOLVE_CLUSTERS = auto()  # as a coordinator
    STALL_CLUSTERS = auto()  # as a coordinator, obtains the sum and withholds it
    DROP_TICKETS = auto()  # as a lobby
    SEAT_TWICE = auto()  # as a lobby, gives each roster to two coordinators
    REUSE = auto()  # sends and submits archived records, and puts their fields into other records
    BRANCH = auto()  # as the leader, certifies, withholds, drops and splices branches
    LIE_TO_DEVICES = auto()  # as a gateway


ALL_ATTACKS = (*Attack, *ServerAttack)


class MaliciousServer:
    """The `Runtime` of `node`, which `create_node` builds on it."""

    def __init__(
        self, runtime: Runtime, coalition: Coalition, create_node: Callable[[Runtime], TallyNode]
    ) -> None:
        self._coalition, self._attacks = coalition, coalition.attacks
        self._runtime = MaliciousRuntime(runtime, coalition.attacks)
        self._runtime.false_verdict = encode_verdict(Verdict(entries.Rejection.MALFORMED))
        self.server_index, self.rng = runtime.server_index, runtime.rng
        self.get_monotonic_s, self.call_later = runtime.get_monotonic_s, runtime.call_later
        self.get_wall_time_s, self.run_job = runtime.get_wall_time_s, runtime.run_job
        self._rng = Random(runtime.rng.getrandbits(64))
        self._message_types: list[type] = []
        self._withheld: set[tuple[type, int]] = set()
        self._archive = coalition.archive
        self.node = create_node(self)
        self._context = context = self.node.context
        self._peers = context.replica._context.peers
        self._forger = Forger(self._rng, context.manifest.server_count)
        # As a leader it appends inadmissible entries, and so cannot vouch for them to itself.
        append_payload = self._context.machine.append
        self._context.machine.append = lambda payload, verdict, _, get_root=None: append_payload(
            payload, verdict, False, get_root
        )
        self._submit_payload, context.replica.submit = context.replica.submit, self._filter_payload
        self._runtime.attach_replica(context.replica)
        self.leader = MaliciousLeader(runtime, context.replica, coalition)
        self._branch_attack = BranchAttack(runtime, self.leader, context, coalition)
        gateway = self.node.gateway
        gateway.open_session = partial(self._open_session, gateway.open_session)
        context.machine.subscribe(self._handle_entry)
        call_periodically(runtime, MESSAGE_INTERVAL_S, self._send_false_messages)
        call_periodically(runtime, ENTRY_INTERVAL_S, self._submit_false_entries)

    def subscribe(self, message_type: type, handler: Callable[[int, Any], None]) -> None:
        def handle_message(sender: int, message: Record) -> None:
            self._forger.add_record(message)
            self._archive_message(sender, message)
            if ServerAttack.BRANCH in self._attacks:
                self._branch_attack.handle_message(message)
            if self.leader.handle_message(sender, message):
                return
            if message_type is ForwardReply:
                self._sabotage_rounds()
            if message_type is not SubmitTickets or ServerAttack.DROP_TICKETS not in self._attacks:
                handler(sender, message)

        self._message_types.append(message_type)
        self._runtime.subscribe(message_type, handle_message)

    def send(self, receiver_index: int, message: Record) -> None:
        self.broadcast([receiver_index], message)

    def broadcast(self, receiver_indexes: Iterable[int], message: Record) -> None:
        """Equivocate: each receiver gets `message`, its own forgery of it, or nothing."""
        attacks, rng = self._attacks, self._rng
        self._forger.add_record(message)
        if isinstance(message, StatementBatch) and ServerAttack.WITHHOLD_RESULT in attacks:
            return
        if isinstance(message, StartCluster) and ServerAttack.SEAT_TWICE in attacks:
            self._runtime.send(rng.choice(self._peers), replace(message, nonce=rng.randbytes(32)))
        is_ledger_message = type(message).__module__ == messages.__name__
        if is_ledger_message and self.leader.is_active:
            return
        self._archive.add_record(message)
        if ServerAttack.REUSE in attacks and rng.random() < SUBSTITUTION_PROBABILITY:
            receiver_indexes = list(receiver_indexes)
            peers = [index for index in receiver_indexes if index in self._peers]
            self._runtime.broadcast(peers, self._substitute_field(message))
        if is_ledger_message:
            self._runtime.broadcast(receiver_indexes, message)
            return
        for receiver in receiver_indexes:
            if (type(message), receiver) in self._withheld:
                continue
            is_forged = Attack.FORGE in attacks and receiver in self._peers and rng.random() < 0.05
            self._runtime.send(
                receiver, self._forger.mutate_record(message) if is_forged else message
            )

    def _open_session(self, open_session: Callable, connection: Any) -> Any:
        if ServerAttack.LIE_TO_DEVICES not in self._attacks:
            return open_session(connection)
        return LyingSession(self._context, self._archive, connection, open_session)

    def _archive_message(self, sender: int, message: Record) -> None:
        self._archive.add_record(message)
        if isinstance(message, StatementBatch):
            for item in message.statements:
                self._archive.statements[item.digest][sender] = item.signature
        elif isinstance(message, messages.Submit) and (
            entry := entries.try_decode_entry(message.payload)
        ):
            self._archive.add_record(entry)

    def _substitute_field(self, record: Record) -> Record:
        record = self._archive.substitute_field(self._rng, record)
        is_signed_again = isinstance(record, messages.Append) or self._rng.random() < 0.5
        return self._sign_record(record) if is_signed_again else record

    def _select_reused_record(self, record_types: Iterable[type]) -> Record | None:
        """Return an archived record of one of `record_types`, usually with a field of another."""
        record = self._archive.select_record(self._rng, record_types)
        if ServerAttack.REUSE not in self._attacks or record is None:
            return None
        self._coalition.counts[ServerAttack.REUSE, type(record)] += 1
        return self._substitute_field(record) if self._rng.random() < 0.7 else record

    def _sample_peers(self) -> list[int]:
        return self._rng.sample(self._peers, self._rng.randint(1, len(self._peers)))

    def _select_false_record(self, record_types: Iterable[type]) -> Record | None:
        """Return a forged or replayed record of one of `record_types`, if the attacks allow."""
        rng, seen_records = self._rng, self._forger.records
        record_type, attack = rng.choice(record_types), rng.choice([Attack.FORGE, Attack.REPLAY])
        if attack not in self._attacks or record_type not in seen_records:
            attack = Attack.FORGE
        if attack not in self._attacks:
            return None
        self._coalition.counts[attack, record_type] += 1
        if attack is Attack.REPLAY:
            return rng.choice(seen_records[record_type])
        return self._sign_record(self._forger.forge_record(record_type))

    def _sign_record(self, record: Record) -> Record:
        """Return `record` with every signature that the malicious servers can make."""
        context = self._context
        manifest, key = context.manifest, context.identity.signing_key
        if isinstance(record, entries.SignedEntry):
            return sign_entry(context, record)
        if isinstance(record, entries.JointEntry):
            digest = entries.compute_statement_digest(manifest.digest, record)
            statements = self._coalition.sign_digest(digest, self._archive.statements.get(digest))
            return replace(record, statements=statements)
        match record:
            case entries.KeyDealt(dealer, dealing):
                digest = entries.compute_dealing_digest(manifest.digest, dealer, dealing)
                return replace(record, signature=key.sign(digest))
            case messages.Append():
                return sign_append(manifest, key, record)
            case Envelope():
                message = self._forger.forge_record(self._rng.choice(get_args(RoutedMessage)))
                fields = (self.server_index, self._rng.choice(self._peers), encode(message))
                signed = Envelope(*fields, key.sign(context.runtime._compute_digest(*fields)))
                return self._rng.choice([record, signed])
        return record

    def _send_false_messages(self) -> None:
        if Attack.WITHHOLD not in self._attacks:
            self._withheld = set()
        elif self._rng.random() < 0.02:
            types = [item for item in self._message_types if self._rng.random() < 0.3]
            self._withheld = {(item, peer) for item in types for peer in self._sample_peers()}
        for select_record in (self._select_false_record, self._select_reused_record):
            if (message := select_record(self._message_types)) is not None:
                self._runtime._runtime.broadcast(self._sample_peers(), message)

    def _submit_entry(self, entry: Record) -> None:
        """Submit `entry`, without the checks of the production code."""
        replica, payload = self._context.replica, encode_entry(entry)
        if replica.is_leader:
            self._force_payload(payload)
        elif replica.leader_index is not None:
            self._runtime.send(replica.leader_index, messages.Submit(payload))
            if self._rng.random() < 0.1:
                self._runtime.broadcast(self._peers, messages.IgnoredEntry(payload))

    def _force_payload(self, payload: bytes) -> None:
        """As the leader, append `payload` even if it is inadmissible."""
        leader = self._context.replica._leader
        if leader._queue.has_capacity(self.server_index, payload):
            leader._queue.add_payload(self.server_index, payload)
            leader._schedule_round()

    def _filter_payload(self, payload: bytes) -> None:
        entry = entries.decode_entry(payload)
        if isinstance(entry, entries.KeyDealt) and ServerAttack.CORRUPT_DEALING in self._attacks:
            for peer in self._sample_peers():
                entry = replace(entry, dealing=corrupt_key_share(entry.dealing, peer))
            payload = encode_entry(self._sign_record(entry))
        is_share = isinstance(entry, entries.DecryptionShared)
        if not is_share or ServerAttack.WITHHOLD_RESULT not in self._attacks:
            self._submit_payload(payload)

    def _handle_entry(self, _index: int, entry: entries.Entry, verdict: Verdict) -> None:
        self._archive.add_record(entry)
        self.leader.archive_lock()
        if not verdict.is_accepted:
            return
        self._forger.add_record(entry)
        if isinstance(entry, entries.ClusterOpened) and self._context.replica.is_live:
            if ServerAttack.SEIZE_CLUSTERS in self._attacks:
                reassignment = entries.ClusterReassigned(entry.cluster_id, self.server_index, 1)
                self._submit_entry(self._sign_record(reassignment))
            if ServerAttack.FORGE_SUBTOTALS in self._attacks:
                self._forge_subtotal(entry)
            if ServerAttack.FORGE_TRANSITIONS in self._attacks:
                abort = entries.ClusterAborted(entry.cluster_id)
                self._submit_entry(self._sign_record(abort))

    def _sabotage_rounds(self) -> None:
        for cluster_round in self.node.coordinator.rounds.values():
            stage = cluster_round.stage
            if ServerAttack.STALL_CLUSTERS in self._attacks:
                if isinstance(stage, Attesting):
                    cluster_round.stage = RoundStage(cluster_round)
            elif ServerAttack.DISSOLVE_CLUSTERS in self._attacks and not isinstance(
                stage, Dissolving | Ending
            ):
                cluster_round.enter_stage(Dissolving(cluster_round))

    def _submit_false_entries(self) -> None:
        if not self._context.replica.is_live:
            return
        for select_record in (self._select_false_record, self._select_reused_record):
            if (entry := select_record(get_args(entries.Entry))) is not None:
                self._submit_entry(entry)
        actions = [
            action
            for attack, action in (
                (ServerAttack.FORGE_VERDICTS, self._forge_verdict),
                (ServerAttack.FORGE_AUTHORITY, self._forge_authority),
                (ServerAttack.FORGE_TRANSITIONS, self._forge_close),
                (ServerAttack.INVENT_CLUSTERS, self._invent_cluster),
                (ServerAttack.REUSE, self._prove_other_commit),
            )
            if attack in self._attacks
        ]
        if actions and self._context.state.election_key is not None:
            self._rng.choice(actions)()

    def _prove_other_commit(self) -> None:
        """Try to halt servers with the certificate of any branch."""
        certified = self._archive.select_branch(self._rng)
        index = min(certified.branch.size, self._context.replica.committed_size) - 1
        self._runtime.broadcast(self._sample_peers(), certified.prove_commit(index))

    def _forge_verdict(self) -> None:
        replica, state = self._context.replica, self._context.state
        if replica.is_leader:
            payload = encode_entry(entries.GraceStarted(entries.convert_to_ms(state.closes_at_s)))
            record = messages.LogRecord(replica.term, payload, encode_verdict(Verdict()))
            replica._context.log.append_records([record])
            self._force_payload(b"after a forged verdict")

    def _forge_authority(self) -> None:
        manifest, replica = self._context.manifest, self._context.replica
        log, kind = replica._context.log, QuorumKind.MEMBERS
        term = (replica.term // manifest.server_count + 1) * manifest.server_count
        term += self.server_index
        view = forge_view(manifest, self._coalition.signing_keys, term, kind, replica._context)
        append = messages.Append(
            term=term,
            sent_at_s=0.0,
            previous_size=view.base.size,
            previous_root=view.base.root,
            payloads=(encode_entry(entries.TermStarted(term, self.server_index)),),
            round_number=1,
            committed_size=log.committed_size,
            live_servers=replica.live_servers,
            lagging_servers=(),
            view=view,
        )
        self._runtime.broadcast(self._peers, self._sign_record(append))

    def _forge_subtotal(self, opening: entries.ClusterOpened) -> None:
        manifest, key, rng = self._context.manifest, self._context.state.election_key, self._rng
        voters = opening.voter_indexes
        subtotal = create_subtotal(
            manifest, key, opening.cluster_id, voters, [1] * manifest.slot_count, rng
        )
        holders = tuple(self._coalition.signing_keys)
        digests = (bytes(32), self._context.state.prefix_digest)
        digest = entries.compute_subtotal_digest(manifest.digest, subtotal, *digests)
        for repeat_count in (1, manifest.decryption_threshold):
            attestations = self._coalition.sign_digest(digest) * repeat_count
            self._submit_entry(
                entries.SubtotalCommitted(subtotal, holders, attestations, 0, *digests)
            )

    def _forge_close(self) -> None:
        state = self._context.state
        root = state.compute_closing_root()
        transitions = [
            entries.GraceStarted(entries.convert_to_ms(state.closes_at_s)),
            entries.GraceEnded(entries.convert_to_ms(state.compute_grace_end_s())),
            entries.ElectionClosed(root=root),
        ]
        self._submit_entry(self._sign_record(self._rng.choice(transitions)))

    def _invent_cluster(self) -> None:
        """Reserve the first free voters, who in a test are the ones that wait or cast next."""
        manifest, rng = self._context.manifest, self._rng
        free_voters = filter(self._context.state.is_free, range(manifest.roll_size))
        voters = tuple(free_voters)[:INVENTED_CLUSTER_SIZE]
        cluster_id, proof = create_dissolve_proof(manifest, 10, 10, rng)
        coordinator = rng.choice([self.server_index, rng.choice(self._peers)])
        opening = entries.ClusterOpened(cluster_id, coordinator, voters, (coordinator,))
        self._submit_entry(self._sign_record(opening))
        if rng.random() < 0.7:
            self._submit_entry(entries.ClusterAborted(cluster_id, proof, voters))
