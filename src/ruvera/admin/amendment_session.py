"""Commits amendments, and keeps the history and the ledger consistent with each other."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Protocol

from msgspec.structs import replace

from ruvera.admin.amendment_history import AmendmentHistory, HistoryDocument
from ruvera.admin.staged_file import StagedFile
from ruvera.api.officer_responses import AwaitedRecovery
from ruvera.client.amendments import (
    FINAL_REJECTIONS,
    RETRY_DELAY_S,
    AmendmentRejectedError,
    AmendmentSubmission,
)
from ruvera.client.api import ApiClient, UnreachableError
from ruvera.client.electorate_queries import fetch_amendments
from ruvera.client.resumption import fetch_awaited_recovery, submit_resumption
from ruvera.crypto.signing import SigningKey
from ruvera.election.amendments import (
    Amended,
    AmendmentKind,
    AmendmentLog,
    resign_amendment,
    sign_amendment,
    sign_resumption,
    verify_amendment,
)
from ruvera.election.files import lock_path
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError, RuveraError, VerificationError


class AmendmentObserver(Protocol):
    """Tells the officer what a command does besides its own amendment."""

    def report_delay(self, cause: str) -> None:
        """The command waits because of `cause`."""

    def report_restoration(self, amendment: Amended) -> None:
        """The missing `amendment` has committed again."""

    def report_loss(self, amendment: Amended, cause: str) -> None:
        """The missing `amendment` is not restored because of `cause`."""


class LedgerRecoveredError(RuveraError):
    """A recovery may have dropped amendments that the command has read."""


class _LockBusyError(Exception):
    """Another command holds the lock."""


class AmendmentSession:
    """One command's view of the ledger: `log` and `recovery`, and the matching `document`."""

    def __init__(
        self,
        manifest: Manifest,
        officer_key: SigningKey,
        history: AmendmentHistory,
        timeout_s: float,
        observer: AmendmentObserver,
    ) -> None:
        self.officer_key = officer_key
        self.history = history
        self.log = AmendmentLog(manifest)
        self.recovery = AwaitedRecovery()
        self.document = HistoryDocument()
        self.lost_count = 0
        self._manifest = manifest
        self._timeout_s = timeout_s
        self._observer = observer
        self._has_read_ledger = False

    def report_contention(self) -> None:
        """Say that the command waits for a lock."""
        self._observer.report_delay(
            "another `ruvera amend` command uses these files; if it is suspended, resume or end it"
        )

    @contextmanager
    def open_step(self, on_contention: Callable[[], None] | None = None) -> Iterator[None]:
        """Hold the lock, after which the history and the ledger get what the other one has."""
        with lock_path(self.history.pending_path.parent, on_contention or self.report_contention):
            asyncio.run(self._read_ledger_with_retries())
            self._restore_amendments()
            yield

    def commit_amendment(self, sign: Callable[[AmendmentLog], Amended]) -> Amended:
        """Commit a member's amendment inside `open_step`. `sign` may return a committed one."""
        staged_amendment = None

        def sign_and_stage(log: AmendmentLog) -> Amended:
            nonlocal staged_amendment
            # This also discards a staged amendment whose sequence number another one has taken.
            self._store_document(self._build_document())
            amendment = sign(log)
            if amendment.sequence == log.next_sequence:
                self.history.stage_content(self._build_document([amendment]).encode_json())
                staged_amendment = amendment
            return amendment

        amendment = self._submit_staged([self.history], sign_and_stage, self._timeout_s)
        if amendment == staged_amendment:
            with name_commit_on_failure(amendment):
                self.history.publish_content()
                self.history.delete_extension_files(len(self.log.entries))
        return amendment

    def extend_voting(self, closes_at_s: int) -> Amended:
        """Move the closing time to the later Unix time `closes_at_s`, trying until then.

        The grace may be about to end, so this takes no lock and restores nothing first.
        """
        # Another command may be about to delete the file of a decided sequence number.
        extension_files: defaultdict[int, StagedFile] = defaultdict(
            self.history.create_extension_file
        )

        def sign_and_stage(log: AmendmentLog) -> Amended:
            if log.latest_extension is not None and log.closes_at_s == closes_at_s:
                return log.latest_extension
            arguments = (log.manifest, self.officer_key, log.next_sequence, AmendmentKind.EXTEND)
            amendment = sign_amendment(*arguments, closes_at_s=closes_at_s)
            recovery_ids = [item.recovery_id for item in self.recovery.recoveries]
            document = HistoryDocument(amendments=[amendment], recovery_ids=recovery_ids)
            extension_files[amendment.sequence].stage_content(document.encode_json())
            return amendment

        while True:
            with suppress(LedgerRecoveredError):
                timeout_s = closes_at_s - time.time()
                return self._submit_staged(extension_files.values(), sign_and_stage, timeout_s)

    def synchronize_if_idle(self) -> None:
        """Run an empty step, unless it would wait. The next command then does the same work."""

        def refuse_to_wait() -> None:
            raise _LockBusyError

        with suppress(_LockBusyError, UnreachableError), self.open_step(refuse_to_wait):
            pass

    def resume_voting(self, recovery_digest: bytes) -> None:
        """Sign that, after the recovery with `recovery_digest`, the ledger lacks no amendment."""
        with self.open_step():
            count = len(self.log.entries)
            entry = sign_resumption(self._manifest, self.officer_key, recovery_digest, count)
            asyncio.run(submit_resumption(self._manifest, entry, self._timeout_s))

    async def _read_ledger_with_retries(self) -> None:
        """Fail at once before a command's first step, and wait for the servers in a later one."""
        deadline_s, has_reported = time.monotonic() + self._timeout_s, False
        while True:
            try:
                await self._read_ledger()
                break
            except UnreachableError as error:
                if not self._has_read_ledger or time.monotonic() >= deadline_s:
                    raise
                if not has_reported:
                    self._observer.report_delay(str(error))
                has_reported = True
            await asyncio.sleep(RETRY_DELAY_S)
        self._has_read_ledger = True

    async def _read_ledger(self) -> None:
        async with ApiClient(self._manifest) as api:
            self._adopt_recovery(await fetch_awaited_recovery(api))
            await self._update_log(api, self.log)

    async def _update_log(self, api: ApiClient, log: AmendmentLog) -> None:
        await fetch_amendments(api, log)
        self._adopt_recovery(await fetch_awaited_recovery(api))
        if log is not self.log:
            raise LedgerRecoveredError("a recovery has happened meanwhile; repeat the command")

    def _adopt_recovery(self, recovery: AwaitedRecovery) -> None:
        if recovery.recoveries != self.recovery.recoveries:
            self.log = AmendmentLog(self._manifest)
        self.recovery = recovery

    def _restore_amendments(self) -> None:
        """Commit the stored amendments that the ledger lacks. Their codes stay the same."""
        history, recoveries = self.history, self.recovery.recoveries
        self.document = history.read_document()
        stored, adopted_paths = list(self.document.amendments), []
        for path, document in history.read_pending_documents():
            if document.may_have_been_dropped(recoveries):
                stored.append(document.amendments[-1])
                adopted_paths.append(path)
        missing = [item for item in dict.fromkeys(stored) if not _find_commit(self.log, item)]
        try:
            for amendment in missing:
                verify_amendment(self._manifest, amendment)
        except VerificationError as error:
            raise InputError(f"{history.path} was changed: {error}") from error
        document = self._build_document(missing)
        if missing:
            nonces = [*document.seen_nonces, *(item.nonce for item in stored if item.nonce)]
            document = replace(document, seen_nonces=list(dict.fromkeys(nonces)))
        self._store_document(document)
        for path in adopted_paths:
            path.unlink(missing_ok=True)
        history.delete_extension_files(len(self.log.entries))
        lost: list[Amended] = []
        for amendment in missing:
            if not self._restore_amendment(amendment, lost):
                lost.append(amendment)
        self.lost_count += len(lost)
        document = self._build_document()
        self._store_document(replace(document, lost=document.lost + lost))

    def _restore_amendment(self, stored: Amended, lost: Sequence[Amended]) -> bool:
        """Commit `stored` again, unless one of `lost` forbids it. Return whether it committed."""

        def sign_change(log: AmendmentLog) -> Amended:
            if amendment := _find_commit(log, stored):
                return amendment
            # Another addition has the lost one's voter index, and its ID may be an alias.
            if stored.kind is AmendmentKind.ADD and any(item.kind is stored.kind for item in lost):
                raise AmendmentRejectedError("a later addition may be that of the same person")
            if stored.kind is AmendmentKind.POSTAL and any(
                item.kind is AmendmentKind.ADD for item in lost
            ):
                raise AmendmentRejectedError("a voter index may now be that of another member")
            amendment = resign_amendment(log.manifest, self.officer_key, log.next_sequence, stored)
            if conflict := log.find_conflict(amendment):
                raise AmendmentRejectedError(FINAL_REJECTIONS[conflict])
            return amendment

        submission = AmendmentSubmission(self.log, sign_change, self._update_log)
        try:
            amendment = self._wait_for_commit(submission, self._timeout_s)
        except AmendmentRejectedError as error:
            self._observer.report_loss(stored, str(error))
            return False
        # Otherwise it was never missing: the servers' first answers were a moment old.
        if submission.is_accepted:
            self._observer.report_restoration(amendment)
        return True

    def _build_document(self, uncommitted: Sequence[Amended] = ()) -> HistoryDocument:
        """Return the history that has the ledger's amendments, and then `uncommitted`."""
        document = self.document
        recovery_ids = [item.recovery_id for item in self.recovery.recoveries]
        return HistoryDocument(
            election_id=self._manifest.election_id,
            amendments=[*self.log.entries, *uncommitted],
            lost=[item for item in document.lost if not _find_commit(self.log, item)],
            recovery_ids=list(dict.fromkeys(document.recovery_ids + recovery_ids)),
            is_new=document.is_new and self.recovery.digest is not None,
            seen_nonces=document.seen_nonces,
        )

    def _store_document(self, document: HistoryDocument) -> None:
        if document != self.document:
            self.history.write_document(document)
            self.document = document

    def _submit_staged(
        self,
        staged_files: Collection[StagedFile],
        sign: Callable[[AmendmentLog], Amended],
        timeout_s: float,
    ) -> Amended:
        submission = AmendmentSubmission(self.log, sign, self._update_log)
        try:
            return self._wait_for_commit(submission, timeout_s)
        except AmendmentRejectedError:
            for staged_file in staged_files:
                staged_file.discard_content()
            raise

    def _wait_for_commit(self, submission: AmendmentSubmission, timeout_s: float) -> Amended:
        return asyncio.run(submission.wait_for_commit(timeout_s, self._observer.report_delay))


def _find_commit(log: AmendmentLog, stored: Amended) -> Amended | None:
    """Return the amendment of `log` that has the effect of `stored`."""
    if stored.kind is AmendmentKind.EXTEND:
        return log.latest_extension if log.closes_at_s >= stored.closes_at_s else None
    history = log.get_history(stored.list_voters()[0])
    return next((item for item in history if item.nonce == stored.nonce), None)


@contextmanager
def name_commit_on_failure(amendment: Amended) -> Iterator[None]:
    """Turn an OSError after the commit of `amendment` into an error that names the commit."""
    try:
        yield
    except OSError as error:
        raise RuveraError(
            f"amendment {amendment.sequence} has taken effect, but the files are not updated: "
            f"{error}. Correct this and repeat the command"
        ) from error
