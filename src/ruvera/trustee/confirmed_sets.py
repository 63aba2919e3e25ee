"""The voters of the sets that a trustee has confirmed: the only state that it cannot fetch again.

Two sums that share voters can reveal their difference. A trustee therefore confirms one set for
each voter, whatever ledger the servers show it. If a recovery drops that set, the trustee has the
ledger restore it: the same ID means the same deposits, and so no new sum. If that is impossible,
and the officer has resumed voting since, it confirms one more set, in which the voter is not one
of the ten.
"""

from collections.abc import Callable, Iterator, Set
from enum import Enum, auto

from ruvera.election.deposit_entries import Restoration
from ruvera.errors import InvariantError
from ruvera.runtime import Put, Storage, Table
from ruvera.serialization import Bytes32, Decoder, Index, Record, encode

_KEY_PREFIX = b"trustee/set/"
_RESTORATION_PREFIX = b"trustee/restoration/"
_SCAN_ROW_COUNT = 256
_decode_restoration = Decoder[Restoration](Restoration, "stored set").decode


class Eligibility(Enum):
    """What a voter's deposit may be in a further set."""

    ANY = auto()
    FALLBACK_ONLY = auto()
    NONE = auto()


class ConfirmedSet(Record, frozen=True):
    """`recovery_digests` are those of the recoveries that preceded the confirmation."""

    set_id: Bytes32
    recovery_digests: tuple[bytes, ...]
    voter_indexes: tuple[Index, ...]


class ConfirmedSets:
    """A set restricts its voters from `add_set` on. Sign it only once it is in `durable_ids`."""

    def __init__(self, storage: Storage) -> None:
        self.recorded_ids: set[bytes] = set()
        self._storage = storage
        self._sets_by_voter: dict[int, list[ConfirmedSet]] = {}
        for item in self._read_sets():
            self._index_set(item)
        self.durable_ids = set(self.recorded_ids)

    def has_voter(self, voter_index: int) -> bool:
        """Return whether some recorded set has the voter."""
        return voter_index in self._sets_by_voter

    def is_member(self, voter_index: int, set_id: bytes) -> bool:
        """Return whether the recorded set `set_id` has the voter."""
        return any(item.set_id == set_id for item in self._sets_by_voter.get(voter_index, ()))

    def get_eligibility(self, voter_index: int, resumed_digests: Set[bytes]) -> Eligibility:
        """`resumed_digests` are those of the ledger's recoveries that the officer has confirmed."""
        match self._sets_by_voter.get(voter_index, []):
            case []:
                return Eligibility.ANY
            case [item] if resumed_digests - set(item.recovery_digests):
                return Eligibility.FALLBACK_ONLY
            case _:
                return Eligibility.NONE

    def read_restoration(self, set_id: bytes) -> Restoration:
        """Return the entry that opens the durable set `set_id` again."""
        if (data := self._storage.get(Table.METADATA, _RESTORATION_PREFIX + set_id)) is None:
            raise InvariantError(f"set {set_id.hex()} was stored without its deposits")
        return _decode_restoration(data)

    def add_set(
        self, item: ConfirmedSet, restoration: Restoration, on_durable: Callable[[], None]
    ) -> None:
        """Record `item` with its `restoration`, and call `on_durable` after the fsync."""

        def handle_fsync() -> None:
            self.durable_ids.add(item.set_id)
            on_durable()

        self._index_set(item)
        rows = [
            Put(Table.METADATA, _KEY_PREFIX + item.set_id, encode(item)),
            Put(Table.METADATA, _RESTORATION_PREFIX + item.set_id, encode(restoration)),
        ]
        self._storage.write(rows, handle_fsync)

    def _index_set(self, item: ConfirmedSet) -> None:
        self.recorded_ids.add(item.set_id)
        for voter_index in item.voter_indexes:
            self._sets_by_voter.setdefault(voter_index, []).append(item)

    def _read_sets(self) -> Iterator[ConfirmedSet]:
        decoder, first_key = Decoder[ConfirmedSet](ConfirmedSet, "confirmed set"), _KEY_PREFIX
        while rows := self._storage.scan(Table.METADATA, first_key, _SCAN_ROW_COUNT):
            yield from (decoder.decode(value) for key, value in rows if key.startswith(_KEY_PREFIX))
            first_key = rows[-1][0] + b"\0"
