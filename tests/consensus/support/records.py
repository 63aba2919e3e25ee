"""Writes records to a store."""

from ruvera.consensus.store import LedgerStore


def write_record(disk, index, record):
    ledger_store = LedgerStore(disk)
    ledger_store.write_records(index, [record], lambda: None)
    ledger_store.flush_writes()
