"""Writes records to a store."""

from ruvera.consensus.store import LedgerStore


def write_record(disk, index, record):
    ledger_store = LedgerStore(disk)
    later_records = ledger_store.read_records(index + 1, 10_000)
    ledger_store.write_records(index, [record, *later_records], lambda: None)
    ledger_store.flush_writes()
