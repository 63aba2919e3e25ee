"""A slow or stalled store delays frames, and never loses the order of its writes."""

import asyncio
import errno
import os
import threading
import time
from pathlib import Path
from unittest.mock import Mock

import pytest

from ruvera.client.state_store import MemoryStateStore, open_file_store
from ruvera.client.state_writer import StateWriter
from ruvera.client.voter import VoterClient
from ruvera.election.files import create_file
from ruvera.errors import InputError, RuveraError
from ruvera.protocol import frames
from ruvera.protocol.device_state import decode_device_state
from ruvera.serialization import encode
from tests.client.mock_network import MockConnection, MockNetwork
from tests.support.clusters import ScriptedCluster, create_open_ledger, create_welcome, start_voters


class SlowStore(MemoryStateStore):
    def save(self, state):
        time.sleep(0.05)
        super().save(state)


@pytest.fixture
def network():
    ledger = create_open_ledger()
    ledger.count_ballots(range(10))
    return MockNetwork(ledger)


@pytest.mark.parametrize("first_frame", ["roster", "welcome", "invalid"])
async def test_no_frame_precedes_the_write_of_its_state(network, first_frame):
    class CheckedConnection(MockConnection):
        async def send(self, frame):
            await super().send(frame)
            attempt = decode_device_state(store.state).attempt
            match self.sent[-1]:
                case frames.Hello(join=join):
                    assert attempt.join == join
                case frames.Deal() as deal:
                    assert attempt.seat.deal == deal

    cluster = ScriptedCluster(start_voters(network.ledger, range(10)))
    store = SlowStore(cluster.members[1].state if first_frame == "roster" else None)
    replies = {
        "roster": cluster.roster,
        "welcome": create_welcome(network.ledger),
        "invalid": frames.Poll(cluster.cluster_id),
    }
    script, sent = [replies[first_frame], network.counted], []
    client = network.create_client(
        lambda _: CheckedConnection(script, 0, sent=sent), store, first_frame != "welcome"
    )
    assert (await client.cast(None if first_frame == "roster" else 0)).receipt
    assert len(sent) >= 2 and decode_device_state(store.state).receipt


def test_failed_last_write_does_not_hide_the_receipt(network, caplog):
    class FullDiskStore(MemoryStateStore):
        def save(self, state):
            if decode_device_state(state).receipt:
                raise OSError("No space left on device")

    assert network.cast_ballot(lambda _: MockConnection([network.counted]), FullDiskStore()).receipt
    assert "cannot save the device state: No space" in caplog.text


@pytest.mark.parametrize("is_space_freed", [False, True])
def test_failed_writes_leave_no_choice_after_the_receipt(
    network, tmp_path, monkeypatch, is_space_freed
):
    def create_file_on_full_disk(*arguments, **options):
        if is_space_freed and not store.path.stat().st_size:
            return create_file(*arguments, **options)
        raise OSError(errno.ENOSPC, "No space left on device")

    def fill_disk_and_connect(_server):
        assert decode_device_state(store.load()).encrypted_choice
        monkeypatch.setattr("ruvera.client.state_store.create_file", create_file_on_full_disk)
        return MockConnection([network.counted])

    with open_file_store(tmp_path, network.ledger.manifest, 0) as store:
        assert network.cast_ballot(fill_disk_and_connect, store).receipt
        if is_space_freed:
            assert decode_device_state(store.load()).receipt
        else:
            assert [path.read_bytes() for path in store.path.parent.iterdir()] == [b""]


class DepositConnection(MockConnection):
    """Requests a deposit, and answers only that with the frames of `script`."""

    has_requested = False

    async def receive(self):
        if not self.has_requested:
            self.has_requested = True
            return encode(frames.DepositRequest(True))
        assert self.sent[0].deposit_kind is frames.DepositKind.EXCLUSIVE
        assert self.sent[-1].public.is_exclusive
        return await super().receive()


def test_full_disk_without_a_state_directory_ends_in_a_deposit(network, tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "mkdir", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    with open_file_store(tmp_path, network.ledger.manifest, 0) as store:
        assert network.cast_ballot(lambda _: DepositConnection([network.counted]), store).receipt


async def test_stalled_write_ends_in_a_deposit_and_stores_no_choice(network, monkeypatch, caplog):
    class StalledStore(MemoryStateStore):
        def save(self, state):
            has_deposited.wait(60)
            states.append(decode_device_state(state))

    def record_close(client):
        has_deposited.set()
        return close_client(client)

    has_deposited, states, close_client = threading.Event(), [], VoterClient.close
    monkeypatch.setattr("ruvera.client.voter.WRITE_TIMEOUT_S", 0.05)
    monkeypatch.setattr(VoterClient, "close", record_close)
    client = network.create_client(
        lambda _: DepositConnection([network.counted], 0), StalledStore()
    )
    await client.open()
    assert (await client.cast(0)).receipt
    assert "does not finish in 0.05 s; this ballot is deposited" in caplog.text
    assert states[-1].receipt and not any(state.encrypted_choice for state in states)


async def test_write_that_failed_before_the_cast_does_not_end_it(network):
    class FailingStore(MemoryStateStore):
        def save(self, state):
            if errors:
                raise errors.pop()
            super().save(state)

    errors = [OSError("No space left on device")]
    client = network.create_client(lambda _: MockConnection([network.counted]), FailingStore())
    await client.open()
    await asyncio.wait([client._task])
    assert (await client.cast(0)).receipt


def test_resume_repeats_a_failed_last_write(network):
    class FullDiskStore(MemoryStateStore):
        def save(self, state):
            if decode_device_state(state).receipt and network.clock.now_s < 60:
                raise OSError("No space left on device")
            super().save(state)

    async def cast_and_resume():
        await client.cast(0)
        network.clock.now_s += 60
        return await client.cast(None)

    store = FullDiskStore()
    client = network.create_client(lambda _: MockConnection([network.counted]), store)
    assert network.run_coroutine(cast_and_resume()).receipt
    assert decode_device_state(store.state).receipt


async def test_slow_write_of_an_earlier_client_does_not_overwrite_a_later_one():
    class SlowFirstStore(MemoryStateStore):
        def save(self, state):
            time.sleep(0.1 if state == b"first" else 0)
            super().save(state)

    store = SlowFirstStore()
    writers = {state: StateWriter(store) for state in (b"first", b"second")}
    for state, writer in writers.items():
        writer.start_write(state)
    for writer in writers.values():
        await writer.wait_until_durable()
    assert store.state == b"second"


async def test_stalled_write_keeps_the_lock_of_a_closed_store(network, tmp_path, monkeypatch):
    has_stalled, has_ended, manifest = threading.Event(), threading.Event(), network.ledger.manifest
    monkeypatch.setattr(os, "fsync", lambda _: has_stalled.set() or has_ended.wait(60))
    with open_file_store(tmp_path, manifest, 0) as store:
        writer = StateWriter(store)
        writer.start_write(b"stalled")
        writer.start_write(b"queued")
        assert has_stalled.wait(60)
    with pytest.raises(InputError, match="another process"), open_file_store(tmp_path, manifest, 0):
        pass
    has_ended.set()
    with pytest.raises(RuveraError, match="is closed"):
        await writer.wait_until_durable()
    with open_file_store(tmp_path, manifest, 0) as store:
        assert store.load() == b"stalled"
