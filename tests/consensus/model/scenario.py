"""The fault models under which the ledger promises finality."""

from types import SimpleNamespace
from typing import NamedTuple

from ruvera.election.checkpoint import QuorumKind, count_required_signers
from ruvera.election.manifest import Manifest

MEMBERS, COLD_START, FULL_START, RECOVERY = QuorumKind

# By fault model: the kinds of vote that leaders request after the first start.
VOTE_KINDS = {
    # At most Q + V - n - f - 1 stale servers. No operator consents to a recovery.
    "cold": tuple(QuorumKind),
    # Any number of stale servers.
    "members": (MEMBERS,),
    # At most Q - f - 1 stale servers, since V is n.
    "full": (MEMBERS, FULL_START),
    # Operators consent. At most 2Q - n - f - 1 stale servers, since V is Q.
    "consent": tuple(QuorumKind),
    # Any number of empty disks, but no old disk, duplicate process or malicious signer.
    "empty": (MEMBERS, COLD_START, FULL_START),
    # Operators consent, with any number of old and empty disks. Only the close is final.
    "close": tuple(QuorumKind),
    # Any number of stale servers, in scripted schedules where a record or an offer exposes them.
    "detected": tuple(QuorumKind),
}


class Scenario(NamedTuple):
    fault_model: str
    server_count: int
    fault_limit: int

    def __str__(self):
        return f"{self.fault_model}:{self.server_count}:{self.fault_limit}"

    @property
    def honest_count(self):
        """The servers from this index on sign anything."""
        has_malicious_servers = self.fault_model != "empty"
        return self.server_count - self.fault_limit * has_malicious_servers

    @property
    def allows_consent(self):
        return self.fault_model in ("consent", "close", "detected")

    def build_manifest(self):
        """Return the attributes that the rules read, computed by `Manifest`'s own properties."""
        manifest = SimpleNamespace(
            servers=range(self.server_count),
            fault_limit=self.fault_limit,
        )
        for name in ("server_count", "_majority", "disk_majority", "quorum"):
            setattr(manifest, name, getattr(Manifest, name).fget(manifest))
        return manifest

    def compute_stale_limit(self):
        manifest = self.build_manifest()
        kinds = {"cold": COLD_START, "full": FULL_START, "consent": RECOVERY}
        if self.fault_model not in kinds:
            return self.server_count
        honest_signer_count = manifest.quorum - self.fault_limit
        voter_count = count_required_signers(manifest, kinds[self.fault_model])
        return honest_signer_count + voter_count - self.server_count - 1


def parse_scenario(text):
    fault_model, server_count, fault_limit = text.split(":")
    return Scenario(fault_model, int(server_count), int(fault_limit))
