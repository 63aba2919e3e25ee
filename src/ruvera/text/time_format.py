"""The one format in which commands and documents state a time."""

from datetime import UTC, datetime, tzinfo
from zoneinfo import ZoneInfo

from ruvera.errors import InputError


def format_time(time_s: float, time_zone: tzinfo = UTC) -> str:
    """Return the Unix time `time_s` as a date and time with its offset from UTC."""
    time = datetime.fromtimestamp(time_s, time_zone)
    offset = time.isoformat()[-len("+00:00") :] if time.utcoffset() else ""
    return f"{time:%Y-%m-%d %H:%M:%S} UTC{offset}"


def load_time_zone(name: str) -> tzinfo:
    """Return the zone of an IANA `name` or of an offset such as "+01:00". An empty name is UTC."""
    try:
        if name[:1] in "+-":
            time = datetime.fromisoformat(f"2000-01-01T00:00{name or 'Z'}")
            if time.timestamp() % 60:
                raise ValueError("the offset is not a whole number of minutes")
            return time.tzinfo or UTC
        return ZoneInfo(name)
    except (KeyError, OSError, ValueError) as error:
        raise InputError(
            f"time zone is {name!r}, expected a name such as Europe/Stockholm, or an offset such "
            "as +01:00"
        ) from error
