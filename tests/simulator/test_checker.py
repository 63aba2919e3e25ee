"""The checker accepts a correct history and names the promise that each defect breaks."""

from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from ruvera.simulator.checker import check_history
from ruvera.simulator.history import DeviceHistory, Probe, ServerResult, StoredSubtotal
from tests.simulator.histories import create_history

CLOSE_S = 60


@dataclass
class Run:
    histories: list[DeviceHistory] = field(
        default_factory=lambda: [create_history(index) for index in range(21)]
    )
    subtotals: list[StoredSubtotal] = field(
        default_factory=lambda: [
            StoredSubtotal(f"cluster-{parity}", list(voters), [f"digest-{v}" for v in voters])
            for parity, voters in enumerate([range(0, 21, 2), range(1, 21, 2)])
        ]
    )
    results: list[ServerResult] = field(
        default_factory=lambda: [ServerResult(index, [11, 10]) for index in range(3)]
    )
    probes: list[Probe] = field(default_factory=list)

    def update_device(self, **fields) -> None:
        self.histories[1] = replace(self.histories[1], **fields)

    def add_device(self, voter_index: int, **fields) -> None:
        self.histories.append(create_history(voter_index, **fields))

    def add_probe(self, **fields) -> None:
        defaults = {"server": 0, "time_s": 5, "shows_counts": False, "ledger_size": 7}
        self.probes.append(Probe(**{**defaults, **fields}))

    def set_counts(self, counts: list[int] | None, first_server: int = 0) -> None:
        for result in self.results[first_server:]:
            result.counts = counts

    def store_ballot(self, voter_index: int, digest: str) -> None:
        self.subtotals[0].voter_indexes.append(voter_index)
        self.subtotals[0].commitments.append(digest)
        self.set_counts([11, 11])

    def drop_ballot(self, subtotal_index: int, counts: list[int]) -> None:
        self.subtotals[subtotal_index].voter_indexes.pop()
        self.subtotals[subtotal_index].commitments.pop()
        self.set_counts(counts)

    def list_broken_promises(self) -> set[str]:
        violations = check_history(
            self.histories, self.subtotals, self.results, CLOSE_S, self.probes
        )
        return {violation.promise for violation in violations}


CASES = {
    "counted dropout": (
        lambda run: run.update_device(outcome="vanished", vanished=True, cluster_id=None),
        "",
    ),
    "late return": (lambda run: run.update_device(vanished=True, return_s=400, finish_s=401), ""),
    "second device": (
        lambda run: run.add_device(1, outcome="already_voted", choice=0, commitments=["other"]),
        "",
    ),
    "result after close": (lambda run: run.add_probe(shows_counts=True, time_s=61), ""),
    "lost ballot": (lambda run: run.drop_ballot(0, [10, 10]), "P1"),
    "receipt of another cluster": (lambda run: run.update_device(cluster_id="cluster-0"), "P1"),
    "two receipts": (lambda run: run.add_device(1, commitments=["other"]), "P1"),
    "counted but refused": (lambda run: run.update_device(outcome="closed", finish_s=61), "P1"),
    "forked ledger": (lambda run: [run.add_probe(ledger_root=root) for root in "ab"], "P1"),
    "repeated commitment": (
        lambda run: (
            run.add_device(21, cluster_id="cluster-0", commitments=["digest-1"]),
            run.store_ballot(21, "digest-1"),
        ),
        "P2",
    ),
    "set of nine": (lambda run: (run.drop_ballot(1, [11, 9]), run.histories.pop(19)), "P3"),
    "counted twice": (lambda run: run.store_ballot(1, "other"), "P3 P4 P7"),
    "late answer": (lambda run: run.update_device(finish_s=301.5), "P4"),
    "no answer": (lambda run: run.update_device(outcome="vanished"), "P4"),
    "early close": (lambda run: run.add_device(30, outcome="closed"), "P4"),
    "honest ballot rejected": (lambda run: run.add_device(30, outcome="rejected"), "P4"),
    "result before close": (lambda run: run.add_probe(shows_counts=True, time_s=59), "P5"),
    "missing result": (lambda run: run.set_counts(None, first_server=2), "P6"),
    "no servers": (lambda run: run.results.clear(), "P6"),
    "disagreement": (lambda run: run.set_counts([10, 11], first_server=2), "P6 P7"),
    "wrong total": (lambda run: run.set_counts([11, 11]), "P6 P7"),
    "swapped counts": (lambda run: run.set_counts([10, 11]), "P7"),
    "invented ballot": (lambda run: run.store_ballot(99, "other"), "P7"),
    "invalid ballot counted": (lambda run: run.update_device(behavior="invalid_ballot"), "P7"),
    "stale answer": (lambda run: run.add_probe(required_ledger_size=8), "P8"),
}


@pytest.mark.parametrize("name", CASES)
def test_checker_reports_exactly_the_broken_promises(name):
    modify_run, expected_promises = CASES[name]
    run = Run()
    assert run.list_broken_promises() == set()
    modify_run(run)
    assert run.list_broken_promises() == set(expected_promises.split())
