"""`ruvera receipt`: fetch, save and check receipts."""

import asyncio
import os
import time
from dataclasses import dataclass
from pathlib import Path
from typing import cast

import click

from ruvera.api.officer_responses import VotedFlag
from ruvera.api.responses import CANCELLED_CODE
from ruvera.archive.receipt import load_device_receipt
from ruvera.cli.api_query import query_api, server_option
from ruvera.cli.client_support import (
    code_option,
    get_election_directory,
    json_option,
    print_json,
    print_line,
    prompt_code,
    state_option,
)
from ruvera.cli.election_format import (
    any_manifest_option,
    is_archived,
    select_format,
)
from ruvera.cli.ledger_source import (
    LedgerSource,
    open_ledger_source,
    query_deposit_flag,
    record_option,
)
from ruvera.client.api import ApiError, UnreachableError
from ruvera.client.rollback import commit_report
from ruvera.client.stored_cast import erase_stored_cast, read_device_state
from ruvera.consensus.read_barrier import BARRIER_INTERVAL_S
from ruvera.election.checkpoint import CheckpointStatus
from ruvera.election.credentials import Credential, parse_code
from ruvera.election.files import write_new_file
from ruvera.election.manifest import MAX_ROLL_SIZE, Manifest
from ruvera.election.receipt import Receipt, encode_receipt
from ruvera.election.roll import ROLL_FILE, verify_membership
from ruvera.errors import InputError, RuveraError, VerificationError
from ruvera.protocol.device_state import DeviceState

_UNKNOWN_CODE_MESSAGE = "this voting code is not on the roll of this election"
_DROP_CAUSES = {
    CheckpointStatus.REPORTED: "since the servers were rolled back. That is now reported, and "
    "voting pauses until their operators have acted",
    CheckpointStatus.CONTRADICTING: "since the servers were rolled back. They have yet to record "
    "that, so repeat this command and tell the election officer",
    None: "and too few servers answered a report of that. Repeat this command",
}


@dataclass(frozen=True, slots=True)
class ReceiptSummary:
    """What a verified receipt proves. Digests are hexadecimal, as in GET /v1/subtotals."""

    voter_index: int
    cluster_id: str
    commitment: str
    ledger_index: int
    ballot_count: int


def _validate_output_path(
    _context: click.Context, _parameter: click.Parameter, path: Path | None
) -> Path | None:
    if path is not None and path.exists():
        raise InputError(f"output file {path} already exists; nothing was done")
    if path is not None and not path.parent.is_dir():
        raise InputError(f"output directory {path.parent} does not exist; nothing was done")
    if path is not None and not os.access(path.parent, os.W_OK | os.X_OK):
        raise InputError(f"output directory {path.parent} is not writable; nothing was done")
    return path


output_option = click.option(
    "--output",
    "output_path",
    type=click.Path(dir_okay=False, path_type=Path),
    callback=_validate_output_path,
    help="Save the receipt to this new file.",
)


