"""The checks at the end of every simulated election."""

from collections import Counter
from collections.abc import Container
from functools import partial
from operator import sub

from msgspec.structs import replace

from ruvera.election.deposit_entries import DepositsRecorded
from ruvera.election.entries import ClusterOpened, GraceEnded, SubtotalCommitted
from ruvera.node.evidence.copies import read_evidence
from ruvera.protocol.evidence import encode_evidence, verify_evidence
from ruvera.runtime import Table
from ruvera.simulator.checker import Violation, check_history
from ruvera.simulator.device_runner import extract_ballot
from ruvera.simulator.history import DeviceHistory, ServerResult, StoredSubtotal
from tests.simulation.harness.election import SimulatedDevice, SimulatedElection
from tests.simulation.harness.uncounted_voters import UNEXPLAINED, classify_voters
from tests.simulation.harness.violations import ViolationError

RESULT_TIMEOUT_S = 60
EVIDENCE_REPAIR_TIMEOUT_S = 120
ERASURE_TIMEOUT_S = 60
# The largest error of a clock that counts as correct.
MAX_CLOCK_ERROR_S = 2.0
MAX_CLOCK_RATE = 1.02
# The threat model lets a client believe one gateway for this long after its deal.
PROMISED_RECENT_RECEIPT_S = 15


def wait_for_receipts(
    election: SimulatedElection, devices: list[SimulatedDevice], timeout_s: float = 300
) -> None:
    """Require a receipt on each honest device of `devices` that did not vanish permanently."""
    election.wait_for_devices(devices, timeout_s)
    for device in devices:
        if device.row.behavior == "honest" and device.result and not device.has_receipt:
            voter, reason = device.row.voter_index, device.result.reason
            raise ViolationError("liveness", f"voter {voter} got {reason}; expected a receipt")


def wait_for_receipts_or_deposits(
    election: SimulatedElection, devices: list[SimulatedDevice], timeout_s: float = 300
) -> None:
    """Also accept the proof of a deposit. `finish_election` requires that it is then counted."""
    election.wait_until(
        lambda: all(item.finish_s is not None or item.deposit_s is not None for item in devices),
        timeout_s,
        "result or deposit for every device",
    )
    wait_for_receipts(election, [item for item in devices if item.deposit_s is None], 0)


def check_grace(election: SimulatedElection) -> float:
    """Check that the grace was not cut short and that no ballot entered later. Return its end."""
    entries = [item[:2] for item in election.ledger.entries if item[2].is_accepted]
    end_index = next(i for i, (_, entry) in enumerate(entries) if isinstance(entry, GraceEnded))
    if any(isinstance(entry, ClusterOpened) for _, entry in entries[end_index:]):
        raise ViolationError("grace", "a cluster was opened after GraceEnded")
    if any(isinstance(entry, DepositsRecorded) for _, entry in entries[end_index:]):
        raise ViolationError("grace", "a deposit was recorded after GraceEnded")
    end_s = entries[end_index][0]
    min_duration_s = election.manifest.grace_s / MAX_CLOCK_RATE - MAX_CLOCK_ERROR_S
    if end_s - election.close_s < min_duration_s:
        raise ViolationError("grace", f"it ended after {end_s - election.close_s:.1f} s")
    return end_s


def finish_election(
    election: SimulatedElection,
    timeout_s: float = RESULT_TIMEOUT_S,
    absent_voters: Container[int] = (),
) -> Counter[str]:
    """Close the election, wait for the result on every server, and check the whole history.

    Return the uncounted voters by cause. Each needs a known limit, unless it has no proof of a
    deposit and is one of `absent_voters`.
    """
    world = election.world
    if election.close_s > world.now_s:
        election.schedule_close()
    results = _wait_for_results(election, election.manifest.grace_s + timeout_s)
    check_device_histories(election, results)
    election.time.check_ticks()
    check_grace(election)
    for entry in election.ledger.subtotals:
        check_evidence(election, entry)
    # A malicious server can put the encrypted shares that it relays into an entry of its own.
    tables = [item for item in Table if item is not Table.LOG or not election.malicious_servers]
    disks = (disk for host in election.list_honest_hosts() for disk in host.list_disks())
    election.privacy.check_disks(disks, tables)
    election.deposits.check_sums()
    election.wait_until(
        lambda: not election.deposits.has_stored_shares(tables), ERASURE_TIMEOUT_S, "share erasure"
    )
    causes = classify_voters(election)
    election.timely_voter_counts = Counter(causes.values())
    voters = [voter for voter, cause in causes.items() if cause == UNEXPLAINED]
    devices = [*election.devices, *election.reserve_devices]
    depositors = {item.row.voter_index for item in devices if item.deposit_s is not None}
    voters = [voter for voter in voters if voter in depositors or voter not in absent_voters]
    if voters:
        raise ViolationError("liveness", f"voters {voters} stayed, but are not counted")
    return Counter(cause for cause in causes.values() if cause != "counted")


