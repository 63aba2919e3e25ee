"""One election with failing trustees, malicious servers, and recoveries that can drop sets."""

from contextlib import suppress
from enum import Enum
from functools import partial
from math import inf
from random import Random

from ruvera.election.deposit_entries import SetConfirmed, SetRestored
from ruvera.runtime import Table
from ruvera.serialization import Record
from tests.simulation.harness.final_checks import (
    check_device_histories,
    check_grace,
    finish_election,
)
from tests.simulation.harness.ledger_monitor import has_evidence
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.operators import Operators
from tests.simulation.harness.postal_officer import PostalOfficer, check_postal_voters
from tests.simulation.harness.random_attacks import PROGRESS_TIMEOUT_S, DuplicateInjector
from tests.simulation.harness.random_standing import (
    TRUSTEE_COUNTS,
    TrusteeFaults,
    add_members,
    corrupt_trustee,
    start_trustee,
)
from tests.simulation.harness.standing_election import StandingElection
from tests.simulation.harness.violations import ViolationError
from tests.support.forgery import Forger
from tests.support.malicious_server import ALL_ATTACKS

GRACE_S = 30
# Each server count with its f.
SIZES = ((5, 1), (5, 1), (5, 1), (6, 1), (9, 2))
# The members who began before the close, and cast after a recovery that is sure to drop a set.
LATE_MEMBER_COUNT = 12


class RecoveryCase(Enum):
    """Whether the operators wait for the stopped trustees, and whether a set is sure to be lost."""

    WITH_TRUSTEES = "with_trustees"
    WITHOUT_TRUSTEES = "without_trustees"
    DROPPED_SET = "dropped_set"


class TrusteeAttackElection(MaliciousElection):
    """The trustees run from the start, and the reserve is empty at the opening."""

    fills_reserve = False
    add_leaving_devices = StandingElection.add_leaving_devices

    def __init__(self, seed: int) -> None:
        rng = Random(f"trustee-attacks/{seed}")
        server_count, fault_limit = rng.choice(SIZES)
        servers = rng.sample(range(server_count), rng.choice([0, fault_limit]))
        probability = rng.choice([0.05, 0.15, 0.4])
        attacks = [attack for attack in ALL_ATTACKS if rng.random() < probability]
        self.trustee_count = rng.choice(TRUSTEE_COUNTS)
        self.has_trustee_key = rng.random() < 0.3
        self.recovery_case = rng.choice(list(RecoveryCase))
        # Unlike the draws of `self.rng`, these do not depend on the servers' timing.
        is_set_dropped = self.recovery_case is RecoveryCase.DROPPED_SET
        self.has_recovery = rng.random() < 0.7 or is_set_dropped
        self.restores_backups = rng.random() < 0.7 or is_set_dropped
        super().__init__(seed, server_count, servers, attacks, GRACE_S, fault_limit)
        self.start_trustees()


def create_election(seed: int) -> TrusteeAttackElection:
    """Return the election of `seed`."""
    return TrusteeAttackElection(seed)


def run_election(election: TrusteeAttackElection) -> None:
    """Vote under faults, usually across a recovery, and require each depositor and each set."""
    rng, world, manifest = election.rng, election.world, election.manifest
    world.conditions.remote_delay_s = rng.uniform(0.005, 0.045)
    is_waived = election.recovery_case is not RecoveryCase.WITH_TRUSTEES
    is_set_dropped = election.recovery_case is RecoveryCase.DROPPED_SET
    injector, operators = DuplicateInjector(election), Operators(election, is_waived)
    if election.malicious_servers:
        # A malicious gateway can delay a member beyond the promised stay.
        election.fault_intervals_s.append((0, inf))
        _forge_responses_to_trustees(election)
    election.wait_until(election.fetch_election_key, PROGRESS_TIMEOUT_S, "election key")
    election.wait_until(lambda: operators.has_backups, PROGRESS_TIMEOUT_S, "backup")
    if election.has_trustee_key:
        election.fault_names.append("trustee_key")
    if rng.random() < 0.3:
        PostalOfficer(election)
    has_recovery = election.has_recovery
    # Across a recovery, a trustee that loses its disk counts like a malicious one.
    max_faulty_count = min(
        manifest.trustee_count - manifest.trustee_threshold, manifest.release_threshold - 1
    )
    faulty_trustees = rng.sample(election.trustees, max_faulty_count)
    for trustee in faulty_trustees if rng.random() < 0.4 else ():
        corrupt_trustee(election, trustee)
    stale_trustees = faulty_trustees if has_recovery else election.trustees
    create_trustee_faults = partial(TrusteeFaults, election, rng.choice([5, 30]), stale_trustees)

    _vote_under_faults(election, injector, create_trustee_faults(), rng.choice([0, 6, 15]))
    backup_s = world.now_s
    # In the last minute, a set opens early.
    if close_delay_s := rng.choice([55, 30] if is_set_dropped else [None, None, 55, 55, 30]):
        election.schedule_close(close_delay_s)
    _vote_under_faults(election, injector, create_trustee_faults(), rng.randint(24, 40))
    confirmed_ids: set[bytes] = set()
    if has_recovery:
        with suppress(TimeoutError):
            world.run_until(lambda: list_entries(election, SetConfirmed), 90, poll_interval_s=0.1)
        world.run_for(rng.choice([0, 0.3, 2]))
        confirmed_ids = {
            entry.set_id
            for entry in list_entries(election, SetConfirmed)
            if election.trustees[entry.trustee] not in faulty_trustees
        }
        _recover_ledger(election, operators, backup_s)
    _vote_under_faults(election, injector, create_trustee_faults(), rng.randint(12, 30))
    if is_set_dropped:
        # A dropped set may have spent the reserve, so the remaining deposits need a new one.
        election.add_devices(LATE_MEMBER_COUNT, 1, clock_offset_s=-3600, vote_again_after_s=5)
    world.run_for(5)
    if election.has_trustee_key and _is_evidence_destroyed(election):
        if election.close_s > world.now_s:
            election.schedule_close()
        election.wait_until(lambda: election.ledger.is_closed, PROGRESS_TIMEOUT_S, "close")
        world.run_for(2 * GRACE_S)
    if election.has_trustee_key and _is_evidence_destroyed(election):
        _check_election_without_evidence(election)
    else:
        finish_election(election, PROGRESS_TIMEOUT_S)
    _check_confirmed_sets(election, confirmed_ids)
    check_postal_voters(election)


