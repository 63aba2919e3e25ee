"""One trustee's share of the trustees' part of the election key. See docs/trustee-key.md.

All servers may be malicious, so every input comes from the mirror's own replay of the rules. The
key share is a function of that ledger and the trustee's keys, and needs no storage. This is the
only code that applies it to a ciphertext, and it takes none but the total of the closed ledger.
"""

import asyncio
from bisect import bisect
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from ruvera.api.evidence_batches import read_subtotal_evidence
from ruvera.crypto import threshold
from ruvera.crypto.group import Point
from ruvera.election import trustee_key_entries as key_entries
from ruvera.election.amendments import AmendmentLog
from ruvera.election.entries import SubtotalCommitted, decode_entry
from ruvera.election.roll import Roll, verify_roll_file
from ruvera.election.trustee_key_entries import TrusteeKeyEntry
from ruvera.errors import InvariantError, VerificationError
from ruvera.ledger.awaited_trustees import list_awaited_key_trustees
from ruvera.ledger.evidence_check import SubtotalEvidence, verify_all_evidence
from ruvera.ledger.rules.trustee_key import compute_state_endorsement_digest
from ruvera.ledger.state import ElectionState, Phase
from ruvera.protocol.evidence import encode_evidence
from ruvera.text.count_format import format_count
from ruvera.text.time_format import format_time, load_time_zone
from ruvera.trustee.context import TrusteeContext
from ruvera.trustee.key_record import KeyRecordFile
from ruvera.trustee.key_status import KeyStatus, KeyStep, build_turnout_report, describe_turnout
from ruvera.trustee.ledger_copy import LedgerCopy
from ruvera.trustee.mirror import Mirror
from ruvera.trustee.network import ServerRotation
from ruvera.trustee.submitter import INITIAL_RETRY_DELAY_S, submit_entry

POLL_INTERVAL_S = 0.25


class KeyEnvironment(NamedTuple):
    """`roll_path` is the election directory. `get_wall_time_s` is the trustee's own clock."""

    record_file: KeyRecordFile
    roll_path: Path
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
        self._status = KeyStatus(KeyStep.GENERATING)
        # By closing root: why its record is invalid, or None if it is valid.
        self._record_errors: dict[bytes, str | None] = {}

    def get_status(self) -> KeyStatus:
        """Return the current step. The mirror must be loaded."""
        names = list_awaited_key_trustees(self._mirror.ledger.state)
        return replace(self._status, awaited_trustees=tuple(names))

    async def run_forever(self) -> None:
        """Submit this trustee's next entry until the ledger has it, until cancelled."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if not self._mirror.is_current:
                continue
            try:
                entry = await self._create_next_entry(self._mirror.ledger)
            except VerificationError as error:
                self._status = KeyStatus(KeyStep.REFUSED, str(error))
                continue
            if entry is not None:
                await submit_entry(self._context, self._rotation, entry)
                await asyncio.sleep(INITIAL_RETRY_DELAY_S - POLL_INTERVAL_S)

    async def _create_next_entry(self, ledger: LedgerCopy) -> TrusteeKeyEntry | None:
        state = ledger.state
        if state.phase is Phase.KEY_GENERATION:
            return self._create_generation_entry(state)
        if state.phase is not Phase.CLOSED:
            self._status = KeyStatus(KeyStep.AWAITING_CLOSE)
            return None
        root = state.compute_closing_root()
        confirmed_root = self._environment.record_file.read_durable_root()
        if confirmed_root is None:
            await self._prepare_confirmation(ledger, root)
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

    async def _prepare_confirmation(self, ledger: LedgerCopy, root: bytes) -> None:
        """Offer `root` to the holder once the grace has ended and its record is verified."""
        state = ledger.state
        deadline_s = state.compute_grace_end_s()
        if self._environment.get_wall_time_s() < deadline_s:
            deadline = format_time(deadline_s, load_time_zone(state.manifest.time_zone))
            self._status = KeyStatus(KeyStep.AWAITING_DEADLINE, deadline)
        elif missing_count := self._mirror.get_status().missing_evidence_count:
            subtotals = format_count(missing_count, "subtotal")
            self._status = KeyStatus(KeyStep.AWAITING_EVIDENCE, subtotals)
        elif root not in self._record_errors:
            try:
                if await self._verify_evidence(ledger):
                    self._record_errors[root] = None
            except VerificationError as error:
                self._record_errors[root] = str(error)
        elif (record_error := self._record_errors[root]) is not None:
            raise VerificationError(record_error)
        else:
            report = build_turnout_report(state, self._mirror.get_status().dropped_entry_count)
            self._status = KeyStatus(
                KeyStep.AWAITING_CONFIRMATION, describe_turnout(report), report
            )

    async def _verify_evidence(self, ledger: LedgerCopy) -> bool:
        """Verify every subtotal. Return False if a recovery replaces `ledger` meanwhile."""
        ballot_count, verified_count = ledger.state.ballot_count, 0
        manifest, roll_path = self._context.manifest, self._environment.roll_path
        # The worker processes map the file again, and it may have changed since the start.
        verify_roll_file(manifest, Roll.open(roll_path), roll_path)
        amendments = AmendmentLog(manifest)
        items = self._iterate_evidence(ledger, amendments)
        batches = verify_all_evidence(amendments, roll_path, items, ballot_count)
        with closing(batches):
            for batch_ballot_count in batches:
                verified_count += batch_ballot_count
                progress = f"{verified_count:,} of {format_count(ballot_count, 'ballot')}"
                self._status = KeyStatus(KeyStep.VERIFYING, progress)
                await asyncio.sleep(0)
                # A mirror is not current while it drops entries.
                while not self._mirror.is_current:
                    await asyncio.sleep(POLL_INTERVAL_S)
                if self._mirror.ledger is not ledger:
                    return False
        return True

    def _iterate_evidence(
        self, ledger: LedgerCopy, amendments: AmendmentLog
    ) -> Iterator[SubtotalEvidence]:
        """Yield each subtotal, after appending the amendments that precede it to `amendments`."""
        state = ledger.state
        for index in state.subtotal_indexes:
            amendment_count = bisect(state.amendment_indexes, index)
            for amendment in state.amendments.entries[len(amendments.entries) : amendment_count]:
                amendments.append(amendment)
            (record,) = ledger.log.read_records(index, index + 1)
            entry = decode_entry(record.payload)
            if not isinstance(entry, SubtotalCommitted) or state.election_key is None:
                raise InvariantError(f"ledger entry {index} is not a subtotal")
            if (parts := read_subtotal_evidence(self._context.storage, entry)) is None:
                raise VerificationError(
                    f"the stored evidence of ledger entry {index} is corrupt; restart this program"
                )
            evidence = encode_evidence(parts.draft, parts.completion)
            yield SubtotalEvidence(index, state.election_key.encode(), entry, evidence)