@click.command(short_help="Fetch and verify a receipt, or check a saved one.")
@any_manifest_option
@click.argument(
    "receipt_file", required=False, type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
@code_option
@click.option("--voter", "voter_index", type=int, metavar="INDEX", help="Index on the roll.")
@server_option
@record_option
@state_option
@output_option
@json_option
def show_receipt(
    manifest: Manifest,
    receipt_file: Path | None,
    code: str | None,
    voter_index: int | None,
    server_index: int | None,
    record_path: Path | None,
    state_directory: Path,
    output_path: Path | None,
    use_json: bool,
) -> None:
    """Fetch and verify a voter's receipt, or check RECEIPT_FILE.

    A file is verified offline. The servers, if they answer, or --record then say whether its ballot
    is in the count. With both a file and a voter or code, the file must be that voter's receipt.
    If this device has cast a ballot, the command says whether that is the one that counts.
    For an election of release 0.5.0 or earlier, the receipt that `ruvera vote` has stored in
    --state replaces the servers'.
    """
    code_source = click.get_current_context().get_parameter_source("code")
    if voter_index is not None and code_source is click.core.ParameterSource.COMMANDLINE:
        raise click.UsageError("--voter and --code are mutually exclusive")
    source = open_ledger_source(manifest, record_path, server_index)
    credential = None
    if voter_index is None and (code is not None or receipt_file is None):
        credential = parse_code(prompt_code() if code is None else code)
        voter_index = credential.voter_index
    is_on_local_roll = None if credential is None else _check_local_roll(manifest, credential)
    receipt = (
        None if receipt_file is None else _load_voter_receipt(manifest, receipt_file, voter_index)
    )
    if is_archived(manifest) and not (receipt or record_path) and voter_index is not None:
        receipt = cast(Receipt | None, load_device_receipt(state_directory, manifest, voter_index))
    state, owner_index = None, voter_index if receipt is None else receipt.voter_index
    if owner_index is not None and not is_archived(manifest):
        state = read_device_state(state_directory, manifest, owner_index)
    if state and state.encrypted_choice and (record_path or _has_ended(manifest, server_index)):
        erase_stored_cast(state_directory, manifest, state.voter_index)
    try:
        if receipt is not None:
            source_name = "ledger" if record_path is None else "record"
            check_receipt_is_counted(manifest, source, source_name, receipt, credential)
            print_line(f"The {source_name} counts the ballot of {receipt_file}.", err=True)
        elif voter_index is not None:
            receipt = _fetch_receipt(manifest, source, voter_index, credential)
            if receipt is None:
                flag = query_deposit_flag(manifest, source, voter_index)
                _report_deposit(voter_index, flag, is_count_final=record_path is not None)
                if flag is VotedFlag.COUNTED:  # A set has counted it between the two queries.
                    receipt = _fetch_receipt(manifest, source, voter_index, credential)
    except UnreachableError as error:
        if is_on_local_roll is False:
            raise InputError(
                f"{_UNKNOWN_CODE_MESSAGE}, and no server answers whether the officer has issued it "
                "since; after the count, pass --record"
            ) from error
        if receipt is None:
            raise
        _report_offline_check(manifest, credential, is_on_local_roll, error)
        state = None  # The receipt's ballot may no longer be in the count.
    if receipt is None:
        raise RuveraError(f"no receipt: the ledger has no saved ballot of voter {voter_index}")
    summary = summarize_receipt(manifest, receipt)
    if use_json:
        print_json(summary)
    else:
        print_line("The receipt is valid: a majority of the servers has stored this ballot.")
        print_receipt(summary)
    if state is not None:
        _report_latest_cast(state, summary, use_json)
        erase_stored_cast(state_directory, manifest, state.voter_index)
    if output_path is not None:
        save_receipt(receipt, output_path)


def _has_ended(manifest: Manifest, server_index: int | None) -> bool:
    """Return whether the servers confirm a result or a cancellation."""
    try:
        query_api(manifest, server_index, lambda api: api.get_result_response())
    except RuveraError as error:
        return isinstance(error, ApiError) and error.code == CANCELLED_CODE
    return True


def _report_latest_cast(state: DeviceState, summary: ReceiptSummary, use_json: bool) -> None:
    """Say whether the counted ballot of `summary` has this device's latest choice, if it cast."""
    if bytes.fromhex(summary.commitment) in state.cast_digests:
        print_line("Your ballot is saved: it is the one that this device cast last.", err=use_json)
    elif state.commitment_digests:
        message = "It is not the ballot that this device cast last, which does not count."
        print_line(message, err=use_json)


def _report_deposit(voter_index: int, flag: VotedFlag, *, is_count_final: bool) -> None:
    """Raise RuveraError if `flag` shows a deposit without a receipt."""
    if flag is VotedFlag.DEPOSITED:
        raise RuveraError(
            f"no receipt yet: a ballot of voter {voter_index} is deposited, and is saved once it "
            "has a receipt. Repeat this command later; `ruvera status` shows what deposits wait for"
        )
    if flag is VotedFlag.MISSING:
        raise RuveraError(
            f"no receipt: a ballot of voter {voter_index} was deposited, but the servers have not "
            "found it. Vote again while voting is open, on the same device if possible"
        )
    if flag is VotedFlag.UNCOUNTED:
        advice = "The count is final" if is_count_final else "Vote again if voting is still open"
        raise RuveraError(
            f"no receipt: a ballot of voter {voter_index} was deposited, but is not counted. "
            f"{advice}"
        )


def summarize_receipt(manifest: Manifest, receipt: Receipt) -> ReceiptSummary:
    """Verify `receipt` and return what it proves."""
    try:
        details = select_format(manifest).verify_receipt(manifest, receipt)
    except VerificationError as error:
        raise VerificationError(f"the receipt is not valid: {error}") from error
    return ReceiptSummary(
        voter_index=receipt.voter_index,
        cluster_id=details.cluster_id.hex(),
        commitment=details.commitment_digest.hex(),
        ledger_index=details.ledger_index,
        ballot_count=details.ballot_count,
    )


def print_receipt(summary: ReceiptSummary) -> None:
    """Print the fields of `summary`."""
    print_line(f"  Voter index:  {summary.voter_index}")
    print_line(f"  Commitment:   {summary.commitment}")
    print_line(f"  Cluster:      {summary.cluster_id} ({summary.ballot_count} ballots)")
    print_line(f"  Ledger index: {summary.ledger_index}")


def save_receipt(receipt: Receipt, output_path: Path) -> None:
    """Write `receipt` to the new file `output_path`."""
    write_new_file(output_path, encode_receipt(receipt))
    print_line(f"Saved the receipt to {output_path}", err=True)


def _load_voter_receipt(
    manifest: Manifest, path: Path, expected_voter_index: int | None
) -> Receipt:
    receipt: Receipt = select_format(manifest).load_receipt(path)
    if expected_voter_index not in (None, receipt.voter_index):
        raise InputError(
            f"{path} is a receipt of voter {receipt.voter_index}, expected {expected_voter_index}"
        )
    return receipt


def check_receipt_is_counted(
    manifest: Manifest,
    source: LedgerSource,
    source_name: str,
    receipt: Receipt,
    credential: Credential | None,
) -> None:
    def fetch_counted_receipt() -> Receipt | None:
        try:
            return _fetch_receipt(manifest, source, receipt.voter_index, credential)
        except ApiError as error:
            if error.code == "not_on_roll":  # A recovery has dropped the member's addition.
                return None
            raise

    summary = summarize_receipt(manifest, receipt)
    counted = fetch_counted_receipt()
    if counted is None:
        time.sleep(BARRIER_INTERVAL_S)  # A server's denial may be that old.
        counted = fetch_counted_receipt()
    cause = "which a recovery has dropped"
    if source_name == "ledger" and (
        counted is None
        or counted.entry.index != receipt.entry.index
        or counted.entry.payload != receipt.entry.payload
    ):
        status = asyncio.run(commit_report(manifest, receipt.entry.checkpoint))
        cause = _DROP_CAUSES.get(status, cause)
    if counted is None or summarize_receipt(manifest, counted).commitment != summary.commitment:
        advice = "Vote again while voting is open"
        if counted is not None:
            advice = "Another ballot of this voter counts"
        elif source_name == "record":
            advice = "The count is final; report this to the election officer"
        raise VerificationError(
            f"this ballot is not in the count: the receipt is valid, but the {source_name} lacks "
            f"its ledger entry {summary.ledger_index}, {cause}. {advice}"
        )


def _report_offline_check(
    manifest: Manifest,
    credential: Credential | None,
    is_on_local_roll: bool | None,
    error: UnreachableError,
) -> None:
    print_line(f"Not checked: whether the ballot is still in the count, because {error}", err=True)
    if credential is not None and is_on_local_roll is None:
        print_line(
            f"Only the code's voter index is compared: {ROLL_FILE} is not beside the manifest.",
            err=True,
        )
    elif credential is not None and manifest.officer_key is not None:
        print_line(
            "Not checked: whether the ballot was cast with a code that replaced this one.", err=True
        )


def _check_local_roll(manifest: Manifest, credential: Credential) -> bool | None:
    """Return whether the roll file has `credential`, or None without that file."""
    roll_path = get_election_directory() / ROLL_FILE
    if not roll_path.is_file():
        return None
    is_on_roll = _is_on_local_roll(manifest, roll_path, credential)
    if not is_on_roll and manifest.officer_key is None:
        raise InputError(_UNKNOWN_CODE_MESSAGE)
    return is_on_roll


def _is_on_local_roll(manifest: Manifest, roll_path: Path, credential: Credential) -> bool:
    roll, voter_index = select_format(manifest).open_roll(roll_path), credential.voter_index
    if voter_index >= manifest.roll_size:
        return False
    try:
        public_key = roll.get_public_key(voter_index)
        verify_membership(manifest, voter_index, public_key, roll.prove_membership(voter_index))
    except VerificationError as error:
        raise InputError(f"{roll_path} is damaged or belongs to another election") from error
    return public_key == manifest.derive_voter_key(credential).public_key


def _fetch_receipt(
    manifest: Manifest, source: LedgerSource, voter_index: int, credential: Credential | None
) -> Receipt | None:
    """Return the receipt of `voter_index`. Raise InputError unless `credential` is its code."""
    # The officer can add members after the end of the roll.
    index_count = manifest.roll_size if manifest.officer_key is None else MAX_ROLL_SIZE
    if credential is None and not 0 <= voter_index < index_count:
        raise InputError(f"voter index is {voter_index}, expected 0 to {index_count - 1}")
    (receipt,) = source.get_receipts([voter_index])
    # The key of a counted voter is final, so a key that is read after the receipt has cast it.
    if credential is not None and not source.is_on_roll(credential):
        raise InputError(f"{_UNKNOWN_CODE_MESSAGE}, or has been replaced")
    return receipt
