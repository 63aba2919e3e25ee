"""Garbage collector settings for processes whose pauses add to voters' latency."""

import gc


def reduce_collection_pauses() -> None:
    """Exclude the loaded modules from every later collection, and collect less often."""
    gc.freeze()
    gc.set_threshold(20_000, 20, 20)
