"""The inventory of hosts, regions, operators and trustees, joined with their public keys."""

import re
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from cryptography import x509

from ruvera.election.files import decode_versioned_json, read_bounded_file
from ruvera.election.identity import (
    IDENTITY_VERSION,
    PUBLIC_KEYS_FILE,
    SECRET_KEYS_FILE,
    PublicIdentity,
    encode_host_name,
    load_server_certificate,
)
from ruvera.election.manifest import (
    MIN_TRUSTEE_COUNT,
    ServerInfo,
    TrusteeInfo,
    compute_min_trustee_threshold,
    validate_server_name,
)
from ruvera.election.question import normalize_label
from ruvera.errors import InputError, RuveraError
from ruvera.trustee.keys import load_trustee_info

MIN_SERVER_COUNT = 3
INVENTORY_EXAMPLE_VALUES = {
    "servers": '[{ name = "north-1", region = "north", host = "north-1.example.org" }]',
    "browser_url": '"https://{name}.tally.example.org:{port}"',
    "trustees": '["anna", "ben", "chloe", "david"]',
    "trustee_threshold": "3",
    "key_holders": '"servers and trustees"',
    "operator": '"Example Hosting"',
    "name": '"north-1"',
    "region": '"north"',
    "host": '"north-1.example.org"',
    "port": "8443",
    "peer_port": "9443",
}

_LOOPBACK_PATTERN = re.compile(r"localhost|::1|127\.[0-9.]+", re.IGNORECASE)

Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]


class InventoryServer(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One server of the inventory. `operator` is the party that controls its machine."""

    name: str
    region: Annotated[str, msgspec.Meta(min_length=1)]
    host: str
    port: Port = 8443
    peer_port: Port = 9443
    operator: str | None = None


class Inventory(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of the inventory file. A server's position in it is its index."""

    servers: tuple[InventoryServer, ...]
    browser_url: str = ""
    trustees: tuple[str, ...] = ()
    trustee_threshold: int | None = None
    key_holders: Literal["servers", "servers and trustees"] | None = None

    def __post_init__(self) -> None:
        if len(self.servers) < MIN_SERVER_COUNT:
            raise InputError(
                f"an election needs at least {MIN_SERVER_COUNT} servers, got {len(self.servers)}"
            )
        if len(self.trustees) < MIN_TRUSTEE_COUNT:
            raise InputError(
                f"an election needs at least {MIN_TRUSTEE_COUNT} trustees, got "
                f'{len(self.trustees)}; name them above the servers, as in trustees = ["ana", '
                '"ben", "cem", "dora"], and have each run `ruvera trustee generate-keys`'
            )
        owner_names: dict[str, str] = {}
        regions_by_label: dict[str, str] = {}
        names_by_key: dict[str, str] = {}
        for name in (*(server.name for server in self.servers), *self.trustees):
            validate_server_name(name, "trustee" if name in self.trustees else "server")
            # Host names and some file systems ignore case.
            if name.lower() in names_by_key:
                raise InputError(
                    f"names {names_by_key[name.lower()]!r} and {name!r} are equal or differ only "
                    "in case"
                )
            names_by_key[name.lower()] = name
        for server in self.servers:
            # As separate regions, two spellings would hide a region that holds a majority.
            region = regions_by_label.setdefault(normalize_label(server.region), server.region)
            if region != server.region:
                raise InputError(
                    f"region of {server.name} is {server.region!r}, but an earlier server has "
                    f"{region!r}; use one spelling"
                )
            for port in (server.port, server.peer_port):
                address = f"{server.host.lower()}:{port}"
                if address in owner_names:
                    raise InputError(
                        f"address {address} is used by {owner_names[address]} and by {server.name}"
                    )
                owner_names[address] = server.name
        self._validate_operators()

    @property
    def has_trustee_key(self) -> bool:
        """Whether the trustees hold a part of the election key."""
        return self.key_holders == "servers and trustees"

    @property
    def operator_names(self) -> tuple[str, ...]:
        """The operator of each server, or none if the inventory does not name them."""
        return tuple(item.operator.strip() for item in self.servers if item.operator is not None)

    @property
    def requires_browser_certificates(self) -> bool:
        """False only for a trial on one machine, whose browsers use `ruvera page serve`."""
        is_local = all(_LOOPBACK_PATTERN.fullmatch(server.host) for server in self.servers)
        return bool(self.browser_url) or not is_local

    @property
    def region_names(self) -> tuple[str, ...]:
        """The regions, in order of first appearance."""
        return tuple(dict.fromkeys(server.region for server in self.servers))

    def get_trustee_threshold(self) -> int:
        """Return the stated threshold, or else the lowest safe one."""
        if self.trustee_threshold is not None:
            return self.trustee_threshold
        return compute_min_trustee_threshold(len(self.trustees))

    def load_trustees(self, public_key_directory: Path) -> tuple[TrusteeInfo, ...]:
        """Return the manifest's trustees, with keys from `public_key_directory`/NAME.json."""
        return tuple(
            load_trustee_info(name, public_key_directory / f"{name}.json") for name in self.trustees
        )

    def load_servers(self, public_key_directory: Path) -> tuple[ServerInfo, ...]:
        """Return the manifest's servers, with keys from `public_key_directory`/NAME.json."""
        region_names = self.region_names
        paths = {item: public_key_directory / f"{item.name}.json" for item in self.servers}
        errors = [
            f"{path} is missing; copy {PUBLIC_KEYS_FILE} of {server.name} to it"
            for server, path in paths.items()
            if not path.is_file()
        ]
        if errors:
            raise InputError("\n".join(errors))
        return tuple(
            _load_public_identity(item, path).build_server_info(
                item.name, region_names.index(item.region), item.host, item.port, item.peer_port
            )
            for item, path in paths.items()
        )

    def _validate_operators(self) -> None:
        unnamed_servers = [server.name for server in self.servers if server.operator is None]
        if unnamed_servers and self.operator_names:
            raise InputError(f"operator is missing for {', '.join(unnamed_servers)}")
        names_by_label: dict[str, str] = {}
        for name in self.operator_names:
            # As separate operators, two spellings would hide one that can read a ballot.
            if (first_name := names_by_label.setdefault(normalize_label(name), name)) != name:
                raise InputError(f"operator is both {first_name!r} and {name!r}; use one spelling")
        for trustee in self.trustees:
            if normalize_label(trustee) in names_by_label:
                raise InputError(f"trustee {trustee} is also an operator; they must be independent")


def _load_public_identity(server: InventoryServer, path: Path) -> PublicIdentity:
    data = read_bounded_file(path, "public key file")
    if b'"signing_seed"' in data:
        raise InputError(
            f"{path} is {SECRET_KEYS_FILE}, which must never leave its server; delete it, and ask "
            f"the operator of {server.name} to generate new keys and send {PUBLIC_KEYS_FILE}"
        )
    identity = decode_versioned_json(data, PublicIdentity, IDENTITY_VERSION, str(path))
    try:
        _check_public_identity(server, identity)
    except (
        RuveraError,
        ValueError,
        x509.DuplicateExtension,
        x509.ExtensionNotFound,
        x509.InvalidVersion,
        x509.UnsupportedGeneralNameType,
    ) as error:
        raise InputError(f"{path}: {error}") from error
    return identity


def _check_public_identity(server: InventoryServer, identity: PublicIdentity) -> None:
    certificate = load_server_certificate(server.name, identity)
    hosts = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    if encode_host_name(server.host) not in hosts:
        raise InputError(
            f"keys were generated for the host {', '.join(str(host.value) for host in hosts)!r}, "
            f"but the inventory has {server.host!r}"
        )
