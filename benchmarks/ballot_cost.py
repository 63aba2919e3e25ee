"""Prints the CPU time and the bytes of one ballot in the cluster protocol, without the network.

Run from the repository root: python -m benchmarks.ballot_cost
"""

import dataclasses
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from random import Random
from statistics import median
from time import thread_time
from typing import TypeVar

import click
from msgspec.structs import replace

from ruvera.election.credentials import Credential, generate_credential
from ruvera.election.entries import ClusterOpened
from ruvera.election.question import Question
from ruvera.election.roll import Roll
from ruvera.protocol import frames
from ruvera.protocol.collectors import ConfirmationCollector, DealCollector, ReleaseCollector
from ruvera.protocol.device import Device
from ruvera.protocol.evidence import PriorChecks, verify_draft_proofs
from ruvera.protocol.join import verify_header, verify_sealed_ballot
from ruvera.protocol.roster import build_roster, find_join_key
from ruvera.serialization import encode
from tests.support.clusters import attach_permits, create_receipt, create_welcome, sign_reserve
from tests.support.elections import ELECTION_ID, create_test_election
from tests.support.ledgers import LedgerBuilder
from tests.support.questions import BALLOTS, generate_answers
from tests.support.records import commit_subtotal

T = TypeVar("T")

# The first clusters build the window tables, and are not reported.
WARM_UP_BALLOT_COUNT = 300


def create_ledger(
    server_count: int, questions: Sequence[Question], roll_size: int, voter_count: int
) -> tuple[LedgerBuilder, list[Credential]]:
    """Return an open election and `voter_count` credentials at random indexes of its roll."""
    rng = Random(0)
    indexes = rng.sample(range(roll_size), voter_count)
    credentials = [generate_credential(index, rng) for index in indexes]
    keys = {
        item.voter_index: item.derive_signing_key(ELECTION_ID).public_key for item in credentials
    }
    roll = Roll.from_public_keys(
        (keys.get(index) or rng.randbytes(32) for index in range(roll_size)), ELECTION_ID
    )
    election = create_test_election(server_count, 1, questions=questions)
    manifest = replace(election.manifest, roll_size=roll.size, roll_root=roll.root)
    ledger = LedgerBuilder(dataclasses.replace(election, manifest=manifest, roll=roll))
    ledger.open_election()
    return ledger, credentials


