"""`ruvera mirror`: keep a copy of the ledger and the evidence outside the tally servers."""

from pathlib import Path
from random import SystemRandom

import click

from ruvera.cli.client_support import manifest_option, print_line
from ruvera.cli.path_types import DIRECTORY
from ruvera.election.manifest import Manifest
from ruvera.server.storage import open_storage
from ruvera.text.count_format import format_count
from ruvera.trustee.admissibility_workers import open_prevalidator
from ruvera.trustee.http_network import open_http_network
from ruvera.trustee.mirror import Mirror, MirrorStatus
from ruvera.trustee.process import run_service


@click.command("mirror")
@manifest_option
@click.option(
    "--data",
    "data_directory",
    required=True,
    type=DIRECTORY,
    help="Directory for the copy. It is created if it is missing.",
)
def run_mirror(manifest: Manifest, data_directory: Path) -> None:
    """Keep a copy of the ledger and the evidence, from which the servers repair a loss.

    Run it away from the servers, until the record is exported. It needs no key and no open port.
    """
    with open_prevalidator(manifest) as prevalidate:
        run_service(
            open_storage(data_directory, manifest),
            open_http_network(manifest),
            lambda storage, network: Mirror(
                manifest, storage, network, SystemRandom(), prevalidate=prevalidate
            ),
            data_directory,
            lambda status: _describe_status(status, manifest),
            print_line,
        )


def _describe_status(status: MirrorStatus, manifest: Manifest) -> str:
    evidence_count = status.subtotal_count - status.missing_evidence_count
    sentences = [
        f"Holding {format_count(status.ledger_size, 'entry')} with "
        f"{format_count(status.ballot_count, 'ballot')}"
        f"{' and the result' if status.has_result else ''}, and the evidence of "
        f"{evidence_count:,} of {format_count(status.subtotal_count, 'subtotal')}.",
        f"{status.reachable_server_count} of {manifest.server_count} servers are reachable.",
    ]
    if status.dropped_entry_count:
        entries = format_count(status.dropped_entry_count, "entry")
        sentences.append(f"Also keeping {entries} that a recovery dropped.")
    if status.problem:
        sentences.append(
            f"{'Stopped' if status.is_stopped else 'Not following'}: {status.problem}."
        )
    return " ".join(sentences)
