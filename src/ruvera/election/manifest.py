"""The manifest: the public, immutable definition of one election."""

import math
import re
import unicodedata
from enum import Enum
from fractions import Fraction
from functools import cached_property
from hashlib import sha256
from pathlib import Path

import msgspec

from ruvera.election.files import decode_versioned_json, encode_json_document, read_bounded_file
from ruvera.errors import InputError
from ruvera.serialization import Bytes32

MANIFEST_VERSION = 3
MANIFEST_FILE = "manifest.json"
MIN_OPTION_COUNT = 2
MAX_OPTION_COUNT = 8
MAX_SERVER_COUNT = 1000
MAX_ROLL_SIZE = 2**24
# The size of each Merkle hash, and so of `roll_root`, by the version of the roll file.
ROLL_HASH_SIZES = {1: 32, 2: 16}
MAX_MANIFEST_BYTES = 4 * 2**20
DEFAULT_GRACE_S = 300
MAX_GRACE_S = 3600
MAX_DENOMINATOR = 10**18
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
_SERVER_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")


class MajorityRule(Enum):
    """What the winning option needs. Only ABSOLUTE counts blank ballots."""

    SIMPLE = "simple"
    ABSOLUTE = "absolute"
    TWO_THIRDS = "two-thirds"
    THREE_QUARTERS = "three-quarters"
    FRACTION = "fraction"
    PLURALITY = "plurality"


_NAMED_FRACTIONS = {
    MajorityRule.SIMPLE: Fraction(1, 2),
    MajorityRule.ABSOLUTE: Fraction(1, 2),
    MajorityRule.TWO_THIRDS: Fraction(2, 3),
    MajorityRule.THREE_QUARTERS: Fraction(3, 4),
}


class TieRule(Enum):
    """What exactly half of the votes means for a motion."""

    REJECT = "reject"
    PASS = "pass"


