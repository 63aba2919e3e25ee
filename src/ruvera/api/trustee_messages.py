"""The bodies of the routes under /v1/trustee; see docs/http-api.md."""

from typing import Annotated

from msgspec import Meta, Struct

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SigningKey
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.protocol.frames import Deposit
from ruvera.serialization import Bytes32, Record

DEPOSITS_PATH = "/v1/trustee/deposits"
ENTRIES_PATH = "/v1/trustee/entries"
MISSING_DEPOSITS_PATH = "/v1/trustee/missing-deposits"
CONTACTS_PATH = "/v1/trustee/contacts"
# A request to any route with this header has its trustee's own queue and connection limit.
TOKEN_HEADER = "Ruvera-Trustee"

MAX_DEPOSIT_BATCH_COUNT = 200
# A batch of deposits ends with the item that reaches this size.
DEPOSIT_BATCH_BYTES = 2**19
# A full batch, and the largest item.
MAX_REQUEST_BODY_BYTES = 2 * DEPOSIT_BATCH_BYTES


class SubmissionReply(Record, frozen=True):
    """With a `refusal`, the server has not submitted the entry. Only the ledger shows a commit."""

    refusal: str | None = None


class TrusteeContacts(Struct, frozen=True):
    """In JSON, by name, the age of each trustee's last request since the server's start."""

    ages_s: dict[str, float]


DepositDigests = Annotated[tuple[Bytes32, ...], Meta(max_length=MAX_DEPOSIT_BATCH_COUNT)]
DepositBatch = Annotated[tuple[Deposit, ...], Meta(max_length=MAX_DEPOSIT_BATCH_COUNT)]


def compute_token_digest(manifest: Manifest, server: ServerInfo) -> bytes:
    """Return what a trustee signs for `server`, which cannot use the token anywhere else."""
    return hash_fields("trustee-token", manifest.digest, server.name.encode())


def create_token(
    manifest: Manifest, server: ServerInfo, trustee_index: int, signing_key: SigningKey
) -> str:
    """Return the value of TOKEN_HEADER. Send it only to the pinned certificate of `server`."""
    return f"{trustee_index}:{signing_key.sign(compute_token_digest(manifest, server)).hex()}"
