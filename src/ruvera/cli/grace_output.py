"""The end of the grace, as `ruvera status` and `ruvera result` print it."""

from ruvera.ledger.ticks import GRACE_END_RESOLUTION_S
from ruvera.text.time_format import format_time, load_time_zone


def format_grace_end(min_end_s: float, max_end_s: float | None, time_zone: str) -> str:
    """Return the time between the Unix times `min_end_s` and `max_end_s`, which may be unknown."""
    zone = load_time_zone(time_zone)
    min_end = format_time(min_end_s, zone)
    if max_end_s is None:
        return f"{min_end} or later"
    if round(max_end_s - min_end_s) <= GRACE_END_RESOLUTION_S:
        return min_end
    return f"between {min_end} and {format_time(max_end_s, zone)}"
