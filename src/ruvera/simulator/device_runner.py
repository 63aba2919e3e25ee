"""Runs one trace row through the real client."""

import asyncio
import time
from collections.abc import Coroutine
from contextlib import suppress
from itertools import pairwise

from ruvera.client.failover import cancel_tasks
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import CastProgress, VoterClient
from ruvera.crypto.group import Point
from ruvera.election.entries import SubtotalCommitted, decode_entry
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import Receipt
from ruvera.errors import InvariantError
from ruvera.protocol.device import Device
from ruvera.protocol.outcome import CastResult
from ruvera.simulator.behaviors import DEVICE_CLASSES
from ruvera.simulator.checker import StoredBallot
from ruvera.simulator.election_setup import derive_credential
from ruvera.simulator.history import DeviceHistory
from ruvera.simulator.link import DeviceLink, DeviceVanishedError
from ruvera.simulator.report import CastTimeline, DeviceRecord
from ruvera.simulator.tasks import sleep_until
from ruvera.simulator.workload import MIN_SLOW_RTT_MS, TraceRow, parse_choice

# A member who stays this long is promised a receipt or the proof of a deposit.
_MIN_STAY_S = 3
_MIN_STAY_ROUND_TRIP_COUNT = 6
STEPS_BY_LAST_FRAME = {
    "hello": "connect",
    "roster": "join",
    "proposal": "deal",
    "certificate": "confirm",
    "counted": "commit",
}


async def run_device(
    manifest: Manifest, election_key: Point, seed: int, row_index: int, row: TraceRow
) -> DeviceRecord:
    """Start the device of `row` now, and cast at its `arrival_s` after the opening time."""
    start_s = manifest.opens_at_s
    link = DeviceLink(row.rtt_ms / 1000, row.vanish_at)
    store = MemoryStateStore()
    deposit_s: float | None = None

    def record_deposit(progress: CastProgress) -> None:
        nonlocal deposit_s
        if deposit_s is None and progress.deposit_proof is not None:
            deposit_s = round(time.time() - start_s, 4)

    def create_client() -> VoterClient:
        return VoterClient(
            manifest,
            election_key,
            derive_credential(seed, row.voter_index),
            store,
            region=row.region % len(manifest.region_names),
            connector=link.connect,
            device_class=DEVICE_CLASSES[row.behavior],
            on_progress=record_deposit,
        )

    client = create_client()
    _open_ballot_at(client.device, start_s + row.start_s)
    result: CastResult | None = None
    if row.reading_s is not None:
        await client.open()
    await sleep_until(start_s + row.arrival_s)
    lateness_s = time.time() - start_s - row.arrival_s
    with suppress(DeviceVanishedError):
        cast = client.cast(parse_choice(row.choice))
        result = await run_until_departure(cast, link, row.leave_after_s)
    await client.close()
    has_vanished, return_s = result is None, None
    has_left_late = row.vanish_at is None and (row.leave_after_s or 0) >= (
        _MIN_STAY_S + _MIN_STAY_ROUND_TRIP_COUNT * link.round_trip_s
    )
    if has_vanished and row.return_after_s is not None:
        await asyncio.sleep(row.return_after_s)
        client, return_s = create_client(), round(time.time() - start_s, 4)
        result = await client.cast(None)
    ballot = extract_ballot(result.receipt) if result and result.receipt else None
    history = DeviceHistory(
        row_index=row_index,
        voter_index=row.voter_index,
        choice=row.choice,
        behavior=row.behavior,
        cast_s=row.arrival_s,
        finish_s=round(time.time() - start_s, 4),
        vanished=has_vanished,
        outcome=result.outcome.value if result else "vanished",
        cluster_id=ballot.cluster_id if ballot else None,
        commitments=[digest.hex() for digest in client.device.commitment_digests],
        reason=result.reason if result else "vanished",
        return_s=return_s,
        deposit_s=deposit_s,
    )
    return DeviceRecord(
        history=history,
        ballot=ballot,
        is_cold=row.reading_s is None,
        is_slow=row.rtt_ms >= MIN_SLOW_RTT_MS,
        is_cast_in_time=start_s + row.arrival_s < manifest.closes_at_s,
        has_stayed=not has_vanished or has_left_late,
        lateness_s=lateness_s,
        is_started_after_grace=start_s + row.arrival_s + lateness_s
        >= manifest.closes_at_s + manifest.grace_s,
        step_durations_s=_compute_step_durations(history, link, start_s),
        connection_count=link.connection_count,
        frame_count=link.frame_count,
        byte_count=link.byte_count,
        share_sample=link.share_sample,
        timeline=_build_timeline(history, link, start_s, lateness_s),
        frame_times_s={
            tag: round(time_s - start_s, 2) for tag, time_s in link.frame_times_s.items()
        }
        if has_vanished
        else {},
    )