class MeasuredCluster:
    """Runs one cluster. `cpu_s` is by role, and `byte_counts` by frame type or stored part."""

    def __init__(self, ledger: LedgerBuilder, has_pinned_key: bool) -> None:
        self.cpu_s: defaultdict[str, float] = defaultdict(float)
        self.byte_counts: Counter[str] = Counter()
        self._ledger = ledger
        self._pinned_key = ledger.state.election_key if has_pinned_key else None

    def run_protocol(self, credentials: Sequence[Credential]) -> None:
        ledger, call = self._ledger, self._measure_call
        manifest, key = ledger.manifest, ledger.state.election_key
        electorate, nonce = ledger.election.electorate, ledger.rng.randbytes(32)
        devices, joins = zip(*map(self._join_device, credentials), strict=True)
        members, verified_joins = dict(enumerate(devices, 1)), {}
        for join in joins:
            voter_key = electorate.get_public_key(join.header.voter_index)
            call("gateway", verify_header, manifest, join.header, voter_key)
            verified_joins[join] = call(
                "gateway", verify_sealed_ballot, manifest, key, join.header, join.ballot
            )
            call("join attester", verify_header, manifest, join.header, voter_key)
        coordinate = partial(call, "coordinator")
        deals = coordinate(DealCollector, manifest, nonce, joins)
        roster = coordinate(
            build_roster,
            electorate,
            nonce,
            deals.headers,
            sign_reserve(ledger.election, deals.headers),
        )
        for position, device in members.items():
            coordinate(deals.add_deal, position, self._deliver_frame(device, roster))
        draft = coordinate(deals.build_draft, tuple(members))
        confirmations = ConfirmationCollector(deals.cluster, draft.positions)
        for position, device in members.items():
            reply = self._deliver_frame(device, coordinate(deals.build_proposal, draft, position))
            coordinate(confirmations.add_confirmation, position, reply.signature, reply.macs)
        certificate = attach_permits(ledger, confirmations.build_certificate())
        draft_data = encode(draft)
        opening = ClusterOpened(deals.cluster.cluster_id, 0, tuple(deals.positions), (0,))
        find_key = partial(find_join_key, electorate)
        verify_draft = partial(verify_draft_proofs, manifest, key, draft_data, find_key)
        own_draft = coordinate(verify_draft, PriorChecks(verified_joins, opening, True))
        releases = ReleaseCollector(own_draft, certificate)
        for position, device in ledger.rng.sample(list(members.items()), len(members)):
            frame = coordinate(confirmations.attach_macs, certificate, position)
            coordinate(releases.add_release, position, self._deliver_frame(device, frame))
        subtotal, completion = releases.result
        attested_draft = call("attester", verify_draft, PriorChecks(opening=opening))
        call("attester", attested_draft.verify_completion, encode(completion))
        commit_subtotal(ledger, subtotal)
        for credential, device in zip(credentials, devices, strict=True):
            receipt = create_receipt(ledger, credential.voter_index)
            self._deliver_frame(device, frames.Counted(receipt))
        self.byte_counts["all frames"] = self.byte_counts.total()
        self.byte_counts["evidence"] = len(draft_data) + len(encode(completion))
        self.byte_counts["ledger"] = sum(len(payload) for payload, _ in ledger.log[-2:])

    def _join_device(self, credential: Credential) -> tuple[Device, frames.Join]:
        ledger = self._ledger
        device = Device(ledger.manifest, self._pinned_key, credential, None, ledger.rng)
        welcome = create_welcome(ledger, credential.voter_index)
        if self._pinned_key is not None:
            welcome = replace(welcome, opening_entry=None)
        self._deliver_frame(device, welcome, "device before the cast")
        answers = generate_answers(ledger.manifest.questions, ledger.rng)
        self._measure_call("device", device.cast, answers)
        hello = self._measure_call("device", device.build_hello, 0)
        self.byte_counts["Hello"] += len(hello)
        return device, frames.decode_device_frame(hello).join

    def _deliver_frame(
        self, device: Device, frame: frames.ServerFrame, role: str = "device"
    ) -> frames.DeviceFrame | None:
        data, reply = encode(frame), None
        self.byte_counts[type(frame).__name__] += len(data)
        for reply_data in self._measure_call(role, device.handle_frame, data).frames:
            reply = frames.decode_device_frame(reply_data)
            self.byte_counts[type(reply).__name__] += len(reply_data)
        return reply

    def _measure_call(self, role: str, function: Callable[..., T], *arguments: object) -> T:
        start_s = thread_time()
        result = function(*arguments)
        self.cpu_s[role] += thread_time() - start_s
        return result


@click.command(help=__doc__)
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--ballot", type=click.Choice(list(BALLOTS)), default="yes-no", show_default=True)
@click.option("--roll-size", default=2_000_000, show_default=True)
@click.option("--cluster-size", "cluster_sizes", multiple=True, default=[24], show_default=True)
@click.option("--repeats", "repeat_count", default=9, show_default=True)
@click.option("--with-key/--without-key", "has_pinned_key", default=True, show_default=True)
def main(
    server_count: int,
    ballot: str,
    roll_size: int,
    cluster_sizes: tuple[int, ...],
    repeat_count: int,
    has_pinned_key: bool,
) -> None:
    warm_up_sizes = cluster_sizes[:1] * (WARM_UP_BALLOT_COUNT // cluster_sizes[0])
    sizes = warm_up_sizes + cluster_sizes * repeat_count
    ledger, credentials = create_ledger(server_count, BALLOTS[ballot], roll_size, sum(sizes))
    clusters = defaultdict(list)
    for size in sizes:
        clusters[size].append(MeasuredCluster(ledger, has_pinned_key))
        clusters[size][-1].run_protocol([credentials.pop() for _ in range(size)])
    for size in cluster_sizes:
        runs = clusters[size][-repeat_count:]
        durations = (
            f"{role} {median(run.cpu_s[role] for run in runs) / size * 1e6:.0f}"
            for role in runs[0].cpu_s
        )
        byte_counts = (
            f"{name} {median(run.byte_counts[name] for run in runs) / size:.0f}"
            for name in runs[0].byte_counts
        )
        click.echo(f"Cluster of {size}, bytes for each ballot: {', '.join(byte_counts)}")
        click.echo(f"Cluster of {size}, us for each ballot: {', '.join(durations)}")


if __name__ == "__main__":
    main()
