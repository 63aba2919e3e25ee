"""Malicious devices. Each deviates in one step, and signs and proves everything that it can."""

from collections.abc import Sequence

from msgspec.structs import replace

from ruvera.crypto.ballot import PreparedBallot, SealedBallot
from ruvera.crypto.commitments import Opening
from ruvera.crypto.group import Point, decode_scalars, encode_scalars
from ruvera.protocol import frames
from ruvera.protocol.device import Device
from ruvera.protocol.device_step import Step
from ruvera.protocol.shares import ShareExchange
from ruvera.simulator.workload import Behavior

_FORGED_VOTE_COUNT = 1000


class _InvalidBallot(PreparedBallot):
    def seal_slots(self, slot_values: Sequence[int]) -> tuple[SealedBallot, Opening]:
        return super().seal_slots([_FORGED_VOTE_COUNT, *slot_values[1:]])

    def _commit_witness(self, witness: Sequence[int]) -> Point:
        return self._key.commit_vector([*witness, self._blinding])


class InvalidBallotDevice(Device):
    """Commits to 1,000 votes in the first slot."""

    _ballot_class = _InvalidBallot


class BadSharesDevice(Device):
    """Sends authentic shares that contradict its commitments, to one, some or all clustermates."""

    def _split_ballot(
        self, exchange: ShareExchange, remainder: Opening
    ) -> tuple[bytes, list[Opening]]:
        commitments, shares = super()._split_ballot(exchange, remainder)
        other_indexes = [index for index in range(len(shares)) if index != exchange.position - 1]
        victim_count = self._draw_victim_count(len(other_indexes))
        for index in self._rng.sample(other_indexes, victim_count):
            shares[index] = _add_forged_votes(shares[index])
        return commitments, shares

    def _draw_victim_count(self, max_count: int) -> int:
        return self._rng.choice([1, max_count // 3, max_count])


class BadPartialSumDevice(Device):
    """Releases a partial sum with 1,000 extra votes in the first slot."""

    def _handle_request(self, request: frames.ClusterRequest) -> Step:
        attempt = self._get_attempt()
        if isinstance(request, frames.Certificate) and (seat := attempt.seat) and seat.partial_sum:
            opening = decode_scalars(seat.partial_sum, self._manifest.layout.witness_size + 1)
            attempt.seat = replace(seat, partial_sum=encode_scalars(_add_forged_votes(opening)))
        return super()._handle_request(request)


DEVICE_CLASSES: dict[Behavior, type[Device]] = {
    "honest": Device,
    "invalid_ballot": InvalidBallotDevice,
    "bad_shares": BadSharesDevice,
    "bad_partial_sum": BadPartialSumDevice,
}


def _add_forged_votes(opening: Opening) -> Opening:
    return [opening[0] + _FORGED_VOTE_COUNT, *opening[1:]]
