"""Voters who use the production client, with every frame and result recorded."""

import asyncio
import time
from contextlib import suppress
from dataclasses import dataclass

from msgspec import msgpack
from msgspec.structs import replace

from ruvera.client.state_store import MemoryStateStore
from ruvera.client.transport import open_websocket
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import Credential
from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.outcome import Outcome
from tests.independent.history import Cast, Frame

REVOTE_DELAY_S = 3


@dataclass
class Voter:
    """`reading_s` is the time from `open` to `cast`, and 0 for a cold connection.

    The device vanishes instead of sending its first frame with `vanish_tag`, or `stay_s` after
    the cast.
    """

    credential: Credential
    reading_s: float = 0.0
    vanish_tag: str | None = None
    stay_s: float | None = None
    clock_offset_s: float = 0.0
    is_entitled: bool = True


class DeviceVanishedError(Exception):
    """Ends the cast of a voter with a `vanish_tag`."""


class RecordingConnection:
    def __init__(self, connection, server_name, cast, vanish_tag):
        self.close = connection.close
        self._connection = connection
        self._server_name = server_name
        self._cast = cast
        self._vanish_tag = vanish_tag

    async def send(self, frame):
        self._record_frame(frame, is_sent=True)
        await self._connection.send(frame)

    async def receive(self):
        frame = await self._connection.receive()
        self._record_frame(frame, is_sent=False)
        return frame

    def _record_frame(self, data, is_sent):
        record = Frame(time.time(), self._server_name, is_sent, "malformed")
        with suppress(VerificationError):
            frame = (
                frames.decode_device_frame(data) if is_sent else frames.decode_server_frame(data)
            )
            record.tag = frame.__struct_config__.tag
            record.cluster_id = getattr(frame, "cluster_id", None)
            if isinstance(frame, frames.Hello):
                record.sample = frame.join.header.signing_key
                record.exposure_count = frame.join.header.exposure_count
            elif isinstance(frame, frames.Deal):
                record.sample = frame.shares[:16]
            elif isinstance(frame, frames.Deposit):
                record.is_exclusive = frame.public.is_exclusive
                record.sample = frame.public.join.header.signing_key
            elif isinstance(frame, frames.Welcome):
                record.reserve_proof = frame.reserve_certificate
            elif isinstance(frame, frames.ReserveCertified):
                record.reserve_proof = frame.certificate
            elif isinstance(frame, frames.Deposited):
                record.entry = msgpack.decode(msgpack.encode(frame.entry))
            elif isinstance(frame, frames.Confirm):
                record.sample = frame.signature
            elif isinstance(frame, frames.Certificate):
                record.positions = list(frame.positions)
            elif isinstance(frame, frames.Roster):
                record.reserve_proof = frame.reserve_proof
                record.join_keys = b"".join(
                    member.header.voter_index.to_bytes(4) + member.header.signing_key
                    for member in frame.members
                )
                record.positions = [
                    position
                    for position, member in enumerate(frame.members, 1)
                    if member.header.voter_index == self._cast.voter_index
                ]
        if record.tag == self._vanish_tag:
            raise DeviceVanishedError
        self._cast.frames.append(record)


def draw_answer(question, rng):
    """Return the sorted option indexes of a random valid answer to `question`."""
    options = range(len(question.options))
    if (option := rng.choice(options)) in question.exclusive_options:
        return [option]
    others = [item for item in options if item not in question.exclusive_options]
    return sorted(rng.sample(others, rng.randint(question.min_choices, question.max_choices)))


async def run_voter(election, voter):
    """Cast, and obey each instruction to vote again, with a new random choice."""
    store, began_s = MemoryStateStore(), time.time()
    while await _cast_ballot(election, voter, store, began_s) is Outcome.VOTE_AGAIN:
        await asyncio.sleep(REVOTE_DELAY_S)


async def _cast_ballot(election, voter, store, began_s):
    manifest, rng = election.manifest, election.rng
    cast = Cast(
        voter.credential.voter_index,
        voter.credential.derive_signing_key(manifest.election_id).public_key,
        choice=[draw_answer(question, rng) for question in manifest.questions],
        is_entitled=voter.is_entitled and voter.vanish_tag is None,
        has_true_clock=voter.clock_offset_s == 0,
        began_s=began_s,
    )

    async def connect(server):
        port = rng.choice([server.port, election.duplicate_ports.get(server.port, server.port)])
        connection = await open_websocket(replace(server, port=port))
        return RecordingConnection(connection, server.name, cast, voter.vanish_tag)

    client = VoterClient(
        manifest,
        None,
        voter.credential,
        store,
        region=rng.randrange(len(manifest.region_names)),
        connector=connect,
        wall_clock=lambda: time.time() + voter.clock_offset_s,
    )
    earlier_digests = set(client.device.commitment_digests)
    try:
        if voter.reading_s:
            await client.open()
            await asyncio.sleep(voter.reading_s)
        cast.cast_s = time.time()
        election.history.casts.append(cast)
        async with asyncio.timeout(voter.stay_s):
            result = await client.cast(cast.choice)
    except (DeviceVanishedError, TimeoutError):
        cast.reason = "vanished"
        return None
    finally:
        cast.ended_s = time.time()
        cast.commitment_digests = list(set(client.device.commitment_digests) - earlier_digests)
        await client.close()
    cast.reason, cast.receipt = result.reason, msgpack.decode(msgpack.encode(result.receipt))
    return result.outcome
