"""`ruvera recover`."""

from contextlib import closing
from pathlib import Path

import click

from ruvera.cli.kept_root import kept_root_option
from ruvera.cli.server import data_option, election_option, keys_option
from ruvera.consensus.startup.recovery import LogSummary, record_recovery_consent, verify_stored_log
from ruvera.consensus.startup.segments import load_segment
from ruvera.election.closing_record import FileKeyDirectoryStore, SegmentKind
from ruvera.election.manifest import Manifest
from ruvera.ledger.machine import ElectionMachine
from ruvera.node.lifecycle.officer_waiver import record_waiver_consent
from ruvera.server.database import DATABASE_FILE_NAME
from ruvera.server.process import ServerOptions, load_configuration
from ruvera.server.storage import BlockingStorage
from ruvera.text.count_format import format_count


@click.command("recover", short_help="Consent to resume the ledger without lost servers.")
@election_option
@keys_option
@data_option
@click.option(
    "--without-officer",
    "is_officer_waived",
    is_flag=True,
    help="The officer's key is lost: accept no more ballots, and count after the closing time.",
)
@click.option(
    "--discard-unavailable-commits",
    "may_discard_commits",
    is_flag=True,
    help="Give up committed entries that no reachable server supplies, and their ballots.",
)
@click.option(
    "--without-trustees",
    "are_trustees_waived",
    is_flag=True,
    help="Too few trustees can run: give up the ballots that only their copies hold.",
)
@kept_root_option("The root of the branch to keep, as `ruvera status` names it. Drops the others.")
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
def recover_ledger(
    election_directory: Path,
    key_directory: Path,
    data_directory: Path,
    is_officer_waived: bool,
    may_discard_commits: bool,
    are_trustees_waived: bool,
    kept_root: bytes | None,
    is_confirmed: bool,
) -> None:
    """Verify a stopped server's log, and consent to resume without the quorum of a cold start.

    Once a quorum of all servers run with consent, the ledger resumes from the most advanced
    reachable log, or waits for --keep if its copies contradict each other. Use this only after a
    rollback, or if the missing servers cannot return with their data.
    """
    options = ServerOptions(election_directory, key_directory, data_directory)
    manifest = load_configuration(options).manifest
    if not (data_directory / DATABASE_FILE_NAME).exists():
        click.echo(
            f"Warning: {data_directory} holds no ledger. If this server has one, check --data: "
            "the consent applies only to this directory. If no server or running mirror has one "
            "and the election has not closed, a recovery needs --discard-unavailable-commits.",
            err=True,
        )
    with closing(BlockingStorage(data_directory, manifest.digest)) as storage:
        summary = verify_stored_log(storage, manifest, ElectionMachine(manifest))
        click.echo(
            f"Verified {format_count(summary.size, 'entry')} up to term {summary.last_term}; "
            f"a stored checkpoint covers {summary.committed_size}.\n"
            "A recovery loses the receipted ballots that only the missing servers hold, and the "
            "election record names each server that consented.\n"
            "A key directory that was restored from a backup may have forgotten which total it "
            "signed, so it counts as one of the malicious servers that this election tolerates "
            f"({manifest.fault_limit})."
        )
        _report_missing_close(
            FileKeyDirectoryStore(key_directory, manifest.digest), manifest, summary
        )
        if may_discard_commits:
            click.echo(
                f"If {manifest.quorum} operators pass --discard-unavailable-commits, the recovery "
                "also loses entries that are known to be committed, once their transfer has made "
                "no progress for a minute, or if no reachable server offers them. Their receipted "
                "ballots are not counted."
            )
        if kept_root is not None:
            click.echo(
                f"The recovery keeps the branch with the root {kept_root.hex()}, and drops each "
                "copy that contradicts it. The receipted ballots of those are not counted."
            )
        if are_trustees_waived:
            click.echo(
                "Without the trustees' copies, the recovery can drop a set that they have summed. "
                "Its voters, and all other waiting deposits, may then stay uncounted."
            )
        else:
            click.echo(
                f"Until the close, the recovery waits for {manifest.trustee_threshold} of the "
                f"{manifest.trustee_count} trustees to run `ruvera trustee run`, which has a copy."
            )
        if is_officer_waived:
            click.echo(
                f"Voting will not resume. If {manifest.quorum} operators pass --without-officer, "
                "the stored ballots are counted after the recovered ledger's closing time. Dropped "
                "amendments, extensions included, stay lost, and the certificate says so."
            )
        elif manifest.officer_key is not None:
            click.echo(
                "Unless the grace has ended, the officer must then run `ruvera amend resume`. "
                "If the officer's key is lost, pass --without-officer to obtain the result."
            )
        if not is_confirmed:
            click.confirm("Consent to a recovery?", abort=True)
        record_waiver_consent(storage, is_officer_waived)
        record_recovery_consent(
            storage, manifest, may_discard_commits, are_trustees_waived, kept_root
        )
    click.echo(
        f"Consent recorded. Start this server; the ledger resumes once {manifest.quorum} of "
        f"{manifest.server_count} servers run with consent."
    )


def _report_missing_close(
    store: FileKeyDirectoryStore, manifest: Manifest, log: LogSummary
) -> None:
    """Compare `log` with what the key directory has recorded."""
    record = store.read_record()
    if log.size < record.committed_size:
        click.echo(
            f"This server had committed {record.committed_size} entries before. If no running "
            "server has them, the recovery needs an answer from every server, or "
            "--discard-unavailable-commits."
        )
    if record.certificate is None or log.size >= record.certificate.size:
        return
    segment = load_segment(store, manifest, SegmentKind.CLOSE)
    required_size = segment.first_index if segment else record.certificate.size
    if log.size >= required_size:
        click.echo("This log lacks the signed close, which the key directory will restore.")
    else:
        click.echo(
            f"Warning: this server has signed the close, and joins no recovery without it. Unless "
            f"a running server has the first {required_size} entries, there will be no result.",
            err=True,
        )
