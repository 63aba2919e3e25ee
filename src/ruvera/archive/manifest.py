"""The manifest file of versions 1 to 3, and its conversion to today's Manifest."""

from enum import Enum
from functools import cached_property
from hashlib import sha256

import msgspec

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SigningKey
from ruvera.election.credentials import Credential
from ruvera.election.decision_rules import HALF, Rules, VoteBase
from ruvera.election.files import decode_versioned_json, encode_json_document
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.election.question import Question
from ruvera.errors import InputError
from ruvera.serialization import Bytes32

_LATEST_VERSION = 3
_MAX_OPTION_COUNT = 8
_VERSION_2_FIELDS = (
    "grace_s",
    "malicious_server_count",
    "officer_key",
    "member_list_digest",
    "help_contact",
    "majority_fraction",
    "quorum_fraction",
)
# A file omits each of these that is empty or false.
_VERSION_3_FIELDS = ("organization", "time_zone", "abstention_options", "is_of_all_members")


class MajorityRule(Enum):
    """What the winning option needs. Only ABSOLUTE counts blank ballots."""

    SIMPLE = "simple"
    ABSOLUTE = "absolute"
    TWO_THIRDS = "two-thirds"
    THREE_QUARTERS = "three-quarters"
    FRACTION = "fraction"
    PLURALITY = "plurality"


class TieRule(Enum):
    """What exactly half of the votes means for a motion."""

    REJECT = "reject"
    PASS = "pass"


_NAMED_FRACTIONS = {
    MajorityRule.SIMPLE: (1, 2),
    MajorityRule.ABSOLUTE: (1, 2),
    MajorityRule.TWO_THIRDS: (2, 3),
    MajorityRule.THREE_QUARTERS: (3, 4),
}


class ArchivedRules(Rules, frozen=True, kw_only=True):
    """Without a `quorum_fraction`, the quorum is `quorum_ballot_count` for any electorate."""

    quorum_ballot_count: int

    def compute_quorum(self, member_count: int) -> int:
        if self.quorum_fraction is None:
            return self.quorum_ballot_count
        return super().compute_quorum(member_count)


class StoredRules(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The `rules` of a manifest file."""

    majority: MajorityRule = MajorityRule.PLURALITY
    motion_option: int = 0
    blank_option: int | None = None
    quorum_ballot_count: int = 0
    tie: TieRule = TieRule.REJECT
    majority_fraction: tuple[int, int] | None = None
    quorum_fraction: tuple[int, int] | None = None
    abstention_options: tuple[int, ...] = ()
    is_of_all_members: bool = False

    def __post_init__(self) -> None:
        is_fraction = self.majority is MajorityRule.FRACTION
        if is_fraction != (self.majority_fraction is not None):
            raise InputError('majority_fraction must be set exactly if majority is "fraction"')
        if self.is_of_all_members and not is_fraction:
            raise InputError('is_of_all_members needs majority "fraction"')

    def convert(self) -> ArchivedRules:
        """Return the equivalent of these rules in today's terms."""
        fraction = self.majority_fraction or _NAMED_FRACTIONS.get(self.majority)
        base = VoteBase.BALLOTS if self.majority is MajorityRule.ABSOLUTE else VoteBase.VOTES
        blank_options = () if self.blank_option is None else (self.blank_option,)
        rules = ArchivedRules(
            motion_option=None if fraction is None else self.motion_option,
            required_fraction=fraction,
            base=VoteBase.MEMBERS if self.is_of_all_members else base,
            abstention_options=tuple(sorted({*self.abstention_options, *blank_options})),
            quorum_fraction=self.quorum_fraction,
            quorum_ballot_count=self.quorum_ballot_count,
        )
        is_strict = rules.threshold == HALF and self.tie is TieRule.REJECT
        return msgspec.structs.replace(rules, is_strict=is_strict)


class StoredManifest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The fields of a manifest file in their order. Those of a later version have defaults."""

    version: int
    question: str
    options: tuple[str, ...]
    opens_at_s: int | float
    closes_at_s: int | float
    grace_s: int | float = 300
    malicious_server_count: int | None = None
    rules: StoredRules = StoredRules()
    roll_size: int
    roll_root: bytes
    member_list_digest: Bytes32 | None = None
    officer_key: Bytes32 | None = None
    help_contact: str = ""
    organization: str = ""
    time_zone: str = ""
    region_names: tuple[str, ...]
    servers: tuple[ServerInfo, ...]


class ArchivedManifest(Manifest, frozen=True, kw_only=True, dict=True):
    """The manifest in the file content `data`, for the commands that only read stored files."""

    data: bytes
    stored_rules: StoredRules

    @cached_property
    def digest(self) -> bytes:
        return sha256(self.data).digest()

    def derive_voter_key(self, credential: Credential) -> SigningKey:
        return SigningKey(hash_fields("credential", credential.voter_index, credential.secret))

    def _validate_trustees(self) -> None:
        """Accept the lack of trustees, which began with version 4."""

    def _validate_roll_identifiers(self) -> None:
        if len(self.roll_root) not in (16, 32):
            raise InputError(f"roll_root has {len(self.roll_root)} bytes, expected 16 or 32")


def decode_manifest(data: bytes) -> ArchivedManifest:
    """Return the manifest of version 1 to 3 in `data`, or raise InputError."""
    stored = decode_versioned_json(data, StoredManifest, _LATEST_VERSION, "manifest")
    if len(stored.options) > _MAX_OPTION_COUNT:
        raise InputError(
            f"manifest has {len(stored.options)} options, expected at most {_MAX_OPTION_COUNT}"
        )
    fields = msgspec.structs.asdict(stored)
    question = Question(
        text=fields.pop("question"),
        options=fields.pop("options"),
        rules=fields.pop("rules").convert(),
    )
    manifest = ArchivedManifest(
        **fields, election_id=b"", questions=(question,), data=data, stored_rules=stored.rules
    )
    document = _select_fields(
        msgspec.structs.replace(stored, malicious_server_count=manifest.fault_limit), stored.version
    )
    # The file has no field that its version lacks, and no ambiguous or repeated one.
    if data != encode_json_document(
        document | {"rules": _select_fields(stored.rules, stored.version)}
    ):
        raise InputError("manifest was edited or reformatted; use an exact copy of the original")
    return manifest


def _select_fields(document: msgspec.Struct, version: int) -> dict[str, object]:
    return {
        name: value
        for name, value in msgspec.structs.asdict(document).items()
        if (version >= 2 or name not in _VERSION_2_FIELDS)
        and ((version >= 3 and value) or name not in _VERSION_3_FIELDS)
    }
