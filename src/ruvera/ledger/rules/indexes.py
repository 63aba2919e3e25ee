"""The check of the server and voter indexes in an entry."""

from collections.abc import Sequence

from ruvera.errors import VerificationError


def verify_indexes(indexes: Sequence[int], limit: int) -> None:
    """Raise VerificationError unless `indexes` are distinct and less than `limit`."""
    if indexes and (max(indexes) >= limit or len(set(indexes)) != len(indexes)):
        raise VerificationError(f"indexes must be distinct and less than {limit}")
