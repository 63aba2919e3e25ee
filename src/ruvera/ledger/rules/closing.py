"""The rules of the ticks, of the grace and of the close."""

from ruvera.election import entries
from ruvera.election.entries import Rejection, Verdict, convert_to_ms
from ruvera.ledger.rules.statements import judge_statements
from ruvera.ledger.state import ElectionState


def judge_voting_ticked(state: ElectionState, entry: entries.VotingTicked) -> Verdict:
    if state.voting_ticks.has_tick(entry.interval_index, entry.is_certain):
        return Verdict(Rejection.DUPLICATE)
    return _judge_tick(state, entry)


def judge_grace_ticked(state: ElectionState, entry: entries.GraceTicked) -> Verdict:
    if state.grace_started_index is None:
        return Verdict(Rejection.WRONG_PHASE)
    if entry.closes_at_ms != convert_to_ms(state.closes_at_s):
        return Verdict(Rejection.WRONG_TIME)
    if entry.live_ms <= state.grace_ticks.live_ms:
        return Verdict(Rejection.DUPLICATE)
    return _judge_tick(state, entry)


def _judge_tick(state: ElectionState, entry: entries.VotingTicked | entries.GraceTicked) -> Verdict:
    # A recovery may drop ballots, and then the time in which they were cast must not count.
    if state.grace_ended_index is not None or entry.recovery_digest != state.recovery_digest:
        return Verdict(Rejection.WRONG_PHASE)
    if state.is_grace_blocked:
        return Verdict(Rejection.AWAITING_OFFICER)
    return judge_statements(state, entry)


def judge_grace_started(state: ElectionState, entry: entries.GraceStarted) -> Verdict:
    if state.grace_started_index is not None:
        return Verdict(Rejection.DUPLICATE)
    if state.is_grace_blocked:
        return Verdict(Rejection.AWAITING_OFFICER)
    if entry.closes_at_ms != convert_to_ms(state.closes_at_s):
        return Verdict(Rejection.WRONG_TIME)
    return judge_statements(state, entry)


def judge_grace_ended(state: ElectionState, entry: entries.GraceEnded) -> Verdict:
    if state.grace_started_index is None or state.decisions.approved_reason is not None:
        return Verdict(Rejection.WRONG_PHASE)
    if state.grace_ended_index is not None:
        return Verdict(Rejection.DUPLICATE)
    if state.is_grace_blocked:
        return Verdict(Rejection.AWAITING_OFFICER)
    # After a waiver, this entry drops all deposits. The total needs those of due pages.
    if state.is_officer_waived and state.deposits.due_pages:
        return Verdict(Rejection.WRONG_PHASE)
    if entry.ended_at_ms != convert_to_ms(state.compute_grace_end_s()):
        return Verdict(Rejection.WRONG_TIME)
    return judge_statements(state, entry)


def judge_grace_end_bounded(state: ElectionState, entry: entries.GraceEndBounded) -> Verdict:
    # A recovery may drop the GraceEnded that the signers saw.
    if state.grace_ended_index is None or entry.recovery_digest != state.recovery_digest:
        return Verdict(Rejection.WRONG_PHASE)
    if state.max_grace_end_s is not None:
        return Verdict(Rejection.DUPLICATE)
    return judge_statements(state, entry)


def judge_election_closed(state: ElectionState, entry: entries.ElectionClosed) -> Verdict:
    if not state.is_total_final:
        return Verdict(Rejection.WRONG_PHASE)
    if entry.root != state.compute_closing_root():
        return Verdict(Rejection.WRONG_ROOT)
    return judge_statements(state, entry)
