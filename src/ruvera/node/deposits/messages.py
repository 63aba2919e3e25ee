"""Messages to and from the holders of deposits, and of the evidence of sets."""

from ruvera.api.trustee_messages import DepositDigests
from ruvera.protocol.frames import Deposit
from ruvera.serialization import Bytes32, Index, Record, Signature


class StoreDeposits(Record, frozen=True, tag="store_deposits"):
    """Asks a holder to verify, store and attest the deposits of one DepositsRecorded."""

    deposits: tuple[Deposit, ...]


class StoreSetEvidence(Record, frozen=True, tag="store_set_evidence"):
    """Asks a holder to verify, store and attest the evidence of an open set, page or head."""

    cluster_id: Bytes32
    draft: bytes
    completion: bytes
    page_index: Index | None = None


class UploadAttested(Record, frozen=True, tag="upload_attested"):
    """A holder's signature on `digest`, sent after the fsync of what the digest names."""

    digest: Bytes32
    signature: Signature


class DepositCopyRequest(Record, frozen=True, tag="deposit_copy_request"):
    """Asks for the stored deposits with `digests`."""

    digests: DepositDigests


class DepositCopies(Record, frozen=True, tag="deposit_copies"):
    """The requested deposits that the sender has, up to one batch."""

    deposits: tuple[Deposit, ...]
