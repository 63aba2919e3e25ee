"""The frames between a server and its job workers, each with a batch of pickled jobs or results.

Both ends are processes of one server, on a socket pair that nothing else can connect to.
"""

import io
import pickle
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

from ruvera.election.manifest import Manifest
from ruvera.server.worker_frames import build_frame

# Most jobs refer to the manifest, which takes longer to decode than a job takes to run.
_manifests_by_digest: dict[bytes, Manifest] = {}


class WorkerReply(NamedTuple):
    """A worker's resource use since its start, and the results of its oldest batch, if any."""

    cpu_s: float
    peak_rss_bytes: int
    results: Sequence[object] = ()


def register_manifest(manifest: Manifest) -> None:
    """Let the frames that this process decodes refer to `manifest` by its digest."""
    _manifests_by_digest[manifest.digest] = manifest


class FrameEncoder:
    """Pickles several values into one frame, which has each class and shared object once."""

    def __init__(self) -> None:
        self._output = io.BytesIO()
        self._pickler = pickle.Pickler(self._output, pickle.HIGHEST_PROTOCOL)
        self._pickler.dispatch_table = {Manifest: _reduce_manifest}

    def add_value(self, value: object) -> int:
        """Append `value`, and return the size of the payload."""
        self._pickler.dump(value)
        return self._output.tell()

    def build_frame(self) -> bytes:
        """Return the frame of the values so far."""
        return build_frame(self._output.getvalue())


def encode_frame(value: object) -> bytes:
    """Return the frame of `value`. `pickle.loads` decodes the part after the length."""
    encoder = FrameEncoder()
    encoder.add_value(value)
    return encoder.build_frame()


def decode_values(payload: bytes) -> Iterator[Any]:
    """Yield the values of a FrameEncoder's `payload`."""
    stream = io.BytesIO(payload)
    unpickler = pickle.Unpickler(stream)
    while stream.tell() < len(payload):
        yield unpickler.load()


def _reduce_manifest(manifest: Manifest) -> tuple[Callable[[bytes], Manifest], tuple[bytes]]:
    return _get_manifest, (manifest.digest,)


def _get_manifest(digest: bytes) -> Manifest:
    return _manifests_by_digest[digest]
