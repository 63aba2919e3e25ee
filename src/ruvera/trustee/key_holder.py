"""One trustee's share of the trustees' part of the election key. See docs/trustee-key.md.

All servers may be malicious, so every input comes from the mirror's own replay of the rules. The
key share is a function of that ledger and the trustee's keys, and needs no storage. This is the
only code that applies it to a ciphertext, and it takes none but the total of the closed ledger.
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from ruvera.crypto import threshold
from ruvera.crypto.group import Point
from ruvera.election import trustee_key_entries as key_entries
from ruvera.election.trustee_key_entries import TrusteeKeyEntry
from ruvera.errors import VerificationError
from ruvera.ledger.awaited_trustees import list_awaited_key_trustees
from ruvera.ledger.rules.trustee_key import compute_state_endorsement_digest
from ruvera.ledger.state import ElectionState, Phase
from ruvera.text.count_format import format_count
from ruvera.text.time_format import format_time, load_time_zone
from ruvera.trustee.context import TrusteeContext
from ruvera.trustee.evidence_verifier import BatchRunner, EvidenceVerifier
from ruvera.trustee.key_record import KeyRecordFile
from ruvera.trustee.key_status import KeyStatus, KeyStep, build_turnout_report, describe_turnout
from ruvera.trustee.mirror import Mirror
from ruvera.trustee.network import ServerRotation
from ruvera.trustee.submitter import INITIAL_RETRY_DELAY_S, submit_entry

POLL_INTERVAL_S = 0.25


class KeyEnvironment(NamedTuple):
    """`get_wall_time_s` is the trustee's own clock."""

    record_file: KeyRecordFile
    batch_runner: BatchRunner
    get_wall_time_s: Callable[[], float]


