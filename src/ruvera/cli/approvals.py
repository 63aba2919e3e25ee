"""What the commands share with which operators approve a cancellation or a paper waiver."""

import asyncio
from collections.abc import Callable, Collection, Sequence
from pathlib import Path

import click

from ruvera.api.decision_messages import DecisionStatus
from ruvera.cli.path_types import EXISTING_DIRECTORY
from ruvera.client.decisions import submit_decision
from ruvera.election.decision_entries import OperatorApproved, sign_decision
from ruvera.election.identity import find_server_index, load_identity
from ruvera.election.manifest import Manifest

key_directories_option = click.option(
    "--keys",
    "key_directories",
    required=True,
    multiple=True,
    type=EXISTING_DIRECTORY,
    help="A server's key directory. Repeat it for each server that you operate.",
)
yes_option = click.option(
    "--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation."
)


def sign_approvals(
    manifest: Manifest, key_directories: Sequence[Path], subject: bytes
) -> list[OperatorApproved]:
    """Return the approval of `subject` by the server of each of `key_directories`."""
    return [
        sign_decision(
            manifest.digest,
            identity.signing_key,
            OperatorApproved(subject, find_server_index(manifest, identity)),
        )
        for identity in map(load_identity, key_directories)
    ]


def submit_approvals(
    manifest: Manifest,
    approvals: Sequence[OperatorApproved],
    list_approvers: Callable[[DecisionStatus], Collection[int] | None],
) -> DecisionStatus:
    """Commit `approvals` until a quorum is reached, and return the last status.

    `list_approvers` returns None for a status in which the subject can no longer be approved.
    """

    def is_settled(status: DecisionStatus) -> bool:
        approvers = list_approvers(status)
        return approvers is None or entry.server in approvers or len(approvers) >= manifest.quorum

    for entry in approvals:
        status = asyncio.run(submit_decision(manifest, entry, is_settled))
    return status
