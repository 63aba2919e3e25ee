"""The deposits that a gateway has received and the ledger lacks, by voter index."""

from collections import deque
from collections.abc import Iterator

from ruvera.node.context import NodeContext
from ruvera.node.deposits.deposit_table import HELD_DEPOSIT_PREFIX, decode_stored_deposit
from ruvera.node.timing import TICK_INTERVAL_S
from ruvera.protocol.frames import Deposit
from ruvera.runtime import ConditionalTimer, DeleteRange, Put, Table
from ruvera.serialization import encode

ROWS_PER_SCAN = 256
_INDEX_BYTES = 8


class HeldDepositTable:
    """Has one unverified row for each voter, so the roll and the frame limit bound its size.

    The changes of one tick share a transaction, however many deposits arrive. A deposit stays in
    memory only until it is durable.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        # The changes of the next transaction, and those of each earlier one that is not durable.
        # None is a deletion.
        self._changes: dict[int, Deposit | None] = {}
        self._transactions: deque[dict[int, Deposit | None]] = deque()
        self._timer = ConditionalTimer(
            context.runtime, TICK_INTERVAL_S, self._write_changes, lambda: bool(self._changes)
        )

    def iterate_deposits(self) -> Iterator[tuple[int, Deposit]]:
        """Yield each durable deposit with its voter index."""
        first_key = HELD_DEPOSIT_PREFIX
        while rows := self._context.storage.scan(Table.EVIDENCE, first_key, ROWS_PER_SCAN):
            for key, data in rows:
                if not key.startswith(HELD_DEPOSIT_PREFIX):
                    return
                yield int.from_bytes(key[-_INDEX_BYTES:]), decode_stored_deposit(data)
            first_key = rows[-1][0] + b"\x00"

    def read_deposit(self, voter_index: int) -> Deposit | None:
        """Return the voter's deposit, or None if it has no row or a corrupt one."""
        for changes in (self._changes, *reversed(self._transactions)):
            if voter_index in changes:
                return changes[voter_index]
        data = self._context.storage.get(Table.EVIDENCE, _build_key(voter_index))
        return None if data is None else decode_stored_deposit(data)

    def set_deposit(self, voter_index: int, deposit: Deposit | None) -> None:
        """Replace the voter's row on the next tick, or delete it if `deposit` is None."""
        self._changes[voter_index] = deposit
        self._timer.start()

    def _write_changes(self) -> None:
        changes, self._changes = self._changes, {}
        if self._context.state.is_finished:
            return  # The rows are erased, and no share may follow.
        writes: list[Put | DeleteRange] = []
        for voter_index, deposit in changes.items():
            key = _build_key(voter_index)
            if deposit is None:
                writes.append(DeleteRange(Table.EVIDENCE, key, key))
            else:
                writes.append(Put(Table.EVIDENCE, key, encode(deposit)))
        self._transactions.append(changes)
        self._context.storage.write(writes, self._forget_transaction)

    def _forget_transaction(self) -> None:
        self._transactions.popleft()


def _build_key(voter_index: int) -> bytes:
    return HELD_DEPOSIT_PREFIX + voter_index.to_bytes(_INDEX_BYTES)
