"""The rules that only a paged set has. `ledger.paged_set` explains its entries."""

from ruvera.election.deposit_entries import PagedSetRestored
from ruvera.election.entries import PagePrepared, Rejection, Verdict
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.errors import VerificationError
from ruvera.ledger.rules.deposits import (
    hash_frozen_deposits,
    judge_part_subtotal,
    read_members_digest,
    verify_opening,
)
from ruvera.ledger.state import ElectionState


def judge_page_prepared(state: ElectionState, entry: PagePrepared) -> Verdict:
    paged_set = state.deposits.paged_set
    if paged_set is None or not paged_set.is_page_open(entry.page_index):
        return Verdict(Rejection.CLUSTER_NOT_OPEN)
    # Attesters can record one digest twice. Verifiers would check only one of the two pages, and
    # the head would open the commitments of both.
    if entry.subtotal.cluster_id in paged_set.prepared_pages:
        return Verdict(Rejection.DUPLICATE)
    return judge_part_subtotal(paged_set.build_page(entry.page_index), entry.due_entry)


def judge_paged_set_restored(state: ElectionState, entry: PagedSetRestored) -> Verdict:
    verify_opening(state, entry)
    if len(set(numbers := (*entry.head, *entry.excluded))) < len(numbers):
        raise VerificationError("head and excluded name a deposit twice")
    if rejection := find_freezing_obstacle(state, entry):
        return Verdict(rejection)
    if state.open_clusters:
        return Verdict(Rejection.VOTER_NOT_FREE)
    # Checked last, so that this rejection identifies an entry that lacks only the resumption.
    return Verdict(Rejection.AWAITING_OFFICER if state.is_voting_paused else None)


def find_freezing_obstacle(state: ElectionState, entry: PagedSetRestored) -> Rejection | None:
    """Return why `state` cannot have the set of `entry` even without a pause and open clusters."""
    deposits, pending = state.deposits, state.deposits.pending
    if state.is_online_total_final or deposits.paged_set is not None:
        return Rejection.WRONG_PHASE
    head, excluded = pending.list_deposits(entry.head), pending.list_deposits(entry.excluded)
    is_pending = (len(head), len(excluded)) == (len(entry.head), len(entry.excluded))
    digest = hash_frozen_deposits(state, entry.recovery_digest, head, excluded)
    if not is_pending or digest != read_members_digest(entry):
        return Rejection.DEPOSIT_NOT_PENDING
    # Any `t` trustees include an honest confirmer of a released set, who checks none of its voters
    # as exclusive. So a new set can take these deposits together with the others.
    is_replaceable = bool(excluded) and all(map(pending.is_checked_exclusive, entry.head))
    if is_replaceable or deposits.count_exclusive(x.summary for x in head) < MIN_SET_SIZE:
        return Rejection.SET_TOO_SMALL
    return None
