"""The one format in which commands and documents state a time."""

from datetime import UTC, datetime


def format_time(time_s: float) -> str:
    """Return the Unix time `time_s` as a UTC date and time."""
    return datetime.fromtimestamp(time_s, UTC).strftime("%Y-%m-%d %H:%M:%S UTC")
