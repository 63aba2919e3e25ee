"""Entry point of a job worker, whose stdin is a socket to its server.

It reads the manifest, sends a reply without a result, and then answers each batch in order.
It has no key, no file and no log.
"""

import pickle
import signal
import socket
import time
from collections.abc import Sequence

import ruvera.protocol.evidence  # noqa: F401  (The first job would wait for this import.)
from ruvera.election.manifest import decode_manifest
from ruvera.runtime import execute_job
from ruvera.server.garbage_collection import reduce_collection_pauses
from ruvera.server.job_encoding import WorkerReply, decode_values, encode_frame, register_manifest
from ruvera.server.memory_usage import read_peak_rss_bytes
from ruvera.server.worker_setup import connect_to_server, read_frame

# These are CPU times.
PROGRESS_INTERVAL_S = 0.05
MEMORY_SAMPLE_INTERVAL_S = 0.1
MAX_JOB_CPU_S = 10.0  # Far above the verification of the largest draft.


class JobRunner:
    """Sends a reply after each batch, and one without results for each interval of its CPU time."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._peak_rss_bytes = 0
        self._next_sample_s = 0.0
        self._job_start_s: float | None = None

    def run_jobs(self) -> None:
        """Report that this worker is ready, and answer the jobs in order."""
        self._send_reply()
        signal.signal(signal.SIGVTALRM, self._report_progress)
        signal.setitimer(signal.ITIMER_VIRTUAL, PROGRESS_INTERVAL_S, PROGRESS_INTERVAL_S)
        while True:
            frame = read_frame(self._connection)
            self._job_start_s = time.process_time()
            results = list(map(execute_job, decode_values(frame)))
            self._job_start_s = None
            self._send_reply(results)

    def _report_progress(self, *_arguments: object) -> None:
        # None also keeps a nested call of this handler from writing into the middle of a frame.
        start_s, self._job_start_s = self._job_start_s, None
        if start_s is not None and time.process_time() - start_s < MAX_JOB_CPU_S:
            self._send_reply()
        self._job_start_s = start_s

    def _send_reply(self, results: Sequence[object] = ()) -> None:
        if (cpu_s := time.process_time()) >= self._next_sample_s:
            self._peak_rss_bytes = read_peak_rss_bytes()
            self._next_sample_s = cpu_s + MEMORY_SAMPLE_INTERVAL_S
        reply = WorkerReply(cpu_s, self._peak_rss_bytes, results)
        self._connection.sendall(encode_frame(reply))


def main() -> None:
    """Run jobs until the server exits."""
    connection = connect_to_server()
    register_manifest(decode_manifest(pickle.loads(read_frame(connection))))
    reduce_collection_pauses()
    JobRunner(connection).run_jobs()


if __name__ == "__main__":
    main()
