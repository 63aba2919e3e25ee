"""Fetches, verifies and stores each deposit that awaits a subtotal.

The ledger's attestations count for nothing here. A deposit is verified against the roll and the
officer's amendments, so the servers cannot invent a voter. Shares stay encrypted on the disk.

It also keeps the other trustees' shares, which it cannot decrypt. If the servers lose a deposit,
one trustee can then supply it to all, so no deposit stays usable for only some honest trustees.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from ruvera.api.trustee_messages import MAX_DEPOSIT_BATCH_COUNT
from ruvera.client.failover import UnreachableError
from ruvera.crypto.commitments import Opening
from ruvera.crypto.group import Point
from ruvera.election.electorate import Electorate
from ruvera.election.manifest import ServerInfo
from ruvera.errors import InvariantError, VerificationError
from ruvera.ledger.pending_deposits import RecordedDeposit
from ruvera.ledger.state import ElectionState
from ruvera.protocol.deposit import (
    compute_deposit_digest,
    get_encrypted_share,
    verify_deposit_shares,
    verify_public_deposit,
)
from ruvera.protocol.deposit_shares import create_void_proof, open_share
from ruvera.protocol.frames import Deposit
from ruvera.runtime import EraseRange, Put, Storage, Table
from ruvera.serialization import Decoder, encode
from ruvera.trustee.context import TrusteeContext
from ruvera.trustee.ledger_copy import wait_for_callback
from ruvera.trustee.network import ServerRotation

WORKER_COUNT = 4
# After this time, a batch no longer delays newer deposits, and is retried without a timeout.
FIRST_ATTEMPT_TIMEOUT_S = 5.0
RETRY_DELAY_S = 5.0
# Five minutes of attempts, in each of which a quorum answered without the deposit.
MAX_DENIAL_COUNT = 60

_KEY_PREFIX = b"trustee/deposit/"
_decode_deposit = Decoder[Deposit](Deposit, "stored deposit").decode


class HeldDeposit(NamedTuple):
    """A verified deposit. It has this trustee's `share`, or the proof that it is invalid."""

    share: Opening | None
    void_proof: bytes | None = None


def read_stored_deposit(storage: Storage, digest: bytes) -> Deposit | None:
    """Return the deposit with `digest`. A row with only this trustee's share counts as none."""
    if (data := storage.get(Table.CACHE, _KEY_PREFIX + digest)) is not None:
        with suppress(VerificationError):
            return _decode_deposit(data)
    return None


def erase_stored_shares(storage: Storage) -> None:
    """Delete every stored deposit. Until the result, a recovery can revive any of them."""
    storage.write([EraseRange(Table.CACHE, _KEY_PREFIX, _KEY_PREFIX + b"\xff" * 32)])