class Rules(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """How counts become an outcome. `motion_option` approves the motion; PLURALITY ignores it.

    A fraction is (numerator, denominator). Only the rule FRACTION has a `majority_fraction`.
    `quorum_ballot_count` is the quorum of the unamended roll. `abstention_options` count as
    `blank_option` does. If `is_of_all_members`, the fraction is of the electorate.
    """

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
        if (self.majority is MajorityRule.FRACTION) != (self.majority_fraction is not None):
            raise InputError('majority_fraction must be set exactly if majority is "fraction"')
        if self.is_of_all_members and self.majority is not MajorityRule.FRACTION:
            raise InputError('is_of_all_members needs majority "fraction"')
        for name in ("majority_fraction", "quorum_fraction"):
            numerator, denominator = getattr(self, name) or (1, 1)
            if not 0 < numerator <= denominator <= MAX_DENOMINATOR:
                raise InputError(
                    f"{name} is {numerator}/{denominator}, expected over 0 and up to 1, with a "
                    f"denominator of at most {MAX_DENOMINATOR}"
                )

    @property
    def required_fraction(self) -> Fraction | None:
        """The fraction of the votes that the motion needs, or None for PLURALITY."""
        if self.majority_fraction is not None:
            return Fraction(*self.majority_fraction)
        return _NAMED_FRACTIONS.get(self.majority)

    @property
    def blank_options(self) -> tuple[int, ...]:
        """The options that are neither for nor against."""
        blank_options = () if self.blank_option is None else (self.blank_option,)
        return (*self.abstention_options, *blank_options)

    @property
    def uncounted_options(self) -> tuple[int, ...]:
        """The options that count only as turnout."""
        are_blanks_counted = self.is_of_all_members or self.majority is MajorityRule.ABSOLUTE
        return () if are_blanks_counted else self.blank_options

    def compute_quorum(self, member_count: int) -> int:
        """Return the ballots that a decision needs in an electorate of `member_count`."""
        if self.quorum_fraction is None:
            return self.quorum_ballot_count
        return math.ceil(Fraction(*self.quorum_fraction) * member_count)


class ServerInfo(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One server's address and public keys. `region` indexes `Manifest.region_names`."""

    name: str
    region: int
    host: str
    port: int
    peer_port: int
    signing_key: Bytes32
    exchange_key: bytes
    certificate: str


class Manifest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """Everything that devices, servers and auditors agree on. Times are Unix seconds.

    A file lacks the fields that later versions added, which then have their defaults.
    `time_zone` is the officer's: an IANA name, or a UTC offset such as "+01:00".
    """

    version: int = MANIFEST_VERSION
    question: str
    options: tuple[str, ...]
    opens_at_s: int | float
    closes_at_s: int | float
    grace_s: int | float = DEFAULT_GRACE_S
    malicious_server_count: int | None = None
    rules: Rules = Rules()
    roll_size: int
    roll_root: bytes
    member_list_digest: Bytes32 | None = None
    officer_key: Bytes32 | None = None
    help_contact: str = ""
    organization: str = ""
    time_zone: str = ""
    region_names: tuple[str, ...]
    servers: tuple[ServerInfo, ...]

    def __post_init__(self) -> None:
        validate_question(self.question, self.options, self.rules)
        _validate_servers(self.servers, len(self.region_names))
        if not self.opens_at_s < self.closes_at_s:
            raise InputError(
                f"closes_at_s {self.closes_at_s} is not after opens_at_s {self.opens_at_s}"
            )
        if not 1 <= self.roll_size <= MAX_ROLL_SIZE:
            raise InputError(f"roll_size is {self.roll_size}, expected 1 to {MAX_ROLL_SIZE}")
        if len(self.roll_root) not in ROLL_HASH_SIZES.values():
            raise InputError(f"roll_root has {len(self.roll_root)} bytes, expected 16 or 32")
        if not 0 < self.grace_s <= MAX_GRACE_S:
            raise InputError(f"grace_s is {self.grace_s}, expected over 0 and up to {MAX_GRACE_S}")
        max_fault_limit = (self.server_count - 1) // 4
        if not 0 <= self.fault_limit <= max_fault_limit:
            raise InputError(
                f"malicious_server_count is {self.fault_limit}, but {self.server_count} servers "
                f"tolerate 0 to {max_fault_limit}"
            )
        # The file states the number even if its author left it to the default.
        msgspec.structs.force_setattr(self, "malicious_server_count", self.fault_limit)

    @cached_property
    def digest(self) -> bytes:
        """The SHA-256 digest of the manifest file, which every signature and proof covers."""
        return sha256(encode_manifest(self)).digest()

    @property
    def slot_count(self) -> int:
        """The number of ciphertexts in a ballot. Option 0 has no slot."""
        return len(self.options) - 1

    @property
    def server_count(self) -> int:
        """The number of tally servers."""
        return len(self.servers)

    @property
    def majority(self) -> int:
        """The smallest number of servers that is more than half of all."""
        return len(self.servers) // 2 + 1

    @property
    def quorum(self) -> int:
        """`Q`: the servers that a commit needs. Any two quorums share an honest server."""
        return (len(self.servers) + self.fault_limit) // 2 + 1

    @property
    def allows_single_phase(self) -> bool:
        """Whether the election predates the two-phase commit, and so keeps its older proofs."""
        return self.version < 3

    @property
    def fault_limit(self) -> int:
        """`f`: the number of malicious servers that the election tolerates."""
        if self.malicious_server_count is None:
            return min(4, (self.server_count - 1) // 4)
        return self.malicious_server_count


def encode_manifest(manifest: Manifest) -> bytes:
    """Return the canonical content of the manifest file."""
    rules = _select_fields(manifest.rules, manifest.version)
    return encode_json_document(_select_fields(manifest, manifest.version) | {"rules": rules})


def _select_fields(document: msgspec.Struct, version: int) -> dict[str, object]:
    return {
        name: value
        for name, value in msgspec.structs.asdict(document).items()
        if (version >= 2 or name not in _VERSION_2_FIELDS)
        and ((version >= 3 and value) or name not in _VERSION_3_FIELDS)
    }


def decode_manifest(data: bytes) -> Manifest:
    """Return the manifest in `data`, or raise InputError."""
    manifest = decode_versioned_json(data, Manifest, MANIFEST_VERSION, "manifest")
    # One encoding for each manifest keeps `digest` equal to the output of sha256sum.
    if sha256(data).digest() != manifest.digest:
        raise InputError("manifest was edited or reformatted; use an exact copy of the original")
    return manifest


def load_manifest(path: Path) -> Manifest:
    """Read the manifest from `path`, which is the file or the election directory."""
    manifest_path = path / MANIFEST_FILE if path.is_dir() else path
    data = read_bounded_file(manifest_path, "manifest", MAX_MANIFEST_BYTES)
    try:
        return decode_manifest(data)
    except InputError as error:
        raise InputError(f"{manifest_path}: {error}") from error


def normalize_label(label: str) -> str:
    """Return `label` without differences in case, spacing, normal form or invisible characters."""
    visible_text = "".join(item for item in label if unicodedata.category(item) != "Cf")
    return unicodedata.normalize("NFC", " ".join(visible_text.split()).casefold())


def validate_question(question: str, options: tuple[str, ...], rules: Rules) -> None:
    """Raise InputError unless `question`, `options` and `rules` are valid together."""
    if not question.strip():
        raise InputError("question is empty")
    if not MIN_OPTION_COUNT <= len(options) <= MAX_OPTION_COUNT:
        raise InputError(
            f"a question needs {MIN_OPTION_COUNT} to {MAX_OPTION_COUNT} options, "
            f"a blank option included; got {len(options)}"
        )
    labels = {normalize_label(option) for option in options}
    if "" in labels or len(labels) != len(options):
        raise InputError(f"options must be distinct and not empty, got {list(options)}")
    if not 0 <= rules.motion_option < len(options):
        raise InputError(f"motion_option {rules.motion_option} is not an option index")
    for option in rules.blank_options:
        if not 0 <= option < len(options) or option == rules.motion_option:
            raise InputError(
                f"blank_option {option} must be an option index other than motion_option"
            )


def validate_server_name(name: str) -> None:
    """Raise InputError unless `name` is safe in a file name, a host name and a log line."""
    if not _SERVER_NAME_PATTERN.fullmatch(name):
        raise InputError(
            f"server name {name!r} must be 1 to 63 letters, digits, dots, dashes or underscores, "
            "and start with a letter or digit"
        )


def _validate_servers(servers: tuple[ServerInfo, ...], region_count: int) -> None:
    if not 1 <= len(servers) <= MAX_SERVER_COUNT:
        raise InputError(f"an election needs 1 to {MAX_SERVER_COUNT} servers, got {len(servers)}")
    owner_names: dict[tuple[str, str | bytes], str] = {}
    for server in servers:
        validate_server_name(server.name)
        if not 0 <= server.region < region_count:
            raise InputError(f"server {server.name} has the unknown region index {server.region}")
        for field_name in ("name", "signing_key", "exchange_key", "certificate"):
            field = (field_name, getattr(server, field_name))
            if field in owner_names:
                raise InputError(
                    f"servers {owner_names[field]} and {server.name} have the same {field_name}"
                )
            owner_names[field] = server.name
