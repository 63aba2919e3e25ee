"""The rules that accept or reject each ledger entry.

A verdict is hashed into the ledger and signed, so it may depend only on the state and the entry.
A `judge_*` function rejects a forged or malformed value by raising VerificationError.
"""

from collections.abc import Callable, Collection
from typing import Any

from ruvera.election import entries
from ruvera.election.amendments import Amended, judge_amendment
from ruvera.election.entries import ENTRY_VERSION, Entry, Rejection, Verdict
from ruvera.errors import VerificationError
from ruvera.ledger.rules import closing, clusters, keys, statements, version_1
from ruvera.ledger.state import ElectionState, Phase

_Judge = Callable[[ElectionState, Any], Verdict]


def judge_entry(state: ElectionState, entry: Entry | None, version: int = ENTRY_VERSION) -> Verdict:
    """Return the verdict on `entry` as the next entry of `state`; None is a malformed payload."""
    if entry is None or version < state.min_entry_version:
        return Verdict(Rejection.MALFORMED)
    phases, judge = _RULES[type(entry)]
    if version == 1:
        phases, judge = _VERSION_1_RULES.get(type(entry), (phases, judge))
    if state.phase not in phases:
        return Verdict(Rejection.WRONG_PHASE)
    try:
        return judge(state, entry)
    except VerificationError:
        return Verdict(Rejection.VERIFICATION_FAILED)


def _accept_entry(_state: ElectionState, _entry: Entry) -> Verdict:
    return Verdict()


def _judge_amended(state: ElectionState, entry: Amended) -> Verdict:
    return Verdict(judge_amendment(state, entry))


_ANY_PHASE = tuple(Phase)
_KEY_GENERATION = (Phase.KEY_GENERATION,)
_OPEN = (Phase.OPEN,)

_RULES: dict[type[Entry], tuple[Collection[Phase], _Judge]] = {
    entries.TermStarted: (_ANY_PHASE, _accept_entry),
    entries.Rejoined: (_ANY_PHASE, _accept_entry),
    entries.Recovered: (_ANY_PHASE, statements.judge_recovered),
    entries.KeyDealt: (_KEY_GENERATION, keys.judge_key_dealt),
    entries.DealerAccused: (_KEY_GENERATION, keys.judge_dealer_accused),
    entries.KeyShareConfirmed: (_KEY_GENERATION + _OPEN, keys.judge_key_share_confirmed),
    entries.ElectionOpened: (_KEY_GENERATION, keys.judge_election_opened),
    Amended: (_KEY_GENERATION + _OPEN, _judge_amended),
    entries.ClusterOpened: (_OPEN, clusters.judge_cluster_opened),
    entries.ClusterReassigned: (_OPEN, clusters.judge_cluster_reassigned),
    entries.SubtotalCommitted: (_OPEN, clusters.judge_subtotal_committed),
    entries.ClusterAborted: (_OPEN, clusters.judge_cluster_aborted),
    entries.RosterRecorded: (_OPEN, clusters.judge_roster_recorded),
    entries.AbortRequested: (_OPEN, clusters.judge_abort_requested),
    entries.DowntimeReported: (_OPEN, closing.judge_downtime_reported),
    entries.GraceStarted: (_OPEN, closing.judge_grace_started),
    entries.GraceEnded: (_OPEN, closing.judge_grace_ended),
    entries.ClosePrepared: (_OPEN, closing.judge_close_prepared),
    entries.ElectionClosed: (_OPEN, closing.judge_election_closed),
    entries.DecryptionShared: ((Phase.CLOSED,), keys.judge_decryption_shared),
}

_VERSION_1_RULES: dict[type[Entry], tuple[Collection[Phase], _Judge]] = {
    entries.KeyShareConfirmed: (_KEY_GENERATION, keys.judge_key_share_confirmed),
    entries.ElectionOpened: (_KEY_GENERATION, version_1.judge_election_opened),
    entries.ClusterReassigned: (_OPEN, clusters.judge_successor),
    entries.SubtotalCommitted: (_OPEN, version_1.judge_subtotal_committed),
    entries.ClusterAborted: (_OPEN, version_1.judge_cluster_aborted),
    entries.ElectionClosed: (_OPEN, version_1.judge_election_closed),
}
