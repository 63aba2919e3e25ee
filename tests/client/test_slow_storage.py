"""A slow or stalled store delays frames, and never loses the order of its writes."""

import asyncio
import os
import threading
import time

import pytest

from ruvera.client.state_store import MemoryStateStore, open_file_store
from ruvera.client.state_writer import StateWriter
from ruvera.errors import InputError, RuveraError
from ruvera.protocol import frames
from ruvera.protocol.device_state import decode_device_state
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
