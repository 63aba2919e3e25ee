"""One election with trustees and members who leave, under faults of servers and trustees."""

from msgspec.structs import replace

from ruvera.election.deposit_entries import DepositsChecked, SetReleased, sign_trustee_entry
from ruvera.election.entries import decode_entry, encode_entry
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.faults import FaultInjector
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.random_election import MALICIOUS_BEHAVIORS, RECOVERY_TIMEOUT_S
from tests.simulation.harness.standing_election import (
    GRACE_S,
    StandingElection,
)
from tests.simulation.harness.trustees import SimulatedTrustee

SERVER_COUNTS = (3, 4, 5, 9, 5)
TRUSTEE_COUNTS = (4, 4, 3, 4, 5, 4, 7)
# The faults may pause the grace, and a trustee may have to copy the ledger again.
RESULT_TIMEOUT_S = 180


class TrusteeFaults:
    """Crashes trustees, any number at once, and restarts them.

    Each of `stale_trustees` may restart on an old or an empty disk.
    """

    def __init__(
        self, election: SimulatedElection, mean_gap_s: float, stale_trustees: list[SimulatedTrustee]
    ) -> None:
        self._election = election
        self._stale_trustees = stale_trustees
        self._mean_gap_s = mean_gap_s
        self._snapshots = {item: [item.host.disk.create_snapshot()] for item in election.trustees}
        self._is_healed = False
        self._schedule_fault()

    def heal_faults(self) -> None:
        """Start every stopped trustee, and inject no more faults."""
        self._is_healed = True
        for trustee in self._election.trustees:
            start_trustee(trustee)

    def _schedule_fault(self) -> None:
        delay_s = self._election.rng.expovariate(1 / self._mean_gap_s)
        self._election.world.schedule(delay_s, self._inject_fault)

    def _inject_fault(self) -> None:
        if self._is_healed:
            return
        election, rng = self._election, self._election.rng
        action, duration_s = rng.choice(["crash", "wipe", "restore"]), rng.choice([0.5, 5, 40])
        election.fault_names.append(f"{action}_trustees")
        for trustee in rng.sample(election.trustees, rng.choice([1, 1, 2, len(election.trustees)])):
            self._snapshots[trustee].append(trustee.host.disk.create_snapshot())
            trustee.crash()
            if action == "wipe" and trustee in self._stale_trustees:
                trustee.host.wipe_disk()
            elif action == "restore" and trustee in self._stale_trustees:
                trustee.host.restore_disk(rng.choice(self._snapshots[trustee]))
            election.world.schedule(rng.uniform(0, duration_s), start_trustee, trustee)
        self._schedule_fault()


def start_trustee(trustee: SimulatedTrustee) -> None:
    """Start `trustee` unless it runs."""
    if trustee.host.runtime is None:
        trustee.start()


def corrupt_trustee(election: SimulatedElection, trustee: SimulatedTrustee) -> None:
    """Let `trustee` withhold entries, and sign false checks and invalid releases."""
    rng, manifest = election.rng, election.manifest
    signing_key = election.configuration.trustee_identities[trustee.index].signing_key

    def rewrite_entry(payload: bytes) -> bytes | None:
        entry = decode_entry(payload)
        if rng.random() < 0.3:
            return None
        if isinstance(entry, DepositsChecked):
            numbers = tuple(sorted(entry.exclusive + entry.fallback + entry.unusable))
            entry = replace(entry, exclusive=(), fallback=(), unusable=())
            entry = replace(entry, **{rng.choice(["exclusive", "fallback", "unusable"]): numbers})
        elif isinstance(entry, SetReleased):
            entry = replace(entry, partial_sum=bytes(len(entry.partial_sum)))
        else:
            return payload if rng.random() < 0.2 else None
        return encode_entry(sign_trustee_entry(manifest, signing_key, entry))

    election.fault_names.append("malicious_trustee")
    election.corrupt_trustees.add(trustee.index)
    trustee.network.rewrite_entry = rewrite_entry


def create_election(seed: int) -> StandingElection:
    """Return the election of `seed`."""
    server_count = SERVER_COUNTS[seed % len(SERVER_COUNTS)]
    return StandingElection(seed, server_count, TRUSTEE_COUNTS[seed % len(TRUSTEE_COUNTS)])


def run_election(election: StandingElection) -> None:
    """Vote until the close, under faults in some periods, and require everyone who stayed."""
    rng, world = election.rng, election.world
    world.conditions.remote_delay_s = rng.uniform(0.005, 0.045)
    world.conditions.max_fsync_s = rng.choice([0.002, 0.02])
    injector = FaultInjector(election)
    election.wait_until_open()
    trustee_faults = TrusteeFaults(election, rng.choice([2, 10, 60]), election.trustees)
    max_faulty_count = election.manifest.trustee_count - election.manifest.trustee_threshold
    for trustee in rng.sample(election.trustees, rng.choice([0, 0, max_faulty_count])):
        corrupt_trustee(election, trustee)
    durations_s = [rng.uniform(3, 40) for _ in range(rng.randint(1, 4))]
    close_period = rng.choice([0, 0, len(durations_s) - 1])
    for period, duration_s in enumerate(durations_s):
        if period == close_period:
            election.schedule_close(sum(durations_s[period:]) + 5)
        add_members(election, rng.randint(12, 60), rng.choice([0.5, 3, duration_s]))
        if has_faults := rng.random() < 0.5:
            world.run_for(delay_s := rng.uniform(0, 3))
            injector.start_faults(mean_gap_s=rng.choice([0.3, 1, 3]))
            duration_s -= delay_s
        world.run_for(duration_s)
        if has_faults:
            injector.heal_faults()
    world.run_for(rng.choice([5, GRACE_S + 10]))
    trustee_faults.heal_faults()
    election.wait_until_open(RECOVERY_TIMEOUT_S)
    finish_election(election, RESULT_TIMEOUT_S)


def add_members(
    election: StandingElection, count: int, spread_s: float, may_vote_again: bool = False
) -> None:
    """Add members who leave, drop out, return, cheat or use a second device, in a random mix."""
    rng = election.rng
    leave_probability = rng.choice([0, 0.5, 1, 1])
    dropout_probability = rng.choice([0, 0, 0.03, 0.3])
    malicious_probability = rng.choice([0, 0, 0.05])
    second_device_probability = rng.choice([0, 0, 0.1])
    for _ in range(count):
        columns: dict[str, object] = {"reading_s": rng.choice([None, 1.0])}
        if may_vote_again:
            columns["vote_again_after_s"] = rng.uniform(1, 20)
        if rng.random() >= leave_probability:
            columns["leave_after_s"] = rng.choice([None, rng.uniform(7, 60)])
        if rng.random() < dropout_probability:
            columns["vanish_at"] = rng.random()
        if rng.random() < 0.2:
            columns["return_after_s"] = rng.uniform(0, 30)
        if rng.random() < malicious_probability:
            columns["behavior"] = rng.choice(MALICIOUS_BEHAVIORS)
        if election.devices and rng.random() < second_device_probability:
            columns["voter_index"] = rng.choice(election.devices[-30:]).row.voter_index
        election.add_leaving_devices(1, spread_s, **columns)
