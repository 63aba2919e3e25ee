"""The memory use of this process."""

import resource
import sys
from pathlib import Path


def read_peak_rss_bytes() -> int:
    """Return the peak resident memory."""
    if sys.platform != "linux":
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    # Linux's ru_maxrss includes the parent's memory from before the exec.
    status = Path("/proc/self/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024
