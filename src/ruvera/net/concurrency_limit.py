"""A limit of concurrent downloads that follows the link's bandwidth."""

_MIN_COUNT = 2


class ConcurrencyLimit:
    """`count` starts low, since answers that queue on a slow link time out and are repeated."""

    def __init__(self, max_count: int) -> None:
        self.count = min(_MIN_COUNT, max_count)
        self._max_count = max_count

    def record_download(self, is_timely: bool) -> None:
        """Use equal steps, so that one slow server of several does not reduce `count`."""
        self.count = min(max(self.count + (1 if is_timely else -1), _MIN_COUNT), self._max_count)