def check_device_histories(election: SimulatedElection, results: list[ServerResult]) -> None:
    """Wait for every device, and check what each was told against the subtotals and `results`."""
    election.wait_for_devices(election.devices)
    election.outcomes.check_denials(election.ledger.subtotals, partial(_is_reversible, election))
    devices = [*election.devices, *election.reserve_devices]
    histories = [_build_history(index, device) for index, device in enumerate(devices)]
    violations = check_history(
        [_erase_exempt_outcome(election, item) for item in histories],
        [_build_stored_subtotal(entry) for entry in election.ledger.subtotals],
        results,
        election.close_s - MAX_CLOCK_ERROR_S,
    )
    if not results:
        violations.remove(Violation("P6", "no server's result was recorded"))
    if violations:
        raise ViolationError(violations[0].promise, violations[0].description)


def _is_reversible(
    election: SimulatedElection, voter: int, cluster_id: bytes, outcome_s: float
) -> bool:
    """Return whether a recovery may have dropped the end of `cluster_id` after `outcome_s`."""
    dealt_s = _find_first_deal_s(election, cluster_id)
    return voter in election.list_voters_at_risk() and any(
        max(dealt_s, outcome_s - PROMISED_RECENT_RECEIPT_S) < recovery.end_s
        for recovery in election.ledger.recoveries
        if cluster_id not in recovery.kept_clusters
    )


def _find_first_deal_s(election: SimulatedElection, cluster_id: bytes) -> float:
    deals = election.outcomes.deals
    return min((deal.time_s for deal in deals if deal.cluster_id == cluster_id), default=0)


def _is_receipt_dropped(election: SimulatedElection, history: DeviceHistory) -> bool:
    if history.cluster_id is None:
        return False
    cluster_id = bytes.fromhex(history.cluster_id)
    if cluster_id in election.deposits.sets:
        return election.losses.is_receipt_lost(cluster_id, history.finish_s)
    return _is_reversible(election, history.voter_index, cluster_id, history.finish_s) and all(
        entry.subtotal.cluster_id != cluster_id for entry in election.ledger.subtotals
    )


def _erase_exempt_outcome(election: SimulatedElection, history: DeviceHistory) -> DeviceHistory:
    is_postal = history.reason == "postal" and history.voter_index in election.marked_voters
    is_exempt = is_postal or _is_receipt_dropped(election, history)
    return replace(history, outcome="vote_again") if is_exempt else history


def check_evidence(election: SimulatedElection, entry: SubtotalCommitted) -> None:
    """Wait until every holder of `entry` stores its evidence, and verify each distinct copy."""
    key = (entry.subtotal.cluster_id, entry.subtotal.draft_digest, entry.completion_digest)
    hosts = [host for host in election.list_honest_hosts() if host.index in entry.holders]
    has_copy = any(read_evidence(host.disk, *key).is_complete for host in hosts)
    dealt_s = _find_first_deal_s(election, key[0])
    attesters = {item.server_index for item in entry.attestations}
    # Only an attester must have stored its copy before the commit.
    is_destroyed = not has_copy and all(
        host.disk_replaced_s > dealt_s for host in hosts if host.index in attesters
    )
    if is_destroyed and any(dealt_s < item.end_s for item in election.ledger.recoveries):
        return
    election.wait_until(
        lambda: all(read_evidence(host.disk, *key).is_complete for host in hosts),
        EVIDENCE_REPAIR_TIMEOUT_S,
        "evidence on every holder",
    )
    election_key, electorate = election.fetch_election_key(), election.configuration.electorate
    is_set_part = election.get_state().deposits.is_set(entry.subtotal.cluster_id)
    for stored in dict.fromkeys(read_evidence(host.disk, *key) for host in hosts):
        evidence = encode_evidence(stored.draft, stored.completion)
        fields = (entry.subtotal, evidence, electorate, is_set_part)
        verify_evidence(election.manifest, election_key, *fields)


def _wait_for_results(election: SimulatedElection, timeout_s: float) -> list[ServerResult]:
    hosts = election.list_honest_hosts()
    election.wait_until(
        lambda: all(host.program and host.program.context.state.counts for host in hosts),
        timeout_s,
        "result on every server",
    )
    results = []
    for host in hosts:
        counts = list(map(list, host.program.context.state.tally.counts))
        for question, paper_counts in enumerate(election.paper_counts):
            counts[question] = list(map(sub, counts[question], paper_counts))
        results.append(ServerResult(host.index, counts if election.questions else counts[0]))
    return results


def _build_history(row_index: int, device: SimulatedDevice) -> DeviceHistory:
    row, result = device.row, device.result
    return DeviceHistory(
        row_index=row_index,
        voter_index=row.voter_index,
        choice=row.choice,
        behavior=row.behavior,
        cast_s=row.arrival_s + device.key_wait_s,
        finish_s=device.finish_s,
        vanished=device.has_vanished,
        outcome=result.outcome.value if result else "vanished",
        cluster_id=extract_ballot(result.receipt).cluster_id if device.has_receipt else None,
        commitments=[digest.hex() for digest in device.commitment_digests],
        reason=result.reason if result else "",
        return_s=device.return_s,
    )


def _build_stored_subtotal(entry: SubtotalCommitted) -> StoredSubtotal:
    subtotal = entry.subtotal
    digests = [subtotal.get_commitment_digest(voter).hex() for voter in subtotal.voter_indexes]
    return StoredSubtotal(subtotal.cluster_id.hex(), list(subtotal.voter_indexes), digests)
