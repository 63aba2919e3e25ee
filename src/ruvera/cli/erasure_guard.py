"""The check before a server's or a trustee's keys are erased."""

from collections.abc import Iterable
from pathlib import Path

import click

from ruvera.admin.key_erasure import list_unfinished_elections
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError


def check_keys_are_unused(
    key_directory: Path, finished: Iterable[Manifest], cancelled: bool, warning_template: str
) -> None:
    """Raise unless each election of the keys is `finished` or, if `cancelled`, confirmed.

    The confirmation shows `warning_template`, with the election in place of `{election}`.
    """
    fingerprints = list_unfinished_elections(key_directory, finished)
    if cancelled:
        for election in [f"election {item}" for item in fingerprints] or ["their election"]:
            click.confirm(f"{warning_template.format(election=election)} Erase?", abort=True)
    elif fingerprints:
        raise InputError(
            "nothing was erased: the keys are also used by each election whose fingerprint starts "
            f"with {' or '.join(fingerprints)}. Add its --proof once it has a result, or "
            "--cancelled if it was cancelled"
        )
