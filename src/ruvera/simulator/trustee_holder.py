"""Acts as the person who runs a test trustee that holds a part of the election key."""

import shutil
import threading
import time
from contextlib import suppress
from pathlib import Path

from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.trustee.key_holder import POLL_INTERVAL_S
from ruvera.trustee.key_record import KeyRecordFile
from ruvera.trustee.process import read_turnout_report


def start_simulated_holder(manifest: Manifest, key_directory: Path, data_directory: Path) -> None:
    """Back up the keys, prove that, and confirm the first turnout that the trustee reports."""
    record_file = KeyRecordFile(manifest, key_directory)
    backup_directory = key_directory.with_name(f"{key_directory.name}-backup")
    shutil.copytree(key_directory, backup_directory, dirs_exist_ok=True)
    record_file.prove_backup(backup_directory)

    def confirm_turnout() -> None:
        while record_file.read_record().confirmed_root is None:
            time.sleep(POLL_INTERVAL_S)
            with suppress(InputError):
                record_file.confirm_root(read_turnout_report(manifest, data_directory).closing_root)

    threading.Thread(target=confirm_turnout, daemon=True).start()
