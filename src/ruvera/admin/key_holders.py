"""The officer's choice of who holds the election key, and its consequences in English."""

from collections.abc import Sequence

from ruvera.election.manifest import Manifest
from ruvera.election.operators import compute_operator_powers
from ruvera.errors import InputError
from ruvera.text.count_format import format_count

_UNNAMED_OPERATOR = "whoever runs the servers"


def check_default_key_holders(manifest: Manifest) -> None:
    """Raise InputError if an inventory without `key_holders` lets one operator read a ballot."""
    powers, fault_limit = compute_operator_powers(manifest), manifest.fault_limit
    if not powers.can_read_ballot:
        return
    if manifest.operator_names:
        counts = (f"{name} runs {powers.server_counts[name]}" for name in powers.can_read_ballot)
        cause = (
            f"an operator of more than {fault_limit} of the {manifest.server_count} servers can "
            f"read a ballot alone, and {', '.join(counts)}."
        )
    else:
        cause = (
            f"no server has an operator, so one party may run all {manifest.server_count} and read "
            'ballots. Add operator = "NAME" to each server, naming whoever controls its machine. '
            f"That suffices if no operator has more than {fault_limit}."
        )
    raise InputError(
        f"{cause} Choose one of these lines, and write it above the servers:\n"
        '  key_holders = "servers and trustees"  # No operator can read a ballot or a sum, but '
        "losing too many trustees' keys loses the result.\n"
        '  key_holders = "servers"  # You trust these operators with the secrecy of the vote.'
    )


def describe_key_holders(manifest: Manifest) -> list[str]:
    """Return the lines that say who holds the election key, and what one operator can do."""
    powers, threshold = compute_operator_powers(manifest), manifest.trustee_key_threshold
    operators = (
        f"{name} ({format_count(count, 'server')})" for name, count in powers.server_counts.items()
    )
    holders = "the servers alone."
    if manifest.has_trustee_key:
        holders = (
            f"the servers and the trustees. The opening needs all {manifest.trustee_count} "
            f"trustees. The result needs {threshold}, and is lost with the keys of "
            f"{manifest.trustee_count - threshold + 1}, or with all copies of a subtotal's "
            "evidence."
        )
    return [
        f"Operators: {', '.join(operators) if manifest.operator_names else 'not named'}",
        f"  Can stop the vote alone: {_join_names(powers.can_stop_vote)}",
        f"  Can read a ballot alone: {_join_names(powers.can_read_ballot)}",
        f"  Can read the sums alone: {_join_names(powers.can_read_sums)}",
        f"Election key: held by {holders}",
    ]


def _join_names(names: Sequence[str]) -> str:
    return ", ".join(name or _UNNAMED_OPERATOR for name in names) or "none"
