"""The process's limit of open files."""

import resource
import sys

# About twice a gateway's sessions, or the highest limit that macOS accepts.
MAX_FILE_DESCRIPTORS = 10_240 if sys.platform == "darwin" else 20_480


def raise_descriptor_limit() -> int:
    """Raise the soft limit on open files toward MAX_FILE_DESCRIPTORS; return the usable count."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    usable_count = MAX_FILE_DESCRIPTORS
    if hard_limit != resource.RLIM_INFINITY:
        usable_count = min(usable_count, hard_limit)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, usable_count), hard_limit))
    return usable_count
