"""Running totals over the accepted subtotals: the encrypted sum and the turnout over time."""

import math
from copy import copy
from functools import lru_cache

from ruvera.crypto.elgamal import Ciphertext, sum_ciphertexts, sum_encoded_ciphertexts
from ruvera.crypto.group import IDENTITY
from ruvera.election.manifest import Manifest

MAX_TURNOUT_BUCKET_COUNT = 288
_SUM_BATCH_SIZE = 64
_CACHED_BATCH_COUNT = 16


class EncryptedTotal:
    """The sum of ciphertexts, added in batches because each addition costs a field inversion."""

    def __init__(self, slot_count: int) -> None:
        self._sums = (Ciphertext(IDENTITY, IDENTITY),) * slot_count
        self._batch: list[bytes] = []
        self._subtotal_count = 0

    def add_subtotal(self, ciphertexts: bytes) -> None:
        """Add `ciphertexts`, a valid encoding of one ciphertext for each slot."""
        self._batch.append(ciphertexts)
        self._subtotal_count += 1
        # Both states then have the same batches, even after a snapshot has flushed one of them.
        if self._subtotal_count % _SUM_BATCH_SIZE == 0:
            self._flush_batch()

    def get_ciphertexts(self) -> tuple[Ciphertext, ...]:
        """Return the sum for each slot."""
        if self._batch:
            self._flush_batch()
        return self._sums

    def __copy__(self) -> "EncryptedTotal":
        result = EncryptedTotal(len(self._sums))
        result._sums, result._subtotal_count = self.get_ciphertexts(), self._subtotal_count
        return result

    def _flush_batch(self) -> None:
        batch_sums = _sum_batch(tuple(self._batch), len(self._sums))
        self._sums = tuple(map(sum_ciphertexts, zip(self._sums, batch_sums, strict=True)))
        self._batch = []


# The committed state sums the same batches as the speculative one, shortly afterwards.
_sum_batch = lru_cache(maxsize=_CACHED_BATCH_COUNT)(sum_encoded_ciphertexts)


class TurnoutHistogram:
    """Ballots by time. `ballot_counts[i]` starts at `start_s + i * bucket_duration_s`."""

    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        duration_s = manifest.closes_at_s - manifest.opens_at_s
        self.start_s = manifest.opens_at_s
        self.bucket_duration_s = math.ceil(duration_s / MAX_TURNOUT_BUCKET_COUNT)
        self.ballot_counts = [0] * math.ceil(duration_s / self.bucket_duration_s)

    def add_ballots(self, wall_time_s: int, ballot_count: int) -> None:
        """Count `ballot_count` ballots at `wall_time_s`, clamped to the voting period."""
        bucket_index = int((wall_time_s - self.start_s) // self.bucket_duration_s)
        if not 0 <= bucket_index < len(self.ballot_counts):
            bucket_index = 0 if bucket_index < 0 else -1
        self.ballot_counts[bucket_index] += ballot_count

    def extend_period(self, closes_at_s: float) -> None:
        """Cover the time up to the later `closes_at_s`, merging pairs of buckets if necessary."""
        counts, duration_s = self.ballot_counts, closes_at_s - self.start_s
        while duration_s > MAX_TURNOUT_BUCKET_COUNT * self.bucket_duration_s:
            self.bucket_duration_s *= 2
            counts = [sum(counts[index : index + 2]) for index in range(0, len(counts), 2)]
        bucket_count = math.ceil(duration_s / self.bucket_duration_s)
        self.ballot_counts = counts + [0] * (bucket_count - len(counts))

    def __copy__(self) -> "TurnoutHistogram":
        result = TurnoutHistogram(self._manifest)
        result.bucket_duration_s = self.bucket_duration_s
        result.ballot_counts = copy(self.ballot_counts)
        return result