class KeyHolder:
    """Deals, confirms the election key, and endorses and decrypts one total."""

    def __init__(
        self, context: TrusteeContext, mirror: Mirror, environment: KeyEnvironment
    ) -> None:
        self._context = context
        self._mirror = mirror
        self._environment = environment
        self._rotation = ServerRotation(context.manifest, context.rng)
        self._proof_context = key_entries.compute_trustee_key_context(
            context.manifest.digest, context.index
        )
        self._status = KeyStatus(KeyStep.STARTING)

    def get_status(self) -> KeyStatus:
        """Return the current step. The mirror must be loaded."""
        state = self._mirror.ledger.state
        if state.is_finished and self._status.step is not KeyStep.REFUSED:
            return KeyStatus(KeyStep.COMPLETE)
        return replace(self._status, awaited_trustees=tuple(list_awaited_key_trustees(state)))

    async def run_forever(self) -> None:
        """Submit this trustee's next entry until the ledger has it, until cancelled."""
        verifier, runner = None, self._environment.batch_runner
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(POLL_INTERVAL_S)
                if not self._mirror.is_current:
                    continue
                if verifier is None or verifier.ledger is not self._mirror.ledger:
                    verifier = EvidenceVerifier(self._context, self._mirror, runner)
                    tasks.create_task(verifier.verify_forever())
                await self._submit_next_entry(verifier)

    async def _submit_next_entry(self, verifier: EvidenceVerifier) -> None:
        try:
            entry = self._create_next_entry(verifier)
        except VerificationError as error:
            self._status = KeyStatus(KeyStep.REFUSED, str(error))
            return
        if entry is not None:
            await submit_entry(self._context, self._rotation, entry)
            await asyncio.sleep(INITIAL_RETRY_DELAY_S - POLL_INTERVAL_S)

    def _create_next_entry(self, verifier: EvidenceVerifier) -> TrusteeKeyEntry | None:
        state = verifier.ledger.state
        if state.phase is Phase.KEY_GENERATION:
            return self._create_generation_entry(state)
        if verifier.error is not None:
            raise VerificationError(verifier.error)
        if state.phase is not Phase.CLOSED:
            self._status = KeyStatus(KeyStep.AWAITING_CLOSE)
            return None
        root = state.compute_closing_root()
        confirmed_root = self._environment.record_file.read_durable_root()
        if confirmed_root is None:
            self._prepare_confirmation(verifier)
            return None
        if confirmed_root != root.hex():
            raise VerificationError(
                f"the ledger has the closing root {root.hex()}, but you confirmed {confirmed_root}"
            )
        self._status = KeyStatus(KeyStep.DECRYPTING)
        return self._create_decryption_entry(state, root)

    def _create_generation_entry(self, state: ElectionState) -> TrusteeKeyEntry | None:
        context, manifest = self._context, self._context.manifest
        if not self._environment.record_file.read_record().is_backup_proved:
            self._status = KeyStatus(KeyStep.AWAITING_BACKUP)
            return None
        self._status = KeyStatus(KeyStep.GENERATING)
        sign = context.identity.signing_key.sign
        if context.index not in state.trustee_key.dealings:
            keys = [Point.decode(trustee.exchange_key) for trustee in manifest.trustees]
            dealing = threshold.create_dealing(
                self._proof_context, keys, manifest.trustee_key_threshold, context.rng
            )
            digest = key_entries.compute_trustee_dealing_digest(
                manifest.digest, context.index, dealing
            )
            return key_entries.TrusteeKeyDealt(context.index, dealing, sign(digest))
        election_key = state.compute_election_key()
        if election_key is None or context.index in state.trustee_key.key_signatures:
            return None
        proof = threshold.prove_key_share(
            self._proof_context, self._recover_key_share(state), context.rng
        )
        digest = key_entries.compute_election_key_digest(manifest.digest, election_key.encode())
        return key_entries.TrusteeKeyConfirmed(context.index, proof, sign(digest))

    def _create_decryption_entry(self, state: ElectionState, root: bytes) -> TrusteeKeyEntry | None:
        context, key = self._context, state.trustee_key
        if key.is_decrypted or context.index in key.decryption_shares:
            return None
        if context.index not in key.endorsers:
            signature = context.identity.signing_key.sign(compute_state_endorsement_digest(state))
            return key_entries.TotalEndorsed(context.index, root, signature)
        if not key.is_endorsed:
            return None
        total, key_share = state.encrypted_total.get_ciphertexts(), self._recover_key_share(state)
        share = threshold.create_decryption_share(
            self._proof_context, total, key_share, context.rng
        )
        return key_entries.TrusteeDecryptionShared(context.index, share)

    def _recover_key_share(self, state: ElectionState) -> int:
        """Return the key share, or raise a VerificationError that names the faulty dealers."""
        context, dealings = self._context, state.trustee_key.dealings
        arguments = (context.index, context.identity.exchange_key)
        try:
            return threshold.recover_key_share(tuple(dealings.values()), *arguments)
        except VerificationError as error:
            names = [
                context.manifest.trustees[dealer].name
                for dealer, dealing in dealings.items()
                if threshold.create_complaint(self._proof_context, dealing, *arguments, context.rng)
            ]
            raise VerificationError(
                f"the key share from trustee {', '.join(names)} is invalid"
            ) from error

    def _prepare_confirmation(self, verifier: EvidenceVerifier) -> None:
        """Offer the total to the holder once the grace has ended and its record is verified."""
        state = verifier.ledger.state
        deadline_s = state.compute_grace_end_s()
        if self._environment.get_wall_time_s() < deadline_s:
            deadline = format_time(deadline_s, load_time_zone(state.manifest.time_zone))
            self._status = KeyStatus(KeyStep.AWAITING_DEADLINE, deadline)
        elif missing_count := self._mirror.get_status().missing_evidence_count:
            subtotals = format_count(missing_count, "subtotal")
            self._status = KeyStatus(KeyStep.AWAITING_EVIDENCE, subtotals)
        elif not verifier.is_complete:
            progress = f"{verifier.ballot_count:,} of {format_count(state.ballot_count, 'ballot')}"
            self._status = KeyStatus(KeyStep.VERIFYING, progress)
        else:
            report = build_turnout_report(state, self._mirror.get_status().dropped_entry_count)
            self._status = KeyStatus(
                KeyStep.AWAITING_CONFIRMATION, describe_turnout(report), report
            )
