"""Structured logs: one JSON object per line on stderr."""

import asyncio
import json
import logging
import sys
import traceback
from collections import Counter
from datetime import UTC, datetime
from typing import Any

MAX_RECORDS_PER_WINDOW = 50
WINDOW_S = 10


class JsonFormatter(logging.Formatter):
    """Formats a record as JSON, which also escapes any text that came from a client.

    Libraries put clients' addresses and requests into their records' arguments and exceptions, so
    only the format string, the exception's type and its stack are kept.
    """

    def __init__(self, server_name: str) -> None:
        super().__init__()
        self._server_name = server_name

    def format(self, record: logging.LogRecord) -> str:
        is_own_record = record.name.partition(".")[0] == "ruvera"
        fields: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "server": self._server_name,
            "logger": record.name,
            "message": record.getMessage() if is_own_record else str(record.msg),
        }
        if suppressed_count := getattr(record, "suppressed_count", 0):
            fields["suppressed_count"] = suppressed_count
        if record.exc_info and is_own_record:
            fields["traceback"] = self.formatException(record.exc_info)
        elif record.exc_info:
            _, error, stack = record.exc_info
            fields["traceback"] = "".join(traceback.format_tb(stack)) + type(error).__name__
        return json.dumps(fields)


class RateLimitFilter(logging.Filter):
    """Limits each logging statement, so that bad input cannot fill the disk with warnings."""

    def __init__(self) -> None:
        super().__init__()
        self._window_index = 0
        self._emitted_counts: Counter[tuple[str, int]] = Counter()
        self._suppressed_counts: Counter[tuple[str, int]] = Counter()

    def filter(self, record: logging.LogRecord) -> bool:
        window_index = int(record.created // WINDOW_S)
        if window_index != self._window_index:
            self._window_index = window_index
            self._emitted_counts.clear()
        call_site = (record.pathname, record.lineno)
        if self._emitted_counts[call_site] >= MAX_RECORDS_PER_WINDOW:
            self._suppressed_counts[call_site] += 1
            return False
        self._emitted_counts[call_site] += 1
        record.suppressed_count = self._suppressed_counts.pop(call_site, 0)
        return True


def log_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Log an exception that reached the event loop, unless a client only broke its connection."""
    error = context.get("exception")
    # For a disconnect during the TLS handshake, aiofastnet passes the class instead of an instance.
    is_connection_error = error is ConnectionResetError or isinstance(error, OSError)
    if not (is_connection_error and "transport" in context):
        # The default handler would print `context`, whose sockets show the client's address.
        exception = error if isinstance(error, BaseException) else None
        logging.getLogger("asyncio").error("unhandled error in the event loop", exc_info=exception)


def _log_unraisable_exception(unraisable: "sys.UnraisableHookArgs") -> None:
    """Log an exception that Python cannot raise, such as that of a non-ASCII TLS server name."""
    logging.getLogger("python").warning("ignored exception", exc_info=unraisable.exc_value)


def _is_relevant_transport_record(record: logging.LogRecord) -> bool:
    """Return False for the warning of a TCP transport whose peer has just reset the connection.

    The TLS transport above it is closing only from the next iteration of the event loop on, so no
    caller can avoid those writes. A write to a closed TLS transport has another message.
    """
    return record.msg != "write() called after connection lost."


def configure_logging(server_name: str, level: str) -> None:
    """Send this package's records from `level` up, and other libraries' warnings, to stderr."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(server_name))
    handler.addFilter(RateLimitFilter())
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("ruvera").setLevel(level.upper())
    logging.getLogger("aiofastnet").addFilter(_is_relevant_transport_record)
    logging.captureWarnings(True)
    sys.unraisablehook = _log_unraisable_exception
