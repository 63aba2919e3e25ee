"""Builds ledgers with the entries and signatures of earlier releases."""

import dataclasses

from msgspec.structs import replace

from ruvera.election import entries
from ruvera.ledger.rules.version_2 import compute_attestation_digest
from tests.support.ledgers import LedgerBuilder, sign_as_servers


class LegacyBuilder(LedgerBuilder):
    """A ledger under a manifest of `version`. It writes the entries of `self.version`."""

    def __init__(self, election, version):
        officer_key = election.manifest.officer_key if version > 1 else None
        manifest = replace(election.manifest, version=version, officer_key=officer_key)
        super().__init__(dataclasses.replace(election, manifest=manifest))
        self.version = version

    def attest_subtotal(self, subtotal, wall_time_s=0, completion=b""):
        entry = super().attest_subtotal(subtotal, wall_time_s, completion)
        if self.version == entries.ENTRY_VERSION:
            return entry
        digest = entry.completion_digest if self.version > 1 else None
        entry = replace(entry, completion_digest=digest, prefix_digest=None)
        attesters = [item.server_index for item in entry.attestations]
        digest = compute_attestation_digest(self.manifest, entry)
        return replace(entry, attestations=sign_as_servers(self.election, digest, attesters))

    def abort_voters(self, voters):
        return self.append_entry(entries.ClusterAborted(self.open_cluster(voters), None, (), ()))


def open_legacy_ledger(election, version):
    """Return the ledger of `election`, under a manifest of `version`, after key generation."""
    ledger = LegacyBuilder(election, version)
    ledger.open_election()
    return ledger
