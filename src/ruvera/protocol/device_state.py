"""What a device stores between frames, so that it can resume and never contradicts itself.

The stored state does not determine the ballot, even with the election's secret key and all traffic.
The values that would are encrypted under the voting code, and are erased when the cast ends.
"""

from contextlib import suppress
from random import Random
from typing import Any

from msgspec import Struct

from ruvera.crypto.channel import decrypt_once, encrypt_once
from ruvera.crypto.hashing import hash_fields
from ruvera.election.credentials import Credential
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import Receipt
from ruvera.errors import InputError, VerificationError
from ruvera.protocol.frames import Deal, Deposit, Join, MemberSignatures
from ruvera.protocol.pair_keys import PairKeys
from ruvera.protocol.roster import Cluster
from ruvera.serialization import Decoder

DEVICE_STATE_VERSION = 3
_SALT_SIZE = 16


class Seat(Struct, array_like=True):
    """The device's part in the one cluster that it dealt in with its current join.

    `certified_positions` is a set that, as this device has verified, a quorum confirmed.
    `certificate_signatures` are those on which it released, and which a successor may need.
    """

    cluster: Cluster
    position: int
    pair_keys: tuple[PairKeys, ...]
    deal: Deal
    confirmed_positions: tuple[int, ...] | None = None
    partial_sum: bytes = b""
    certified_positions: tuple[int, ...] | None = None
    has_released: bool = False
    has_dissolved: bool = False
    certificate_signatures: MemberSignatures = ()


class Attempt(Struct, array_like=True):
    """One join. Until the deal, `encrypted_secrets` holds its X25519 seed and its remainder."""

    join: Join
    signing_seed: bytes
    encrypted_secrets: bytes
    seat: Seat | None = None


class DeviceState(Struct):
    """The stored state of one voter on one device. Times are Unix seconds on the device's clock.

    `began_at_s` is when the voter first opened the ballot, and `began_in_time` whether a Welcome
    has allowed a cast. `cast_at_s` and `encrypted_choice` exist only during a cast. The choice has
    one byte for each slot, so that its length reveals nothing. `cast_digests` names the commitments
    made for the latest choice, and outlasts the cast, since its receipt may come days later.
    `earlier_receipt` is from before the latest cast, and a recovery may have dropped its ballot.
    `receipt_code_digest` names the code that obtained the latest receipt.
    `deposit` is that of the current cast, and `deposit_count` counts those of all casts. A device
    that `is_exclusive` has made such a deposit or has failed to store its state, and never deals.
    `earlier_deposit` is that of an ended cast. It may be the last copy of a deposit in the ledger.
    `preceding_deposit_digest` names a deposit that is known to be older than the current cast.
    `is_deposit_reused` is true if the member has confirmed the same choice again since `deposit`.
    """

    version: int
    manifest_digest: bytes
    voter_index: int
    code_digest: bytes
    attempt_count: int = 0
    exposure_count: int = 0
    began_at_s: float | None = None
    began_in_time: bool = False
    cast_at_s: float | None = None
    encrypted_choice: bytes = b""
    cast_digests: tuple[bytes, ...] = ()
    commitment_digests: tuple[bytes, ...] = ()
    attempt: Attempt | None = None
    receipt: Receipt | None = None
    earlier_receipt: Receipt | None = None
    receipt_code_digest: bytes = b""
    deposit: Deposit | None = None
    deposit_count: int = 0
    is_exclusive: bool = False
    earlier_deposit: Deposit | None = None
    preceding_deposit_digest: bytes | None = None
    is_deposit_reused: bool = False

    def archive_receipt(self) -> None:
        """Move `receipt` to `earlier_receipt`, and count its sum once as an exposure."""
        receipt, earlier = self.receipt, self.earlier_receipt
        if receipt is not None:
            self.exposure_count += earlier is None or earlier.entry.payload != receipt.entry.payload
            self.receipt, self.earlier_receipt = None, receipt

    def erase_cast(self) -> None:
        """Erase the choice and an undealt attempt. A dealt one must be resolved.

        The ledger never replaces a deposit, so the oldest one that it may have is kept.
        """
        self.cast_at_s, self.encrypted_choice = None, b""
        self.deposit, self.earlier_deposit = None, self.earlier_deposit or self.deposit
        self.is_deposit_reused = False
        if self.attempt is not None and self.attempt.seat is None:
            self.attempt = None

    def erase_deposits(self) -> None:
        """Erase the stored deposits, once no set can count them."""
        self.deposit = self.earlier_deposit = None


class StateCipher:
    """Encrypts the secrets of an unfinished cast under the voting code, which is never stored."""

    def __init__(self, credential: Credential, rng: Random) -> None:
        self._secret = hash_fields("state-secret", credential.voter_index, credential.secret)
        self._rng = rng
        self.code_digest = hash_fields("state-code", self._secret)

    def encrypt(self, plaintext: bytes) -> bytes:
        """Return a random salt and the ciphertext of `plaintext`."""
        salt = self._rng.randbytes(_SALT_SIZE)
        return salt + encrypt_once(hash_fields("state-key", self._secret, salt), plaintext)

    def decrypt(self, data: bytes) -> bytes:
        """Invert `encrypt`, or raise VerificationError."""
        key = hash_fields("state-key", self._secret, data[:_SALT_SIZE])
        return decrypt_once(key, data[_SALT_SIZE:])


_decode_fields = Decoder[dict[str, Any]](dict[str, Any], "device state").decode
decode_device_state = Decoder[DeviceState](DeviceState, "device state").decode


def load_device_state(
    data: bytes | None, manifest: Manifest, voter_index: int, cipher: StateCipher
) -> DeviceState:
    """Decode `data`, or return the initial state if it is None.

    Damaged `data` yields the initial state of an exposed device.
    """
    state = DeviceState(DEVICE_STATE_VERSION, manifest.digest, voter_index, cipher.code_digest)
    if data is not None:
        with suppress(VerificationError):
            return _decode_stored_state(data, manifest, voter_index, cipher)
        state.exposure_count = 1
    return state


def _decode_stored_state(
    data: bytes, manifest: Manifest, voter_index: int, cipher: StateCipher
) -> DeviceState:
    if (version := _decode_fields(data).get("version")) != DEVICE_STATE_VERSION:
        raise InputError(f"device state has version {version}, expected {DEVICE_STATE_VERSION}")
    state = decode_device_state(data)
    if (state.manifest_digest, state.voter_index) != (manifest.digest, voter_index):
        raise InputError("device state belongs to another election or voter")
    if state.code_digest != cipher.code_digest:
        # The code was reissued, so no server accepts the stored join. Its sum may be released.
        state.erase_cast()
        state.exposure_count += state.attempt is not None
        state.attempt = None
    state.code_digest = cipher.code_digest
    return state
