"""Election formats and rules: manifest, roll, credentials, ledger entries, receipts."""
