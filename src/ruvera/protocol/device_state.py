"""What a device stores between frames, so that it can resume and never contradicts itself."""

from msgspec import Struct

from ruvera.election.receipt import Receipt
from ruvera.errors import InputError
from ruvera.protocol.frames import ArrivalToken, Deal, Join, MemberSignatures
from ruvera.protocol.roster import Cluster
from ruvera.serialization import Decoder, Record

DEVICE_STATE_VERSION = 1


class CertifiedSet(Record, frozen=True, tag="certificate"):
    """A set that, as this device has verified, a threshold of members confirmed.

    `signatures` is part of the stored format, and is written empty and never read.
    """

    cluster_id: bytes
    positions: tuple[int, ...]
    signatures: MemberSignatures = ()


class Seat(Struct, array_like=True):
    """The device's part in the one cluster that it dealt in with its current join."""

    cluster: Cluster
    position: int
    pair_secrets: tuple[bytes, ...]
    deal: Deal
    confirmed_positions: tuple[int, ...] | None = None
    partial_sum: bytes = b""
    certified_set: CertifiedSet | None = None
    has_released: bool = False
    has_dissolved: bool = False


class Attempt(Struct, array_like=True):
    """One join and its secrets. `remainders` is erased by the deal."""

    join: Join
    signing_seed: bytes
    exchange_seed: bytes
    remainders: bytes
    seat: Seat | None = None


class DeviceState(Struct):
    """The stored state of one voter on one device.

    `choice` exists only during a cast. `cast_digests` names the commitments made for it.
    """

    version: int
    manifest_digest: bytes
    voter_index: int
    attempt_count: int = 0
    is_exposed: bool = False
    choice: int | None = None
    cast_digests: tuple[bytes, ...] = ()
    commitment_digests: tuple[bytes, ...] = ()
    attempt: Attempt | None = None
    receipt: Receipt | None = None
    arrival_token: ArrivalToken | None = None


_decoder = Decoder[DeviceState](DeviceState, "device state")


def load_device_state(data: bytes | None, manifest_digest: bytes, voter_index: int) -> DeviceState:
    """Decode `data`, or return the initial state if it is None."""
    if data is None:
        return DeviceState(DEVICE_STATE_VERSION, manifest_digest, voter_index)
    state = _decoder.decode(data)
    if state.version != DEVICE_STATE_VERSION:
        raise InputError(
            f"device state has version {state.version}, expected {DEVICE_STATE_VERSION}"
        )
    if (state.manifest_digest, state.voter_index) != (manifest_digest, voter_index):
        raise InputError("device state belongs to another election or voter")
    return state
