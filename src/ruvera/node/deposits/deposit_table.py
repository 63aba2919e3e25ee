"""This server's copies of deposits, by digest. They share the evidence table with clusters."""

from collections.abc import Callable, Iterable, Iterator

from ruvera.api.trustee_messages import DEPOSIT_BATCH_BYTES
from ruvera.protocol.frames import Deposit, PublicDeposit
from ruvera.runtime import EraseRange, Put, Storage, Table
from ruvera.serialization import Decoder, encode

# The other keys of the table begin with a hash, which nobody can give these 17 bytes.
_PREFIX = b"stored-deposit/1/"
_DEPOSIT_PREFIX = _PREFIX + b"deposit/"
# `erase_all` also covers these rows of HeldDepositTable.
HELD_DEPOSIT_PREFIX = _PREFIX + b"held/"

decode_stored_deposit = Decoder[Deposit](Deposit, "stored deposit").decode


class DepositTable:
    """Holds only verified deposits."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage

    def has_deposit(self, digest: bytes) -> bool:
        """Return whether the deposit with `digest` is stored."""
        return self._storage.get(Table.EVIDENCE, _DEPOSIT_PREFIX + digest) is not None

    def read_batch(self, digests: Iterable[bytes]) -> tuple[Deposit, ...]:
        """Return the stored deposits among `digests`, until they reach DEPOSIT_BATCH_BYTES."""
        return tuple(map(decode_stored_deposit, self._iterate_batch(digests)))

    def read_public(self, digest: bytes) -> PublicDeposit | None:
        """Return the public part of the deposit with `digest`, if it is stored."""
        return next((deposit.public for deposit in self.read_batch([digest])), None)

    def write_deposits(
        self, deposits: dict[bytes, Deposit], on_durable: Callable[[], None] | None = None
    ) -> None:
        """Store `deposits` under their digests."""
        writes = [
            Put(Table.EVIDENCE, _DEPOSIT_PREFIX + digest, encode(deposit))
            for digest, deposit in deposits.items()
        ]
        self._storage.write(writes, on_durable)

    def erase_all(self) -> None:
        """Delete every deposit. The evidence of the sets keeps their members' public parts."""
        self._storage.write([EraseRange(Table.EVIDENCE, _PREFIX, _PREFIX + b"\xff")])

    def _iterate_batch(self, digests: Iterable[bytes]) -> Iterator[bytes]:
        byte_count = 0
        for digest in digests:
            if data := self._storage.get(Table.EVIDENCE, _DEPOSIT_PREFIX + digest):
                yield data
                if (byte_count := byte_count + len(data)) >= DEPOSIT_BATCH_BYTES:
                    return
