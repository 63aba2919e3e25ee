"""A standard error stream that drops what it cannot write at once."""

import io
import os
import select
import sys
from contextlib import suppress
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


class _LossyFile(io.FileIO):
    def write(self, data: "ReadableBuffer", /) -> int:
        content = bytes(data)
        # O_NONBLOCK is no alternative, since other processes share the open file description.
        with suppress(OSError):
            if select.select([], [self], [], 0)[1]:
                return os.write(self.fileno(), content[: select.PIPE_BUF])
        return len(content)


def make_stderr_lossy() -> None:
    """Replace `sys.stderr`, so that a full pipe or a failed write stops nothing in this process."""
    with suppress(io.UnsupportedOperation, AttributeError):  # It is in memory, or closed.
        file = _LossyFile(sys.stderr.fileno(), "w", closefd=False)
        sys.stderr = io.TextIOWrapper(
            io.BufferedWriter(file), sys.stderr.encoding, "backslashreplace", line_buffering=True
        )
