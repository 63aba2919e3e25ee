"""Evaluates the servers' answers: versions, clocks, peer links, conditions and trustees."""

from collections import Counter
from collections.abc import Iterator, Sequence
from importlib.metadata import version

from ruvera.api.responses import CERTIFICATE_BLOCKER_CODES
from ruvera.deployment.findings import Finding
from ruvera.deployment.server_probe import ServerProbe
from ruvera.election.manifest import Manifest

MAX_CLOCK_OFFSET_S = 2.0
# A running trustee contacts each server every 5 s.
MAX_TRUSTEE_CONTACT_AGE_S = 30.0


def check_servers(manifest: Manifest, probes: Sequence[ServerProbe]) -> Iterator[Finding]:
    """Yield the faults that `probes` show."""
    if probes:
        yield from _check_versions(probes)
        yield from _check_clocks(probes)
        yield from _check_peer_links(probes)
        yield from _check_conditions(probes)
        yield from _check_trustees(manifest, probes)


def _check_versions(probes: Sequence[ServerProbe]) -> Iterator[Finding]:
    ((common_version, _),) = Counter(probe.status.version for probe in probes).most_common(1)
    for probe in probes:
        if probe.status.version != common_version:
            message = f"release is {probe.status.version}, but most servers run {common_version}"
            yield Finding("version_mismatch", message, (probe.name,))
    if common_version != (local_version := version("ruvera-tally")):
        message = f"the servers run release {common_version}, and this computer {local_version}"
        yield Finding("local_version_mismatch", message, severity="warning")


def _check_clocks(probes: Sequence[ServerProbe]) -> Iterator[Finding]:
    for probe in probes:
        if (offset_s := max(probe.min_offset_s, -probe.max_offset_s)) > MAX_CLOCK_OFFSET_S:
            relation = "ahead of" if probe.min_offset_s > 0 else "behind"
            message = f"clock is {offset_s:.0f} s {relation} this computer's; synchronize both"
            yield Finding("clock_offset", message, (probe.name,))
        elif max(probe.max_offset_s, -probe.min_offset_s) > MAX_CLOCK_OFFSET_S:
            message = f"the answer was too slow to bound the clock to {MAX_CLOCK_OFFSET_S:g} s"
            yield Finding("clock_unknown", message, (probe.name,), "warning")


def _check_peer_links(probes: Sequence[ServerProbe]) -> Iterator[Finding]:
    for probe in probes:
        if probe.connected_peer_count < len(probes) - 1:
            message = (
                f"connected to {probe.connected_peer_count} of the {len(probes) - 1} other "
                "reachable servers; open each peer_port to all servers"
            )
            yield Finding("peers_disconnected", message, (probe.name,))


def _check_conditions(probes: Sequence[ServerProbe]) -> Iterator[Finding]:
    for probe in probes:
        if probe.status.phase == "cancelled" or probe.status.period in ("grace", "closed"):
            message = "the election is cancelled or past its closing time, so nobody can vote"
            yield Finding("election_ended", message, (probe.name,))
        for blocker in probe.status.blocker_details:
            message = blocker.message.removeprefix(f"{probe.name}: ")
            yield Finding(blocker.code, message, (probe.name,))
        for warning in probe.status.warnings:
            # The affected server reports these as its own blockers.
            if warning.code not in CERTIFICATE_BLOCKER_CODES:
                yield Finding(warning.code, warning.message, severity="warning")


def _check_trustees(manifest: Manifest, probes: Sequence[ServerProbe]) -> Iterator[Finding]:
    status = max((probe.status for probe in probes), key=lambda item: item.ledger_size or 0)
    # A trustee deals only after its backup is proved, and the key needs every dealing.
    are_keys_proved = manifest.has_trustee_key and status.phase not in (None, "key_generation")
    for name in (trustee.name for trustee in manifest.trustees):
        ages_s = [
            probe.trustee_contacts.ages_s[name]
            for probe in probes
            if name in probe.trustee_contacts.ages_s
        ]
        if not ages_s and not are_keys_proved:
            message = "no server has had contact since its start; run `ruvera trustee run` once"
            yield Finding("trustee_unseen", message, (name,))
        elif not ages_s or min(ages_s) > MAX_TRUSTEE_CONTACT_AGE_S:
            message = "`ruvera trustee run` is not running; deposits need it after the close"
            yield Finding("trustee_stopped", message, (name,), "warning")
        if status.phase == "key_generation" and name in status.awaited_key_trustees:
            message = (
                "the key part is missing; run `ruvera trustee prove-backup`, and keep "
                "`ruvera trustee run` running"
            )
            yield Finding("trustee_key_missing", message, (name,))
