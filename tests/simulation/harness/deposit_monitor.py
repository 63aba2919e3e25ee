"""The invariants of deposits and sets, from the devices' frames and the servers' commits."""

from collections import defaultdict
from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from ruvera.client.state_store import StateStore
from ruvera.crypto.sharing import interpolate_vectors
from ruvera.crypto.vector_sharing import sum_shares
from ruvera.election.deposit_entries import (
    ConflictReason,
    DepositsRecorded,
    DepositSummary,
    PagedSetRestored,
    SetConfirmed,
    SetOpened,
    SetReleased,
    SetRestored,
    compute_fallback_digest,
    compute_members_digest,
)
from ruvera.election.entries import (
    ClusterAborted,
    ClusterOpened,
    PagePrepared,
    Recovered,
    SubtotalCommitted,
    Verdict,
    decode_entry,
    decode_verdict,
)
from ruvera.errors import VerificationError
from ruvera.ledger.deposits import OpenSet
from ruvera.ledger.paged_set import FrozenDeposits
from ruvera.node.node import TallyNode
from ruvera.protocol import frames
from ruvera.protocol.deposit import (
    compute_deposit_digest,
    decode_deposit_commitments,
    get_encrypted_share,
)
from ruvera.protocol.deposit_shares import open_share
from ruvera.protocol.join import get_ballot_key
from ruvera.runtime import Table
from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from tests.simulation.harness.device_socket import DeviceSocket, Frame
from tests.simulation.harness.privacy_monitor import SHARE_PREFIX_BYTES, ObservedCluster
from tests.simulation.harness.violations import ViolationError


class ObservedDeposit(NamedTuple):
    """A deposit that the device with `store` has sent."""

    frame: frames.Deposit
    store: StateStore | None

    @property
    def voter_index(self) -> int:
        return self.frame.public.join.header.voter_index


def list_recorded_deposits(entry: DepositsRecorded, verdict: Verdict) -> list[DepositSummary]:
    """Return the deposits of the accepted `entry` that `verdict` does not skip."""
    conflicts = (item for item in verdict.conflicts if item.reason is not ConflictReason.RESERVED)
    skipped_voters = {item.voter_index for item in conflicts}
    return [item for item in entry.deposits if item.voter_index not in skipped_voters]


