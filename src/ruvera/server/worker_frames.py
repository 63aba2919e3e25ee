"""The framing between a server and its workers: a length, and then the payload."""

import struct

FRAME_LENGTH = struct.Struct("!I")


def build_frame(payload: bytes) -> bytes:
    """Return `payload` after its length."""
    return FRAME_LENGTH.pack(len(payload)) + payload


class FrameSplitter:
    """Finds the frames in a stream."""

    def __init__(self) -> None:
        self._buffer = bytearray()

    def split_frames(self, data: bytes) -> list[bytes]:
        """Return the payloads of the frames that `data` completes."""
        buffer, payloads = self._buffer, []
        buffer += data
        while len(buffer) >= FRAME_LENGTH.size:
            end = FRAME_LENGTH.size + FRAME_LENGTH.unpack_from(buffer)[0]
            if len(buffer) < end:
                break
            payloads.append(bytes(buffer[FRAME_LENGTH.size : end]))
            del buffer[:end]
        return payloads
