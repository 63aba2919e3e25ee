"""The rules that accept or reject each ledger entry.

A verdict is hashed into the ledger and signed, so it may depend only on the state and the entry.
A `judge_*` function rejects a forged or malformed value by raising VerificationError.
"""

from collections.abc import Callable, Collection
from typing import Any

from ruvera.election import entries
from ruvera.election.amendments import Amended, VotingResumed, judge_amendment
from ruvera.election.entries import (
    CONSENSUS_ENTRY_VERSION,
    ENTRY_VERSION,
    ConsensusEntry,
    Entry,
    Rejection,
    Verdict,
)
from ruvera.errors import VerificationError
from ruvera.ledger.rules import closing, clusters, exposure, keys, recovery, version_1, version_2
from ruvera.ledger.rules.admissibility import verify_admissibility
from ruvera.ledger.state import ElectionState, Phase

# The phases of an entry type, and its judge, which also takes the entry's version.
_Rules = dict[type[Entry], tuple[Collection[Phase], Callable[[ElectionState, Any, int], Verdict]]]


def judge_entry(
    state: ElectionState,
    entry: Entry | None,
    version: int = ENTRY_VERSION,
    is_vouched: bool = False,
) -> Verdict:
    """Return the verdict on `entry` as the next entry of `state`; None is a malformed payload.

    `is_vouched` skips `verify_admissibility`, which the entry must then be known to pass.
    """
    is_outdated = version < state.min_entry_version and not (
        version == CONSENSUS_ENTRY_VERSION and isinstance(entry, ConsensusEntry)
    )
    if entry is None or is_outdated:
        return Verdict(Rejection.MALFORMED)
    phases, judge = _RULES_BY_VERSION[version][type(entry)]
    if state.phase not in phases:
        return Verdict(Rejection.WRONG_PHASE)
    try:
        if not is_vouched:
            verify_admissibility(state.manifest, entry, version)
        return judge(state, entry, version)
    except VerificationError:
        return Verdict(Rejection.VERIFICATION_FAILED)


def _accept_entry(_state: ElectionState, _entry: Entry, _version: int) -> Verdict:
    return Verdict()


def _judge_amended(state: ElectionState, entry: Amended, _version: int) -> Verdict:
    return Verdict(judge_amendment(state, entry))


_ANY_PHASE = tuple(Phase)
_KEY_GENERATION = (Phase.KEY_GENERATION,)
_OPEN = (Phase.OPEN,)

_RULES: _Rules = {
    entries.TermStarted: (_ANY_PHASE, _accept_entry),
    entries.Rejoined: (_ANY_PHASE, _accept_entry),
    entries.Recovered: (_ANY_PHASE, recovery.judge_recovered),
    VotingResumed: (_KEY_GENERATION + _OPEN, recovery.judge_voting_resumed),
    entries.OfficerWaived: (_OPEN, recovery.judge_officer_waived),
    entries.KeyDealt: (_KEY_GENERATION, keys.judge_key_dealt),
    entries.DealerAccused: (_KEY_GENERATION, keys.judge_dealer_accused),
    entries.KeyShareConfirmed: (_KEY_GENERATION + _OPEN, keys.judge_key_share_confirmed),
    entries.ElectionOpened: (_KEY_GENERATION, keys.judge_election_opened),
    Amended: (_KEY_GENERATION + _OPEN, _judge_amended),
    entries.ClusterOpened: (_OPEN, clusters.judge_cluster_opened),
    entries.ClusterReassigned: (_OPEN, clusters.judge_cluster_reassigned),
    entries.SubtotalCommitted: (_OPEN, clusters.judge_subtotal_committed),
    entries.ClusterAborted: (_OPEN, clusters.judge_cluster_aborted),
    entries.AbortRequested: (_OPEN, clusters.judge_abort_requested),
    entries.DowntimeReported: (_OPEN, closing.judge_downtime_reported),
    entries.GraceStarted: (_OPEN, closing.judge_grace_started),
    entries.GraceEnded: (_OPEN, closing.judge_grace_ended),
    entries.ElectionClosed: (_OPEN, closing.judge_election_closed),
    entries.DecryptionShared: ((Phase.CLOSED,), keys.judge_decryption_shared),
}

_VERSION_2_RULES: _Rules = {
    entries.SubtotalCommitted: (_OPEN, version_2.judge_subtotal_committed),
    entries.RosterRecorded: (_OPEN, version_2.judge_roster_recorded),
    entries.ClosePrepared: (_OPEN, version_2.judge_close_prepared),
    entries.ElectionClosed: (_OPEN, version_2.judge_election_closed),
}

_VERSION_1_RULES: _Rules = {
    entries.KeyShareConfirmed: (_KEY_GENERATION, keys.judge_key_share_confirmed),
    entries.ElectionOpened: (_KEY_GENERATION, version_1.judge_election_opened),
    entries.ClusterReassigned: (_OPEN, clusters.judge_successor),
    entries.SubtotalCommitted: (_OPEN, version_1.judge_subtotal_committed),
    entries.ClusterAborted: (_OPEN, version_1.judge_cluster_aborted),
    entries.ElectionClosed: (_OPEN, version_1.judge_election_closed),
}

_RULES_BY_VERSION: dict[int, _Rules] = {
    1: _RULES | _VERSION_1_RULES,
    2: _RULES | _VERSION_2_RULES,
    3: _RULES,
    4: _RULES | {entries.ExposureProved: (_OPEN, exposure.judge_exposure_proved)},
}
