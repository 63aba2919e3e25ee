"""The simulated clock, network and disk behave as the `Runtime` and `Storage` contracts say."""

import pytest

from ruvera.runtime import DeleteRange, Put, Runtime, Storage, Table
from ruvera.serialization import Index, Record
from tests.simulation.harness.world import START_WALL_TIME_S, Conditions, Disk, World


class Ping(Record, frozen=True, tag="ping"):
    number: Index


class Recorder:
    def __init__(self, runtime: Runtime, storage: Storage) -> None:
        self.runtime = runtime
        self.storage = storage
        self.numbers: list[int] = []
        runtime.subscribe(Ping, lambda sender, ping: self.numbers.append(ping.number))


def start_pair(
    seed: int = 0, conditions: Conditions | None = None
) -> tuple[World[Recorder], Recorder, Recorder]:
    world = World(seed, [0, 1], Recorder, conditions)
    for host in world.hosts:
        host.start()
    first, second = world.list_programs()
    return world, first, second


def transfer_numbers(seed: int, conditions: Conditions) -> list[int]:
    world, sender, receiver = start_pair(seed, conditions)
    for number in range(200):
        sender.runtime.send(1, Ping(number))
    world.run_for(5)
    return receiver.numbers


def test_link_is_fifo_without_faults() -> None:
    assert transfer_numbers(0, Conditions()) == list(range(200))


def test_faulty_link_loses_duplicates_and_reorders_reproducibly() -> None:
    conditions = Conditions(
        loss_probability=0.1, duplicate_probability=0.1, reorder_probability=0.1
    )
    numbers = transfer_numbers(1, conditions)
    first_copies = list(dict.fromkeys(numbers))
    assert len(first_copies) < min(200, len(numbers))
    assert first_copies != sorted(first_copies)
    assert numbers == transfer_numbers(1, conditions) != transfer_numbers(2, conditions)


def test_message_is_validated_by_the_receiver() -> None:
    world, sender, receiver = start_pair()
    sender.runtime.send(1, Ping(-1))
    world.run_for(1)
    assert receiver.numbers == []
    assert world.rejected_messages.total() == 1


def test_partition_blocks_one_direction_until_reverted() -> None:
    world, first, second = start_pair()
    unblock_links = world.block_links([0], [1])
    first.runtime.send(1, Ping(1))
    second.runtime.send(0, Ping(2))
    unblock_links()
    first.runtime.send(1, Ping(3))
    world.run_for(1)
    assert (first.numbers, second.numbers) == ([2], [3])


def test_pause_defers_messages_and_crash_cancels_timers() -> None:
    world, first, second = start_pair()
    first.runtime.send(1, Ping(1))
    first.runtime.call_later(0.5, lambda: first.numbers.append(9))
    world.hosts[0].crash()
    world.hosts[1].pause()
    with pytest.raises(TimeoutError):
        world.run_until(lambda: first.numbers or second.numbers, timeout_s=2)
    world.hosts[1].resume()
    assert second.numbers == [1]


def test_crash_keeps_synced_writes_and_a_prefix_of_the_others() -> None:
    surviving_counts = set()
    for seed in range(40):
        world, program, _ = start_pair(seed)
        program.storage.write([Put(Table.METADATA, b"0", b"0")])
        world.run_for(1)
        for key in (b"1", b"2"):
            program.storage.write([Put(Table.METADATA, key, key)])
        world.hosts[0].crash()
        world.run_for(1)
        values = world.hosts[0].disk.list_values(Table.METADATA)
        assert values == [b"0", b"1", b"2"][: len(values)]
        surviving_counts.add(len(values))
    assert surviving_counts == {1, 2, 3}


def test_snapshot_is_unaffected_by_a_later_range_delete() -> None:
    disk = Disk()
    disk.write([Put(Table.METADATA, key, key) for key in (b"d", b"a", b"c", b"b")])
    snapshot = disk.create_snapshot()
    disk.write([DeleteRange(Table.METADATA, b"b", b"c")])
    assert disk.scan(Table.METADATA, b"", 9) == [(b"a", b"a"), (b"d", b"d")]
    assert snapshot.scan(Table.METADATA, b"b", 2) == [(b"b", b"b"), (b"c", b"c")]


def test_clock_offset_changes_only_the_wall_clock() -> None:
    world, program, _ = start_pair()
    start_s = program.runtime.get_monotonic_s()
    world.hosts[0].clock_offset_s = -100
    world.run_for(2)
    assert program.runtime.get_wall_time_s() == START_WALL_TIME_S - 98
    assert program.runtime.get_monotonic_s() - start_s == pytest.approx(2)


@pytest.mark.parametrize("server_count", [6])
def test_partition_that_begins_with_the_step_to_the_close_leaves_every_server_the_time(election):
    election.world.run_for(10)
    election.schedule_close(5)
    election.world.isolate_servers([0, 1, 2])
    election.world.run_for(20)
    for node in election.list_honest_nodes():
        assert node.clock.get_time_until_close_s() == pytest.approx(-15, abs=1)
