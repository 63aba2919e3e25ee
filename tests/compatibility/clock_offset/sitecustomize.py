"""Adds TEST_CLOCK_OFFSET_S to the Unix time of a process that has this directory in PYTHONPATH."""

import os
import time

_get_real_time_s = time.time
time.time = lambda: _get_real_time_s() + float(os.environ["TEST_CLOCK_OFFSET_S"])
