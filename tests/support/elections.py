"""Seeded elections with every secret, for tests."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from random import Random

from msgspec.structs import replace

from ruvera.crypto.signing import SigningKey
from ruvera.election.amendments import AmendmentLog
from ruvera.election.credentials import Credential, generate_credential
from ruvera.election.decision_rules import Rules
from ruvera.election.electorate import Electorate
from ruvera.election.identity import ServerIdentity, generate_identity
from ruvera.election.manifest import (
    DEFAULT_GRACE_S,
    MANIFEST_FILE,
    Manifest,
    compute_min_trustee_threshold,
    encode_manifest,
)
from ruvera.election.question import Question
from ruvera.election.roll import ROLL_FILE, Roll
from ruvera.election.trustee_identity import TrusteeIdentity, generate_trustee_identity

ELECTION_ID = Random("election-id").randbytes(16)
HOST = "127.0.0.1"
OFFICER_KEY = SigningKey(Random("officer").randbytes(32))
REGION_NAMES = ("north", "east", "south", "west")


@dataclass(frozen=True)
class TestElection:
    """A manifest and roll, with the identity of each server and the credential of each voter."""

    __test__ = False

    manifest: Manifest
    roll: Roll
    identities: tuple[ServerIdentity, ...]
    credentials: tuple[Credential, ...]
    trustee_identities: tuple[TrusteeIdentity, ...] = ()

    @property
    def electorate(self) -> Electorate:
        """The roll without amendments."""
        return Electorate(self.roll, AmendmentLog(self.manifest))

    def write(self, election_directory: Path) -> None:
        """Write the manifest and the roll to `election_directory`."""
        election_directory.mkdir(parents=True, exist_ok=True)
        (election_directory / MANIFEST_FILE).write_bytes(encode_manifest(self.manifest))
        self.roll.write(election_directory / ROLL_FILE)


def create_test_election(
    server_count: int,
    voter_count: int,
    option_count: int = 2,
    seed: int = 0,
    opens_at_s: float = 0,
    closes_at_s: float = 4_000_000_000,
    ports: Sequence[tuple[int, int]] | None = None,
    rules: Rules | None = None,
    grace_s: float = DEFAULT_GRACE_S,
    fault_limit: int | None = None,
    questions: Sequence[Question] = (),
    trustee_count: int = 4,
    trustee_threshold: int | None = None,
) -> TestElection:
    """Return an election that depends only on the arguments. Server i is in region i mod 4.

    A test that opens sockets passes `ports`: (port, peer_port) for each server.
    """
    rng = Random(f"election-{seed}")
    identities = tuple(
        generate_identity(f"server-{index}", HOST, rng) for index in range(server_count)
    )
    credentials = tuple(generate_credential(index, rng) for index in range(voter_count))
    roll = Roll.from_public_keys(
        (item.derive_signing_key(ELECTION_ID).public_key for item in credentials), ELECTION_ID
    )
    servers = tuple(
        identity.public.build_server_info(
            f"server-{index}", index % len(REGION_NAMES), HOST, *(ports[index] if ports else (0, 0))
        )
        for index, identity in enumerate(identities)
    )
    question = Question(
        text="Which option should the federation adopt?",
        options=tuple(f"Option {index}" for index in range(option_count)),
        rules=rules or Rules(),
    )
    trustees = tuple(generate_trustee_identity(rng) for _ in range(trustee_count))
    if trustee_threshold is None:
        trustee_threshold = compute_min_trustee_threshold(trustee_count)
    manifest = Manifest(
        election_id=ELECTION_ID,
        questions=tuple(questions) or (question,),
        opens_at_s=opens_at_s,
        closes_at_s=closes_at_s,
        grace_s=grace_s,
        roll_size=roll.size,
        roll_root=roll.root,
        officer_key=OFFICER_KEY.public_key,
        region_names=REGION_NAMES[:server_count],
        servers=servers,
        malicious_server_count=fault_limit,
        trustees=tuple(
            item.build_trustee_info(f"trustee-{index}") for index, item in enumerate(trustees)
        ),
        trustee_threshold=trustee_threshold,
    )
    return TestElection(manifest, roll, identities, credentials, trustees)


def replace_question(manifest: Manifest, **changes) -> Manifest:
    """Return `manifest` with `changes` to the fields of its only question."""
    (question,) = manifest.questions
    return replace(manifest, questions=(replace(question, **changes),))