def _forge_responses_to_trustees(election: TrusteeAttackElection) -> None:
    rng = Random(election.rng.getrandbits(64))
    forger, probability = Forger(rng, election.manifest.server_count), rng.choice([0, 0.1, 0.9])

    def forge_response(_method_name: str, response: object) -> object:
        if isinstance(response, list | tuple):
            return type(response)(forge_response(_method_name, item) for item in response)
        if not isinstance(response, Record):
            return response
        forger.add_record(response)
        return forger.mutate_record(response) if rng.random() < probability else response

    for trustee in election.trustees:
        trustee.network.rewrites = dict.fromkeys(election.malicious_servers, forge_response)


def _vote_under_faults(
    election: TrusteeAttackElection,
    injector: DuplicateInjector,
    trustee_faults: TrusteeFaults,
    member_count: int,
) -> None:
    rng = election.rng
    add_members(election, member_count, rng.choice([0.5, 3, 15]), may_vote_again=True)
    if has_faults := rng.random() < 0.3:
        injector.start_faults(mean_gap_s=rng.choice([1, 3]))
    election.world.run_for(rng.uniform(3, 20))
    if has_faults:
        injector.heal_faults()
    trustee_faults.heal_faults()


def _recover_ledger(election: TrusteeAttackElection, operators: Operators, backup_s: float) -> None:
    """A trustee is a mirror, so only a recovery that waives them all can drop a released set."""
    rng = election.rng
    trustees, start_s = election.trustees, election.world.now_s
    is_set_dropped = election.recovery_case is RecoveryCase.DROPPED_SET
    election.fault_names.append(election.recovery_case.value)
    are_all_stopped = rng.random() < 0.8 or is_set_dropped
    for trustee in trustees if are_all_stopped else rng.sample(trustees, len(trustees) - 1):
        trustee.crash()
    for index in sorted(election.malicious_servers) if is_set_dropped else ():
        election.crash_server(index)  # Its disk would supply the set.
        election.world.hosts[index].wipe_disk()
        election.world.hosts[index].start()
    if election.restores_backups:
        operators.restore_backups(backup_s)
    else:
        operators.lose_disks()
    if election.recovery_case is RecoveryCase.WITH_TRUSTEES:
        # Longer than the wait for a keyless mirror. The other trustees return after the recovery.
        for trustee in rng.sample(trustees, election.manifest.trustee_threshold):
            election.world.schedule(rng.uniform(20, 60), start_trustee, trustee)
    election.wait_until(lambda: not election.ledger.is_recovering, PROGRESS_TIMEOUT_S, "recovery")
    election.fault_intervals_s.append((start_s, election.world.now_s))
    # Members vote again before a trustee can restore their set.
    if rng.random() < 0.4 and not is_set_dropped:
        for device in rng.sample(election.devices, rng.randint(1, 20)):
            election.add_leaving_devices(1, 2, voter_index=device.row.voter_index)
        election.world.run_for(rng.uniform(0, 10))
    for trustee in trustees:
        start_trustee(trustee)


def _is_evidence_destroyed(election: TrusteeAttackElection) -> bool:
    """Return whether a recovery has kept a subtotal whose evidence no honest disk has."""
    hosts = [*election.list_honest_hosts(), *(trustee.host for trustee in election.trustees)]
    return bool(election.ledger.recoveries) and not all(
        any(has_evidence(host.disk, entry.subtotal.cluster_id) for host in hosts)
        for entry in election.ledger.subtotals
    )


def _check_election_without_evidence(election: TrusteeAttackElection) -> None:
    """Require a documented limit: the trustees decrypt no total that they cannot verify."""
    election.fault_names.append("destroy_evidence")
    if election.get_state().counts:
        raise ViolationError("P5", "the trustees decrypted a subtotal without evidence")
    check_device_histories(election, [])
    election.time.check_ticks()
    check_grace(election)
    election.deposits.check_sums()
    tables = [item for item in Table if item is not Table.LOG or not election.malicious_servers]
    disks = (disk for host in election.list_honest_hosts() for disk in host.list_disks())
    election.privacy.check_disks(disks, tables)


def _check_confirmed_sets(election: TrusteeAttackElection, set_ids: set[bytes]) -> None:
    """Require each set that an honest trustee confirmed, unless a member has another ballot."""
    losses, deposits = election.losses, election.get_state().deposits
    if any(losses.has_other_deposit(item.deposits) for item in list_entries(election, SetRestored)):
        raise ViolationError("P1", "a restored set has replaced a recorded deposit")
    for set_id in sorted(set_ids):
        open_set = election.deposits.sets[set_id]
        if not deposits.is_set(set_id) and not losses.has_restoration_obstacle(open_set):
            raise ViolationError("P1", f"the dropped set {set_id.hex()[:6]} was not restored")
