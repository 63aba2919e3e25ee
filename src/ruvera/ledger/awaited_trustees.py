"""Which trustees the deposits, the opening and the result wait for."""

from collections.abc import Container

from ruvera.ledger.state import ElectionState, Phase


def list_awaited_trustees(
    state: ElectionState, end_number: int | None = None, set_ids: Container[bytes] | None = None
) -> list[str]:
    """Return the names of those who owe a check, a confirmation or a release that is needed.

    If given, only the deposits before `end_number` and the sets in `set_ids` count.
    """
    if state.is_online_total_final:
        return []
    manifest, pending = state.manifest, state.deposits.pending
    trustees = set(range(manifest.trustee_count))
    awaited = {item for item in trustees if not pending.has_found_all_usable(item, end_number)}
    if len(trustees - awaited) >= manifest.trustee_threshold:
        awaited.clear()
    for set_id, open_set in state.deposits.open_sets.items():
        if set_ids is not None and set_id not in set_ids:
            continue
        is_confirmed = len(open_set.confirmations) >= manifest.trustee_threshold
        steps = open_set.releases if is_confirmed else open_set.confirmations
        awaited |= trustees - {item.trustee for item in steps}
    return [manifest.trustees[index].name for index in sorted(awaited)]


def list_awaited_key_trustees(state: ElectionState) -> list[str]:
    """Return the names of those who have yet to take the current step with their key part.

    The opening needs all of them. The result needs only enough of them to make `t`.
    """
    manifest, key = state.manifest, state.trustee_key
    finished: Container[int]
    if manifest.has_trustee_key and state.phase is Phase.KEY_GENERATION:
        finished = key.key_signatures if key.get_joint_key() else key.dealings
    elif state.phase is Phase.CLOSED and not key.is_decrypted:
        finished = key.decryption_shares if key.is_endorsed else key.endorsers
    else:
        return []
    return [item.name for index, item in enumerate(manifest.trustees) if index not in finished]
