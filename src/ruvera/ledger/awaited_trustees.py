"""Which trustees the deposits wait for."""

from ruvera.ledger.state import ElectionState


def list_awaited_trustees(state: ElectionState) -> list[str]:
    """Return the names of those who owe a check, a confirmation or a release that is needed."""
    if state.is_total_final:
        return []
    manifest, pending = state.manifest, state.deposits.pending
    trustees = set(range(manifest.trustee_count))
    awaited = {trustee for trustee in trustees if not pending.has_found_all_usable(trustee)}
    if len(trustees - awaited) >= manifest.trustee_threshold:
        awaited.clear()
    for open_set in state.deposits.open_sets.values():
        is_confirmed = len(open_set.confirmations) >= manifest.trustee_threshold
        steps = open_set.releases if is_confirmed else open_set.confirmations
        awaited |= trustees - {item.trustee for item in steps}
    return [manifest.trustees[index].name for index in sorted(awaited)]
