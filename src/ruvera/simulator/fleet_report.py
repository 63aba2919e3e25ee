"""Partial reports of a fleet, and their merge into one verdict and summary.

No machine sees all histories. Each shard adds up a hash of every ballot that its devices got
counted, the observer does the same for the stored subtotals, and the two sums must be equal.
"""

import gzip
import zlib
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from ruvera.crypto.hashing import hash_fields
from ruvera.election.files import decode_versioned_json
from ruvera.errors import InputError
from ruvera.simulator.checker import PROMISES, StoredBallot, Violation, check_tally
from ruvera.simulator.history import write_json
from ruvera.simulator.output import FLEET_REPORT_FILE, create_output_directory
from ruvera.simulator.report import (
    CastTimeline,
    DeviceReport,
    ServerReport,
    add_counts,
    merge_device_reports,
)
from ruvera.simulator.summary import Summary, write_summary
from ruvera.simulator.workload import Shard

FLEET_PROMISES = PROMISES | {"P2": "no commitment repeats (the servers' files were not read)"}

FLEET_REPORT_VERSION = 1
_CHECKSUM_MODULUS = 2**256


class ShardReport(msgspec.Struct, tag="shard"):
    """One shard's measurements, and the `count_selections` of its counted devices.

    `timelines` is an even sample of its connected honest devices.
    """

    shard: Shard
    devices: DeviceReport
    counted_choices: dict[int, int]
    timelines: list[CastTimeline] = msgspec.field(default_factory=list)


class ObserverReport(msgspec.Struct, tag="observer"):
    """The observer's measurements. A report of release 0.4.0 or earlier has no `quorum`."""

    servers: ServerReport
    quorum: int | None = None


class FleetReport(msgspec.Struct, kw_only=True):
    """The content of report.json.gz. The digest and the checksum are hexadecimal."""

    version: int = FLEET_REPORT_VERSION
    manifest_digest: str
    ballot_checksum: str
    violations: list[Violation]
    content: ShardReport | ObserverReport


def compute_ballot_checksum(ballots: Mapping[int, StoredBallot]) -> str:
    """Return a checksum of `ballots` that is additive over disjoint sets."""
    return _add_checksums(
        hash_fields("fleet-ballot", voter_index, cluster_id.encode(), commitment.encode()).hex()
        for voter_index, (cluster_id, commitment) in ballots.items()
    )


def write_fleet_report(output_directory: Path, report: FleetReport) -> None:
    """Write report.json.gz."""
    (output_directory / FLEET_REPORT_FILE).write_bytes(gzip.compress(msgspec.json.encode(report)))


def read_fleet_reports(directories: Iterable[Path]) -> list[FleetReport]:
    """Return every report.json.gz below `directories`."""
    paths = {path.resolve() for root in directories for path in root.rglob(FLEET_REPORT_FILE)}
    return [_read_report(path) for path in sorted(paths)]


def merge_fleet_reports(reports: Sequence[FleetReport], output_directory: Path) -> Summary:
    """Check the count of the whole fleet, and write its summary, latency series and results."""
    shards = [item.content for item in reports if isinstance(item.content, ShardReport)]
    observers = [item.content for item in reports if isinstance(item.content, ObserverReport)]
    if (election_count := len({report.manifest_digest for report in reports})) != 1:
        raise InputError(
            f"expected {FLEET_REPORT_FILE} files of 1 election, found {election_count}"
        )
    if len(observers) != 1:
        raise InputError(f"expected 1 report of `ruvera fleet observe`, found {len(observers)}")
    _check_shards_complete([report.shard for report in shards])
    servers = observers[0].servers
    choices = Counter(add_counts(report.counted_choices for report in shards))
    violations = [violation for report in reports for violation in report.violations]
    violations.extend(check_tally(servers.results, choices))
    device_checksum, stored_checksum = (
        _add_checksums(item.ballot_checksum for item in reports if isinstance(item.content, kind))
        for kind in (ShardReport, ObserverReport)
    )
    if device_checksum != stored_checksum:
        description = (
            f"the ballots with receipts differ from the {servers.ballot_count} stored ballots"
        )
        violations += [Violation("P1", description), Violation("P7", description)]
    create_output_directory(output_directory)
    write_json(output_directory / "results.json", servers.results)
    devices = merge_device_reports([report.devices for report in shards])
    return write_summary(output_directory, devices, servers, violations, None, observers[0].quorum)


def _add_checksums(checksums: Iterable[str]) -> str:
    return f"{sum(int(checksum, 16) for checksum in checksums) % _CHECKSUM_MODULUS:064x}"


def _read_report(path: Path) -> FleetReport:
    try:
        data = gzip.decompress(path.read_bytes())
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise InputError(f"malformed {path}: {error}") from error
    return decode_versioned_json(data, FleetReport, FLEET_REPORT_VERSION, str(path))


def _check_shards_complete(shards: Sequence[Shard]) -> None:
    shard_count = max((shard.count for shard in shards), default=1)
    expected = Counter(f"{index}/{shard_count}" for index in range(shard_count))
    found = Counter(f"{shard.index}/{shard.count}" for shard in shards)
    if found != expected:
        raise InputError(
            f"expected one report for each of {shard_count} shards; "
            f"missing: {list(expected - found)[:20]}, extra: {list(found - expected)[:20]}"
        )