class DepositCopy:
    """Serves one branch of the ledger. `held_deposits` are durable, and keyed by number."""

    def __init__(
        self, context: TrusteeContext, state: ElectionState, on_progress: Callable[[], None]
    ) -> None:
        self.held_deposits: dict[int, HeldDeposit] = {}
        self._context = context
        self._state = state
        self._on_progress = on_progress
        self._rotation = ServerRotation(context.manifest, context.rng)
        self._numbers: set[int] = set()
        self._new_deposits = asyncio.Queue[RecordedDeposit]()
        self._failed_deposits: list[RecordedDeposit] = []
        self._denial_counts = Counter[int]()
        self._denied_numbers: set[int] = set()

    def is_unobtainable(self, number: int) -> bool:
        """Return whether the servers have denied the deposit for five minutes without progress."""
        return self._denial_counts[number] >= MAX_DENIAL_COUNT

    def replace_deposits(self, deposits: Iterable[RecordedDeposit]) -> None:
        """Fetch the new ones of `deposits` in this order, and forget all others."""
        previous_numbers, self._numbers = self._numbers, set()
        for deposit in deposits:
            self._numbers.add(deposit.number)
            if deposit.number not in previous_numbers:
                self._new_deposits.put_nowait(deposit)
        for number in previous_numbers - self._numbers:
            self.held_deposits.pop(number, None)
            self._denied_numbers.discard(number)
            del self._denial_counts[number]

    async def fetch_forever(self) -> None:
        """Fetch the queued deposits until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for _ in range(WORKER_COUNT):
                tasks.create_task(self._fetch_new_deposits())
            tasks.create_task(self._retry_failed_deposits())

    async def _fetch_new_deposits(self) -> None:
        queue = self._new_deposits
        while True:
            deposits = [await queue.get()]
            while len(deposits) < MAX_DEPOSIT_BATCH_COUNT and not queue.empty():
                deposits.append(queue.get_nowait())
            for deposit in deposits:
                await self._load_deposit(deposit)
            with suppress(TimeoutError):
                async with asyncio.timeout(FIRST_ATTEMPT_TIMEOUT_S):
                    await self._fetch_deposits(deposits)
            self._failed_deposits += self._list_missing(deposits)

    async def _retry_failed_deposits(self) -> None:
        while True:
            await asyncio.sleep(RETRY_DELAY_S)
            deposits, self._failed_deposits = self._failed_deposits, []
            for start in range(0, len(deposits), MAX_DEPOSIT_BATCH_COUNT):
                await self._fetch_deposits(deposits[start : start + MAX_DEPOSIT_BATCH_COUNT])
            self._failed_deposits += self._list_missing(deposits)

    def _list_missing(self, deposits: Iterable[RecordedDeposit]) -> list[RecordedDeposit]:
        return [
            deposit
            for deposit in deposits
            if deposit.number in self._numbers and deposit.number not in self.held_deposits
        ]

    async def _load_deposit(self, deposit: RecordedDeposit) -> None:
        if (item := read_stored_deposit(self._context.storage, deposit.digest)) is not None:
            with suppress(VerificationError):
                self._hold_deposit(deposit, self._verify_deposit(deposit, item))
            await asyncio.sleep(0)

    async def _fetch_deposits(self, deposits: list[RecordedDeposit]) -> None:
        """Ask one server after another, until none has more of `deposits`."""
        manifest = self._context.manifest
        while deposits := self._list_missing(deposits):
            holder_names = {manifest.servers[index].name for index in deposits[0].holders}
            answering_names: set[str] = set()
            try:
                _, results = await self._rotation.run_request(
                    self._rotation.list_servers(holder_names),
                    partial(self._fetch_from_server, deposits, answering_names),
                )
            except UnreachableError:
                if len(answering_names) >= manifest.quorum:
                    numbers = [item.number for item in self._list_missing(deposits)]
                    self._denial_counts.update(numbers)
                    self._denied_numbers.update(numbers)
                return
            rows = [
                Put(Table.CACHE, _KEY_PREFIX + deposit.digest, encode(item))
                for deposit, item, _ in results
            ]
            await wait_for_callback(partial(self._context.storage.write, rows))
            for deposit, _, held in results:
                self._hold_deposit(deposit, held)

    async def _fetch_from_server(
        self, deposits: list[RecordedDeposit], answering_names: set[str], server: ServerInfo
    ) -> list[tuple[RecordedDeposit, Deposit, HeldDeposit]] | None:
        """Return what `server` adds to the held deposits, or None if that is nothing."""
        manifest, digests = self._context.manifest, [deposit.digest for deposit in deposits]
        items = {
            compute_deposit_digest(manifest.digest, item.public): item
            for item in await self._context.network.fetch_deposits(server, digests)
        }
        answering_names.add(server.name)
        results = []
        for deposit in deposits:
            if (item := items.get(deposit.digest)) is None:
                continue
            # The digest omits `signature` and `shares`, so `server` alone may be at fault.
            with suppress(VerificationError):
                results.append((deposit, item, self._verify_deposit(deposit, item)))
        return results or None

    def _hold_deposit(self, deposit: RecordedDeposit, held: HeldDeposit) -> None:
        if deposit.number in self._numbers:
            if deposit.number in self._denied_numbers:
                # The servers are regaining lost deposits, which can take long for a backlog.
                self._denial_counts.clear()
            self.held_deposits[deposit.number] = held
            self._on_progress()

    def _verify_deposit(self, deposit: RecordedDeposit, item: Deposit) -> HeldDeposit:
        """Raise VerificationError unless the voter's current key made what the ledger records."""
        context, public, election_key = self._context, item.public, self._get_election_key()
        manifest, voter_index = context.manifest, public.join.header.voter_index
        if (voter_index, public.is_exclusive) != (deposit.voter_index, deposit.is_exclusive):
            raise VerificationError(f"deposit {deposit.number} differs from the ledger's summary")
        voter_key = Electorate(context.roll, self._state.amendments).get_public_key(voter_index)
        verify_public_deposit(manifest, election_key, public, voter_key)
        verify_deposit_shares(manifest, item)
        encrypted_share = get_encrypted_share(manifest, item, context.index)
        arguments = (context.index, context.identity.exchange_key, encrypted_share)
        share = open_share(manifest, election_key, public, *arguments)
        if share is None:
            return HeldDeposit(None, create_void_proof(manifest, public, *arguments, context.rng))
        return HeldDeposit(share)

    def _get_election_key(self) -> Point:
        if self._state.election_key is None:
            raise InvariantError("the ledger has a deposit, but no election key")
        return self._state.election_key
