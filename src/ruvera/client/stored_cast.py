"""A device's stored state, as a command reads and ends its cast without running the device."""

import logging
from pathlib import Path

from ruvera.client.state_store import decode_state_file, get_state_path, open_file_store
from ruvera.client.state_writer import save_device_state
from ruvera.election.manifest import Manifest
from ruvera.errors import RuveraError, VerificationError
from ruvera.protocol.device_state import DEVICE_STATE_VERSION, DeviceState, decode_device_state
from ruvera.serialization import encode

logger = logging.getLogger(__name__)


def read_device_state(
    state_directory: Path, manifest: Manifest, voter_index: int
) -> DeviceState | None:
    """Return the stored state of `voter_index`, or None if there is no readable one."""
    try:
        data = get_state_path(state_directory, manifest, voter_index).read_bytes()
        state = decode_device_state(decode_state_file(data) or b"")
    except (OSError, VerificationError):
        return None
    return state if state.version == DEVICE_STATE_VERSION else None


def erase_stored_cast(state_directory: Path, manifest: Manifest, voter_index: int) -> None:
    """Erase the choice and the deposits of a voter who is counted, or whose election has ended.

    A failure is logged, since it does not affect the ballot.
    """
    state = read_device_state(state_directory, manifest, voter_index)
    if state is None or not (state.encrypted_choice or state.deposit or state.earlier_deposit):
        return
    try:
        with open_file_store(state_directory, manifest, voter_index) as store:
            state = decode_device_state(store.load() or b"")
            state.erase_cast()
            state.erase_deposits()
            save_device_state(store, encode(state))
    except (OSError, RuveraError) as error:
        logger.warning("cannot erase the stored cast: %s", error)
