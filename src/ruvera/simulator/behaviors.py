"""Malicious devices. Each deviates in one step, and signs and proves everything that it can."""

from msgspec.structs import replace

from ruvera.crypto.elgamal import Opening
from ruvera.crypto.group import ORDER
from ruvera.protocol import frames
from ruvera.protocol.device import Device, Step
from ruvera.protocol.shares import ShareExchange, decode_openings, encode_openings
from ruvera.simulator.workload import Behavior

_FORGED_VOTE_COUNT = 1000


class InvalidBallotDevice(Device):
    """Commits to 1,000 votes in the first slot."""

    def _encode_choice(self, choice: int) -> list[int]:
        return [_FORGED_VOTE_COUNT, *super()._encode_choice(choice)[1:]]


class BadSharesDevice(Device):
    """Sends authentic shares that contradict its commitments, to one, some or all clustermates."""

    def _split_ballot(
        self, exchange: ShareExchange, remainders: list[Opening]
    ) -> tuple[bytes, list[list[Opening]]]:
        commitments, shares = super()._split_ballot(exchange, remainders)
        other_indexes = [index for index in range(len(shares)) if index != exchange.position - 1]
        victim_count = self._rng.choice([1, len(other_indexes) // 3, len(other_indexes)])
        for index in self._rng.sample(other_indexes, victim_count):
            shares[index] = _add_forged_votes(shares[index])
        return commitments, shares


class BadPartialSumDevice(Device):
    """Releases a partial sum with 1,000 extra votes and a valid proof of knowledge."""

    def _handle_request(self, request: frames.ClusterRequest) -> Step:
        attempt = self._get_attempt()
        if isinstance(request, frames.Certificate) and (seat := attempt.seat) and seat.partial_sum:
            openings = decode_openings(seat.partial_sum, self._manifest.slot_count)
            attempt.seat = replace(seat, partial_sum=encode_openings(_add_forged_votes(openings)))
        return super()._handle_request(request)


DEVICE_CLASSES: dict[Behavior, type[Device]] = {
    "honest": Device,
    "invalid_ballot": InvalidBallotDevice,
    "bad_shares": BadSharesDevice,
    "bad_partial_sum": BadPartialSumDevice,
}


def _add_forged_votes(openings: list[Opening]) -> list[Opening]:
    return [((value + _FORGED_VOTE_COUNT) % ORDER, blinding) for value, blinding in openings]
