"""The failure that every check of the simulation raises."""


class ViolationError(AssertionError):
    """A run broke `promise`: "P1" to "P8", "evidence" or "liveness"."""

    def __init__(self, promise: str, description: str) -> None:
        super().__init__(f"{promise}: {description}")
        self.promise = promise
