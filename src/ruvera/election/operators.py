"""What each operator of the servers can do alone. See docs/trustee-key.md."""

from collections import Counter

from msgspec import Struct

from ruvera.election.manifest import Manifest


class OperatorPowers(Struct, frozen=True):
    """The operators that can do each thing without another operator and without a trustee.

    More than `f` servers can forge a subtotal, which reveals a chosen ballot or prevents a valid
    result. A majority can decrypt every subtotal at any time. The trustees' part of the election
    key prevents both decryptions. An empty name is the one operator that is assumed for all
    servers if the manifest names none.
    """

    server_counts: dict[str, int]
    can_stop_vote: tuple[str, ...]
    can_read_ballot: tuple[str, ...]
    can_read_sums: tuple[str, ...]


def compute_operator_powers(manifest: Manifest) -> OperatorPowers:
    """Return the powers of the operators of `manifest`, in the order of their first servers."""
    counts = Counter(manifest.operator_names or [""] * manifest.server_count)
    forgers = tuple(name for name, count in counts.items() if count > manifest.fault_limit)
    if manifest.has_trustee_key:
        return OperatorPowers(dict(counts), forgers, (), ())
    majorities = (name for name, count in counts.items() if count >= manifest.decryption_threshold)
    return OperatorPowers(dict(counts), forgers, forgers, tuple(majorities))
