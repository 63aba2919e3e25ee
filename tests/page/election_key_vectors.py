"""Openings of an election whose trustees hold a part of the key."""

from ruvera.page.site import pin_manifest
from tests.support.trustee_key import KeyLedgerBuilder, create_key_election, create_opening_proofs


def generate_election_key_vectors() -> dict:
    ledger = KeyLedgerBuilder(create_key_election())
    ledger.open_election()
    proofs = create_opening_proofs(ledger)
    return {
        "manifest": pin_manifest(ledger.manifest, [""] * ledger.manifest.server_count),
        "key": ledger.state.election_key.encode(),
        "valid": proofs.pop("valid"),
        "forged": proofs,
    }