async def run_until_departure(
    cast: Coroutine[None, None, CastResult], link: DeviceLink, leave_after_s: float | None
) -> CastResult | None:
    """Return the result of `cast`, or go silent and return None after `leave_after_s`."""
    if leave_after_s is None:
        return await cast
    task = asyncio.create_task(cast)
    try:
        await asyncio.wait([task], timeout=leave_after_s)
        return task.result() if task.done() else None
    finally:
        if not task.done():
            link.silence_connections()
            await cancel_tasks([task], None)


def _open_ballot_at(device: Device, time_s: float) -> None:
    """Record that the voter began at the trace's `time_s`, however late the driver is."""
    wall_clock = device.wall_clock
    device.wall_clock = lambda: min(time_s, wall_clock())
    device.open()
    device.wall_clock = wall_clock


def extract_ballot(verified_receipt: Receipt) -> StoredBallot:
    """Return the ballot that a receipt names, without the cost of verifying it again."""
    entry = decode_entry(verified_receipt.entry.payload)
    if not isinstance(entry, SubtotalCommitted):
        raise InvariantError("the client accepted a receipt whose entry is not a subtotal")
    digest = entry.subtotal.get_commitment_digest(verified_receipt.voter_index)
    return StoredBallot(entry.subtotal.cluster_id.hex(), digest.hex())


def _compute_step_durations(
    history: DeviceHistory, link: DeviceLink, start_s: float
) -> dict[str, float]:
    """Return the duration of each step, for a device that completed all of them in one attempt."""
    has_all_frames = STEPS_BY_LAST_FRAME.keys() <= link.frame_times_s.keys()
    if history.vanished or len(history.commitments) != 1 or not has_all_frames:
        return {}
    times_s = [start_s + history.cast_s, *(link.frame_times_s[tag] for tag in STEPS_BY_LAST_FRAME)]
    durations_s = (end_s - begin_s for begin_s, end_s in pairwise(times_s))
    return dict(zip(STEPS_BY_LAST_FRAME.values(), durations_s, strict=True))


def _build_timeline(
    history: DeviceHistory, link: DeviceLink, start_s: float, lateness_s: float
) -> CastTimeline | None:
    if history.vanished or history.behavior != "honest":
        return None
    end_times_s = (link.frame_times_s.get(tag) for tag in STEPS_BY_LAST_FRAME)
    return CastTimeline(
        cast_s=round(history.cast_s, 1),
        latency_ms=round(1000 * (history.finish_s - history.cast_s)),
        lateness_ms=round(1000 * lateness_s),
        round_trip_ms=round(1000 * link.round_trip_s),
        server_name=link.last_server_name,
        attempt_count=len(history.commitments),
        connection_count=link.connection_count,
        has_deposited=history.deposit_s is not None,
        step_ends_ms=[
            None if end_s is None else round(1000 * (end_s - start_s - history.cast_s))
            for end_s in end_times_s
        ],
    )