class DepositMonitor:
    """Raises ViolationError. A sum may overlap an earlier one only if a recovery dropped that."""

    def __init__(self, election) -> None:
        self.deposits: dict[bytes, ObservedDeposit] = {}  # by digest
        self.sets: dict[bytes, OpenSet] = {}  # by ID, as they were opened
        self._election = election
        self._manifest = election.manifest
        self._paged_openings: dict[bytes, bytes] = {}  # by ID, the verdict's `members_digest`
        self._used_values: set[object] = set()
        self._exclusive_store_ids: set[int] = set()
        self._sets_by_voter: dict[int, OpenSet] = {}
        self._released_ids: set[bytes] = set()
        self._opening_times_s: dict[bytes, float] = {}  # by the ID of a set or cluster
        self._recorded_deposits: set[DepositSummary] = set()  # on any branch
        self._confirmations: set[tuple[bytes, int]] = set()

    def attach_node(self, node: TallyNode) -> None:
        """Observe the commits of `node`, and the entries that trustees send to it."""
        submit_entry = node.trustee_service.submit_entry

        def check_submission(trustee_index: int, payload: bytes) -> object:
            if isinstance(entry := decode_entry(payload), SetReleased):
                # Deferred, since the trustee's task groups would wrap the exception.
                count = self.count_confirmations(entry.set_id)
                self._election.world.schedule(0, self._check_release, entry, count)
            return submit_entry(trustee_index, payload)

        def check_commit(index, entry, verdict) -> None:
            if verdict.is_accepted and isinstance(entry, SetConfirmed):
                self._confirmations.add((entry.set_id, entry.trustee))
            elif verdict.is_accepted and isinstance(entry, DepositsRecorded):
                self._recorded_deposits.update(list_recorded_deposits(entry, verdict))
            elif verdict.is_accepted and isinstance(entry, ClusterOpened):
                self._opening_times_s.setdefault(entry.cluster_id, self._election.world.now_s)
                voters = {*entry.voter_indexes} - {*verdict.unreserved_voters}
                self._check_reservations(index, voters)
            for open_set in node.context.state.deposits.open_sets.values():
                if open_set.set_id not in self.sets:
                    if isinstance(open_set.members, FrozenDeposits):
                        ((_, data),) = node.context.replica.read_entries(open_set.opened_index, 1)
                        self._paged_openings[open_set.set_id] = decode_verdict(data).members_digest
                    self._check_set(open_set)

        node.trustee_service.submit_entry = check_submission
        node.context.machine.subscribe(
            check_commit, DepositsRecorded, SetOpened, PagePrepared, SetConfirmed, ClusterOpened
        )

    def check_frame(self, socket: DeviceSocket, frame: Frame) -> None:
        """Check a device's frame against its earlier ones."""
        if isinstance(frame, frames.Deposit):
            self._record_deposit(ObservedDeposit(frame, socket.state_store))
        elif isinstance(frame, frames.Deal) and id(socket.state_store) in self._exclusive_store_ids:
            voter = socket.hello.join.header.voter_index
            raise ViolationError("P2", f"voter {voter} dealt after an exclusive deposit")

    def check_sums(self) -> None:
        """Check the sets against every peer sum that the servers could have assembled."""
        sums_by_voter: defaultdict[int, list[bytes]] = defaultdict(list)

        def has_known_sum(voter: int, sum_id: bytes, end_s: float = inf) -> bool:
            return any(
                self._find_first_deal_s(item) < end_s and not self._is_dropped_before(item, sum_id)
                for item in sums_by_voter[voter]
            )

        for cluster in self._list_peer_sums():
            voters = cluster.certified_voters
            if overlap := sorted(x for x in voters if has_known_sum(x, cluster.cluster_id)):
                raise ViolationError("P2", f"voters {overlap} are in two peer sums")
            for voter in voters:
                sums_by_voter[voter].append(cluster.cluster_id)
        for set_id, open_set in self.sets.items():
            end_s = self._find_void_time_s(open_set)
            members = (self.deposits[member.digest] for member in open_set.members)
            voters = (item.voter_index for item in members if item.frame.public.is_exclusive)
            count = sum(not has_known_sum(voter, set_id, end_s) for voter in voters)
            if count < PROMISED_MIN_SET_SIZE:
                raise ViolationError("P2", f"a set has only {count} ballots that no peer sum has")

    def list_exclusive_voters(self) -> set[int]:
        """Return the voters of whom any branch has recorded an exclusive deposit."""
        return {item.voter_index for item in self._recorded_deposits if item.is_exclusive}

    def count_confirmations(self, set_id: bytes) -> int:
        """Return how many trustees have confirmed the set, on any branch."""
        return sum(item == set_id for item, _ in self._confirmations)

    def has_stored_shares(self, tables: Iterable[Table] = Table) -> bool:
        """Return whether the current disk of an honest server has a share of a deposit."""
        disks = (host.disk for host in self._election.list_honest_hosts())
        content = b"".join(
            {item for disk in disks for table in tables for item in disk.list_values(table)}
        )
        shares = (item.frame.shares[:SHARE_PREFIX_BYTES] for item in self.deposits.values())
        return any(share in content for share in shares)

    def _list_peer_sums(self) -> list[ObservedCluster]:
        clusters = self._election.privacy.clusters.values()
        return [item for item in clusters if item.certified_voters and item.is_sum_available]

    def _find_first_deal_s(self, cluster_id: bytes) -> float:
        return next(x.time_s for x in self._election.outcomes.deals if x.cluster_id == cluster_id)

    def _find_void_time_s(self, open_set: OpenSet) -> float:
        """Return since when no trustee may release `open_set`, or inf.

        That is after a recovery dropped it with under `t` confirmations, until it is restored.
        """
        drop = self._election.losses.set_drops.get(open_set.set_id)
        is_confirmed = self.count_confirmations(open_set.set_id) >= self._manifest.trustee_threshold
        return drop.time_s if drop and not is_confirmed and self._is_set_dropped(open_set) else inf

    def _is_dropped_before(self, cluster_id: bytes, sum_id: bytes) -> bool:
        """Return whether a recovery dropped `cluster_id` before the ledger opened `sum_id`.

        Only a voter's own device then knows of the first sum.
        """
        election, opening_s = self._election, self._opening_times_s.get(sum_id, -inf)
        dealt_s = self._find_first_deal_s(cluster_id)
        return any(
            dealt_s < item.end_s and item.start_s <= opening_s
            for item in election.ledger.recoveries
            if cluster_id not in item.kept_clusters
        )

    def _record_deposit(self, deposit: ObservedDeposit) -> None:
        public, voter = deposit.frame.public, deposit.voter_index
        digest = compute_deposit_digest(self._manifest.digest, public)
        if digest in self.deposits:
            return
        self.deposits[digest] = deposit
        values = {public.join.header, public.ephemeral_key, public.commitments}
        fallback = self.deposits.get(compute_fallback_digest(digest))
        is_upgrade = fallback is not None and fallback.frame.shares == deposit.frame.shares
        if values & self._used_values and not is_upgrade:
            raise ViolationError("P2", f"voter {voter} reused a join, a key or a polynomial")
        self._used_values |= values
        if public.is_exclusive:
            self._exclusive_store_ids.add(id(deposit.store))
            if any(
                voter in item.certified_voters and item.state_stores[voter] is deposit.store
                for item in self._list_peer_sums()
            ):
                raise ViolationError("P2", f"voter {voter} is in a peer sum, but claims otherwise")
        if self._can_minority_open(deposit.frame):
            raise ViolationError("P2", f"k - 1 trustees can open the deposit of voter {voter}")

    def _can_minority_open(self, deposit: frames.Deposit) -> bool:
        """Return whether the shares of k - 1 trustees interpolate to the deposit's remainder."""
        election, manifest, public = self._election, self._manifest, deposit.public
        election_key, points = election.fetch_election_key(), {}
        if election_key is None:
            return False  # Only a malicious server has published it so far.
        tolerated_count = 2 * manifest.trustee_threshold - manifest.trustee_count - 1
        identities = election.configuration.trustee_identities[:tolerated_count]
        try:
            for index, identity in enumerate(identities):
                data = get_encrypted_share(manifest, deposit, index)
                share = open_share(
                    manifest, election_key, public, index, identity.exchange_key, data
                )
                if share is None:
                    return False
                points[index + 1] = sum_shares([share], index + 1, manifest.trustee_count)
        except VerificationError:
            return False  # A malicious device has sent it.
        commitment = get_ballot_key(manifest, election_key).commit_vector(
            interpolate_vectors(points)
        )
        return commitment == decode_deposit_commitments(manifest, public)[0]

    def _check_set(self, open_set: OpenSet) -> None:
        self.sets[open_set.set_id] = open_set
        self._opening_times_s[open_set.set_id] = self._election.world.now_s
        for member in open_set.members:
            voter, deposit = member.voter_index, self.deposits.get(member.digest)
            if deposit is None or deposit.voter_index != voter:
                raise ViolationError("P7", f"a set has a deposit that voter {voter} did not send")
            if self._find_set(voter):
                raise ViolationError("P3", f"voter {voter} is in two sets")
            self._sets_by_voter[voter] = open_set
        self._check_open_clusters(open_set)
        self.check_sums()

    def _check_open_clusters(self, open_set: OpenSet) -> None:
        """Require that each member's clusters were aborted, or ended without it, before the set."""
        voters, reservations, counted_voters = set(open_set.voter_indexes), {}, set()
        for _, entry, verdict in self._election.ledger.entries[: open_set.opened_index]:
            if not verdict.is_accepted:
                continue
            if isinstance(entry, ClusterOpened):
                reserved_voters = {*entry.voter_indexes} - {*verdict.unreserved_voters}
                reservations[entry.cluster_id] = reserved_voters & voters
            elif isinstance(entry, ClusterAborted):
                reservations.pop(entry.cluster_id, None)
            elif isinstance(entry, Recovered):
                reservations.clear()
            elif isinstance(entry, SubtotalCommitted):
                counted_voters |= voters.intersection(entry.subtotal.voter_indexes)
                reservations.pop(entry.subtotal.cluster_id, None)
        if overlap := sorted(counted_voters.union(*reservations.values())):
            raise ViolationError("P3", f"a set has the reserved or counted voters {overlap}")

    def _find_set(self, voter: int) -> OpenSet | None:
        """Return the last set of `voter`, unless a recovery may drop it and has done so."""
        if (open_set := self._sets_by_voter.get(voter)) is None:
            return None
        is_waived = self._election.losses.is_dropped_by_waiver(open_set.set_id)
        is_droppable = open_set.set_id not in self._released_ids or is_waived
        return None if is_droppable and self._is_set_dropped(open_set) else open_set

    def _is_opening_dropped(self, open_set: OpenSet) -> bool:
        """Return whether the ledger has a recovery, and no SetOpened of `open_set`."""
        entries = [item[1:] for item in self._election.ledger.entries if item[2].is_accepted]
        summaries = tuple(member.summary for member in open_set.members)
        election_key = self._election.fetch_election_key().encode()
        digest = self._paged_openings.get(open_set.set_id) or compute_members_digest(
            self._manifest.digest, election_key, open_set.recovery_digest, summaries
        )
        return any(isinstance(entry, Recovered) for entry, _ in entries) and not any(
            verdict.members_digest == digest for _, verdict in entries
        )

    def _is_set_dropped(self, open_set: OpenSet) -> bool:
        """Return whether the ledger has a recovery, and no entry that opens or restores the set."""
        summaries = tuple(member.summary for member in open_set.members)
        return self._is_opening_dropped(open_set) and not any(
            verdict.is_accepted
            and (
                isinstance(entry, PagedSetRestored)
                and entry.recovery_digest == open_set.recovery_digest
                if open_set.set_id in self._paged_openings
                else isinstance(entry, SetRestored) and entry.deposits == summaries
            )
            for _, entry, verdict in self._election.ledger.entries
        )

    def _check_reservations(self, index: int, voters: Iterable[int]) -> None:
        for voter in voters:
            open_set = self._find_set(voter)
            if open_set and (open_set.opened_index < index or self._is_set_dropped(open_set)):
                raise ViolationError("P2", f"a cluster reserves voter {voter} after its set")

    def _check_release(self, entry: SetReleased, count: int) -> None:
        if entry.set_id not in self.sets or count < self._manifest.trustee_threshold:
            description = f"trustee {entry.trustee} released a set with {count} confirmations"
            raise ViolationError("P2", description)
        if entry.set_id not in self._released_ids:
            # A released set that a recovery has dropped may overlap this one.
            earlier_voters = {v for x in self._released_ids for v in self.sets[x].voter_indexes}
            count = len(set(self.sets[entry.set_id].voter_indexes) - earlier_voters)
            if count < PROMISED_MIN_SET_SIZE:
                raise ViolationError("P2", f"a set has only {count} voters of no released set")
            self._released_ids.add(entry.set_id)
