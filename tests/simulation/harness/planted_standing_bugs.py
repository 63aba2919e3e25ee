"""Bugs that each remove one safety rule of deposits and sets."""

from random import Random
from unittest.mock import patch

from ruvera.crypto import vector_sharing
from ruvera.ledger import deposits
from ruvera.ledger.deposits import DepositState
from ruvera.ledger.pending_deposits import Standing
from ruvera.protocol import depositor
from ruvera.protocol.deposit import split_deposit
from ruvera.trustee.decisions import Decisions


def share_with_constant_polynomial():
    def split_without_randomness(*arguments):
        with patch.object(vector_sharing, "generate_scalars", lambda _, count: [0] * count):
            return split_deposit(*arguments)

    return patch.object(depositor, "split_deposit", split_without_randomness)


def reuse_polynomial():
    return patch.object(
        depositor, "split_deposit", lambda *arguments: split_deposit(*arguments[:-1], Random(0))
    )


def open_set_of_five_exclusive_deposits():
    return patch.object(deposits, "MIN_SET_SIZE", 5)


def take_reserved_voters():
    return patch.object(
        deposits, "Standing", lambda may_be_exclusive, _: Standing(may_be_exclusive, False)
    )


def reserve_members_of_sets():
    update_standings = DepositState._update_standings
    return patch.multiple(
        DepositState,
        is_excluded_from_clusters=lambda *_: False,
        _update_standings=lambda state, voters, is_reserved: update_standings(
            state, filter(state.get_pending_deposit, voters), is_reserved
        ),
    )


def release_without_confirmations():
    compute_release = Decisions._compute_release

    def compute_early_release(decisions, open_set):
        return compute_release(decisions, open_set._replace(confirmations=open_set.trustees))

    return patch.object(Decisions, "_compute_release", compute_early_release)


PLANTED_STANDING_BUGS = {
    bug.__name__: bug
    for bug in (
        share_with_constant_polynomial,
        reuse_polynomial,
        open_set_of_five_exclusive_deposits,
        take_reserved_voters,
        reserve_members_of_sets,
        release_without_confirmations,
    )
}
