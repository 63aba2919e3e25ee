"""What the record of a cancelled election establishes."""

import msgspec

from ruvera.api.responses import CANCELLED_MESSAGE
from ruvera.audit.certificate import CERTIFICATE_VERSION
from ruvera.audit.ledger_replay import LedgerReplay
from ruvera.election.question import Question
from ruvera.errors import VerificationError


class CancellationCertificate(msgspec.Struct, frozen=True, kw_only=True):
    """The `certificate.json` of a cancelled election, which has no `result`.

    The operators of `server_names` approved. `ledger_size` and `ledger_root` end at the entry that
    cancels the election.
    """

    version: int = CERTIFICATE_VERSION
    manifest_digest: str
    organization: str
    questions: tuple[Question, ...]
    cancellation_reason: str
    server_names: list[str]
    server_count: int
    ledger_size: int
    ledger_root: str


class CancelledElectionError(VerificationError):
    """A record has no result, because it proves `certificate`. Every check has passed."""

    def __init__(self, certificate: CancellationCertificate) -> None:
        super().__init__(f"{CANCELLED_MESSAGE}: {certificate.cancellation_reason}")
        self.certificate = certificate


def build_cancellation_certificate(replay: LedgerReplay) -> CancellationCertificate | None:
    """Return the certificate of the finished `replay`, or None unless its ledger is cancelled."""
    state, manifest = replay.state, replay.state.manifest
    if state.cancellation_reason is None or state.closed_index is None:
        return None
    return CancellationCertificate(
        manifest_digest=manifest.digest.hex(),
        organization=manifest.organization,
        questions=manifest.questions,
        cancellation_reason=state.cancellation_reason,
        server_names=[manifest.servers[index].name for index in sorted(state.decisions.approvers)],
        server_count=manifest.server_count,
        ledger_size=state.closed_index + 1,
        ledger_root=replay.tree.get_root(state.closed_index + 1).hex(),
    )
