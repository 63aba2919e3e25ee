"""An adversary with every server's key and all traffic, who solves for the ballots.

It decrypts each sealed pad and subtotal, and reads each release. Every value is a linear equation
in the voters' ballots, the sealed pads and the dealers' polynomial coefficients. Gaussian
elimination of the pads and coefficients leaves everything that follows about the ballots. The
model assumes no set rule and no freshness rule, and covers one slot.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from ruvera.crypto.elgamal import decode_ciphertexts
from ruvera.crypto.group import (
    IDENTITY,
    ORDER,
    VALUE_GENERATOR,
    Point,
    decode_scalars,
    multiply_base,
)
from ruvera.crypto.sharing import compute_lagrange_weights
from ruvera.crypto.threshold import recover_key_share
from ruvera.election.entries import Subtotal
from ruvera.election.identity import ServerIdentity
from ruvera.ledger.state import ElectionState
from ruvera.protocol import frames
from ruvera.protocol.roster import derive_cluster

# A ballot is named by its voter index, and an attempt's pad (degree 0) or coefficient by
# (signing key, degree).
Variable = int | tuple[bytes, int]


@dataclass
class Equation:
    """States that `VALUE_GENERATOR * sum(weight * variable)` equals `value`."""

    weights: dict[Variable, int]
    value: Point

    def normalize_weight(self, pivot: Variable) -> None:
        inverse = pow(self.weights[pivot], -1, ORDER)
        self.weights = {name: weight * inverse % ORDER for name, weight in self.weights.items()}
        self.value *= inverse

    def eliminate_variable(self, pivot: Variable, normalized: "Equation") -> None:
        if factor := self.weights.get(pivot):
            for name, weight in normalized.weights.items():
                if result := (self.weights.pop(name, 0) - factor * weight) % ORDER:
                    self.weights[name] = result
            self.value -= normalized.value * factor


class Adversary:
    """Collects equations from the frames of each device."""

    def __init__(self, state: ElectionState, identities: Sequence[ServerIdentity]) -> None:
        dealings = tuple(state.dealings.values())
        weights = compute_lagrange_weights(tuple(range(1, len(identities) + 1)))
        self._secret_key = sum(
            weights[index] * recover_key_share(dealings, index, identity.exchange_key)
            for index, identity in enumerate(identities)
        )
        assert multiply_base(self._secret_key) == state.election_key
        self._manifest = state.manifest
        self._equations: list[Equation] = []
        self._rosters: dict[bytes, tuple[list[frames.JoinHeader], int]] = {}
        self._certificates: dict[frames.JoinHeader, frames.Certificate] = {}

    def record_frame(
        self, join: frames.Join, frame: frames.ServerFrame | frames.DeviceFrame
    ) -> None:
        """Record a frame to or from the device whose current join is `join`."""
        match frame:
            case frames.Hello():
                [(ephemeral, commitment)] = decode_ciphertexts(join.ballot.sealed_pad, 1)
                pad = commitment - ephemeral * self._secret_key
                self._equations.append(Equation({(join.header.signing_key, 0): 1}, pad))
            case frames.Roster():
                headers = [member.header for member in frame.members]
                cluster = derive_cluster(self._manifest, frame.nonce, headers)
                self._rosters[cluster.cluster_id] = headers, cluster.threshold
            case frames.Certificate():
                self._certificates[join.header] = frame
            case frames.Release():
                value = VALUE_GENERATOR * decode_scalars(frame.partial_sum, 2)[0]
                self._equations.append(Equation(self._model_release(join.header, frame), value))

    def record_subtotal(self, subtotal: Subtotal) -> None:
        """Decrypt the stored subtotal of a cluster or a set."""
        [(ephemeral, commitment)] = decode_ciphertexts(subtotal.ciphertexts, 1)
        value = commitment - ephemeral * self._secret_key
        self._equations.append(Equation(dict.fromkeys(subtotal.voter_indexes, 1), value))

    def derive_ballot_sums(self) -> list[Equation]:
        """Return equations in ballots alone that span every such equation the traffic implies."""
        pivots: dict[Variable, Equation] = {}
        sums: list[Equation] = []
        for original in self._equations:
            equation = Equation(dict(original.weights), original.value)
            for pivot, normalized in pivots.items():
                equation.eliminate_variable(pivot, normalized)
            if pivot := next((name for name in equation.weights if isinstance(name, tuple)), None):
                equation.normalize_weight(pivot)
                pivots[pivot] = equation
            elif equation.weights:
                equation.normalize_weight(min(equation.weights))
                if equation not in sums:
                    sums.append(equation)
            else:
                assert equation.value == IDENTITY, "the traffic contradicts the linear model"
        return sums

    def _model_release(
        self, header: frames.JoinHeader, release: frames.Release
    ) -> dict[Variable, int]:
        headers, coefficient_count = self._rosters[release.cluster_id]
        position = headers.index(header) + 1
        weights: dict[Variable, int] = {}
        for dealer_position in self._certificates[header].positions:
            dealer = headers[dealer_position - 1]
            weights |= {dealer.voter_index: 1, (dealer.signing_key, 0): -1}
            for degree in range(1, coefficient_count):
                weights[dealer.signing_key, degree] = position**degree
        return weights


def solve_ballots(sums: Iterable[Equation]) -> dict[Variable, Point]:
    """Return every ballot that a linear combination of `sums` isolates.

    A row space contains a unit vector exactly if its reduced row echelon form has that row.
    """
    rows: dict[Variable, Equation] = {}
    for original in sums:
        equation = Equation(dict(original.weights), original.value)
        for pivot, row in rows.items():
            equation.eliminate_variable(pivot, row)
        if equation.weights:
            pivot = min(equation.weights)
            equation.normalize_weight(pivot)
            for row in rows.values():
                row.eliminate_variable(pivot, equation)
            rows[pivot] = equation
    return {voter: row.value for voter, row in rows.items() if len(row.weights) == 1}
