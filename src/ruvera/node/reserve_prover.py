"""Collects the proof of the reserve, once in each process. See `protocol.reserve_proof`."""

from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import ServerSignature, pack_signatures, verify_server_signature
from ruvera.election.deposit_entries import DepositsRecorded
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.election.manifest import Manifest
from ruvera.ledger.machine import ElectionMachine
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.protocol.reserve_proof import compute_reserve_digest, verify_reserve_proof
from ruvera.runtime import ConditionalTimer, Runtime
from ruvera.serialization import Record, Signature


class ReserveStatement(Record, frozen=True, tag="reserve_statement"):
    """The sender's part of the proof. With `is_request`, the receiver answers with its own."""

    signature: Signature
    is_request: bool


class ReserveProver:
    """`proof` is empty until f + 1 servers have signed. This one signs only what it committed."""

    def __init__(
        self, runtime: Runtime, manifest: Manifest, machine: ElectionMachine, key: SigningKey
    ) -> None:
        self.proof = b""
        self._runtime = runtime
        self._manifest = manifest
        self._machine = machine
        self._signing_key = key
        self._digest = compute_reserve_digest(manifest.digest)
        self._own_signature = b""
        self._signatures: dict[int, bytes] = {}
        self._timer = ConditionalTimer(runtime, PEER_TIMEOUT_S, self._request_proof, self._is_due)
        runtime.subscribe(ReserveStatement, self._handle_statement)
        machine.subscribe(self._handle_deposits, DepositsRecorded)

    def start(self) -> None:
        """Start the timer, which also covers a reserve in a snapshot."""
        self._timer.start()

    def adopt_proof(self, proof: bytes) -> None:
        """Take a peer's `proof` unless this server has one, or raise VerificationError."""
        if not self.proof:
            verify_reserve_proof(self._manifest, proof)
            self.proof = proof

    def _is_due(self) -> bool:
        return not (self.proof and self._own_signature)

    def _handle_deposits(self, *_commit: object) -> None:
        if not self._own_signature:
            self._request_proof()

    def _request_proof(self) -> None:
        server_count = receiver_count = self._manifest.server_count
        if not self._own_signature:
            if self._machine.committed.deposits.pending.exclusive_count < MIN_SET_SIZE:
                return
            self._own_signature = self._signing_key.sign(self._digest)
            # All servers sign at once, so only a retry goes to all of them.
            receiver_count = min(server_count, 2 * self._manifest.fault_limit + 2)
        statement = ReserveStatement(self._own_signature, is_request=not self.proof)
        indexes = range(self._runtime.server_index, self._runtime.server_index + receiver_count)
        self._runtime.broadcast((index % server_count for index in indexes), statement)

    def _handle_statement(self, sender: int, statement: ReserveStatement) -> None:
        if statement.is_request and self._own_signature:
            self._runtime.send(sender, ReserveStatement(self._own_signature, is_request=False))
        if self.proof or sender in self._signatures:
            return
        verify_server_signature(self._manifest, sender, self._digest, statement.signature)
        self._signatures[sender] = statement.signature
        if len(self._signatures) > self._manifest.fault_limit:
            self.proof = pack_signatures(ServerSignature(*x) for x in self._signatures.items())
