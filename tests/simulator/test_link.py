"""Dropout and frame order on a simulated link."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from ruvera.serialization import encode
from ruvera.simulator.link import DeviceLink, DeviceVanishedError

SENT_FRAMES = [encode([tag]) for tag in ("hello", "present", "deal", "confirm", "release")]
RECEIVED_FRAMES = [
    encode([tag]) for tag in ("waiting", "roster", "proposal", "certificate", "counted")
]


async def exchange_frames(link: DeviceLink) -> None:
    connection = await link.connect(SimpleNamespace(name="server-0"))
    try:
        for frame in SENT_FRAMES:
            await connection.send(frame)
            await connection.receive()
    finally:
        await connection.close()
        for _ in range(50):
            await asyncio.sleep(0)


@pytest.fixture
def connection():
    return AsyncMock(**{"receive.side_effect": RECEIVED_FRAMES})


@pytest.mark.parametrize(
    ("vanish_at", "sent_count"), [(0, 0), (0.2, 1), (0.5, 3), (0.7, 4), (1, 5)]
)
async def test_device_vanishes_without_closing_its_socket(connection, vanish_at, sent_count):
    with pytest.raises(DeviceVanishedError):
        await exchange_frames(DeviceLink(0, vanish_at, AsyncMock(return_value=connection)))
    assert [call.args[0] for call in connection.send.await_args_list] == SENT_FRAMES[:sent_count]
    connection.close.assert_not_awaited()


async def test_connected_device_counts_all_frames_and_closes(connection):
    link = DeviceLink(0, None, AsyncMock(return_value=connection))
    await exchange_frames(link)
    assert (link.frame_count, link.byte_count) == (10, sum(map(len, SENT_FRAMES + RECEIVED_FRAMES)))
    connection.close.assert_awaited_once()
