"""Follows a ledger in random rounds, and compares it with one that took an entry at a time."""

from ruvera.consensus.log import NO_VERDICT, Log
from ruvera.consensus.messages import LogRecord
from ruvera.consensus.store import LedgerStore
from ruvera.election.entries import (
    ClusterOpened,
    SubtotalCommitted,
    decode_verdict,
    try_decode_entry,
)
from ruvera.ledger.machine import ElectionMachine
from tests.simulation.harness.disk import Disk
from tests.support.ledgers import get_state_fields, sign_checkpoint


def verify_random_rounds(ledger, rng):
    """Require the verdicts, roots, state and listener calls of `ledger`, a LedgerBuilder."""
    machine, payloads = ElectionMachine(ledger.manifest), [payload for payload, _ in ledger.log]
    log = Log(ledger.manifest, LedgerStore(Disk()), machine)
    indexes, batched_entries, other_entries = [], [], []
    machine.subscribe(lambda index, *_: indexes.append((index, machine.committed.size)))
    machine.subscribe_openings(batched_entries.extend)
    machine.subscribe_subtotals(batched_entries.extend)
    machine.subscribe_unbatched(lambda *item: other_entries.append((*item, len(batched_entries))))
    while (size := log.size) < len(payloads):
        if rng.random() < 0.3:
            suffix = payloads[size : size + 40]
            append_round(log, rng.sample(suffix, rng.randint(1, len(suffix))))
            log.truncate(size)
        append_round(log, payloads[size : size + rng.choice([1, 2, 3, 20, 140])])
        assert log.get_root(log.size) == ledger.tree.get_root(log.size)
        is_last = log.size == len(payloads)
        size = log.size if is_last else rng.randint(log.committed_size, log.size)
        log.commit(sign_checkpoint(ledger.election, 0, size, log.get_root(size)))
    assert [(item.payload, item.verdict) for item in log.read_records(0, log.size)] == ledger.log
    assert get_state_fields(machine.committed) == get_state_fields(ledger.state)

    expected_batched, expected_others = [], []
    for index, (payload, encoded_verdict) in enumerate(ledger.log):
        entry, verdict = try_decode_entry(payload), decode_verdict(encoded_verdict)
        if verdict.is_accepted and isinstance(entry, ClusterOpened | SubtotalCommitted):
            expected_batched.append(entry)
        else:
            expected_others.append((index, entry, verdict, len(expected_batched)))
    assert indexes == [(index, index + 1) for index in range(len(payloads))]
    assert other_entries == expected_others
    assert sorted(batched_entries, key=get_type_name) == sorted(expected_batched, key=get_type_name)


def append_round(log, payloads):
    log.append_records([LogRecord(0, payload, NO_VERDICT) for payload in payloads])


def get_type_name(entry):
    return type(entry).__name__
