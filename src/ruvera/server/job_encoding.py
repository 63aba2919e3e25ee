"""The frames between a server and its job workers, each with a pickled job or result.

Both ends are processes of one server, on a socket pair that nothing else can connect to.
"""

import io
import pickle
from collections.abc import Callable
from typing import NamedTuple

from ruvera.election.manifest import Manifest
from ruvera.server.worker_frames import build_frame

# Most jobs refer to the manifest, which takes longer to decode than a job takes to run.
_manifests_by_digest: dict[bytes, Manifest] = {}


class WorkerReply(NamedTuple):
    """A worker's resource use since its start, and possibly the result of its oldest job."""

    cpu_s: float
    peak_rss_bytes: int
    has_result: bool = False
    result: object = None


def register_manifest(manifest: Manifest) -> None:
    """Let the frames that this process decodes refer to `manifest` by its digest."""
    _manifests_by_digest[manifest.digest] = manifest


def encode_frame(value: object) -> bytes:
    """Return the frame of `value`. `pickle.loads` decodes the part after the length."""
    output = io.BytesIO()
    pickler = pickle.Pickler(output, pickle.HIGHEST_PROTOCOL)
    pickler.dispatch_table = {Manifest: _reduce_manifest}
    pickler.dump(value)
    return build_frame(output.getvalue())


def _reduce_manifest(manifest: Manifest) -> tuple[Callable[[bytes], Manifest], tuple[bytes]]:
    return _get_manifest, (manifest.digest,)


def _get_manifest(digest: bytes) -> Manifest:
    return _manifests_by_digest[digest]
