"""`ruvera vote`: cast one ballot."""

import asyncio
import sys
from collections.abc import Iterator
from contextlib import contextmanager, redirect_stderr, suppress
from io import StringIO
from pathlib import Path
from threading import Thread

import click

from ruvera.cli.answers import complete_answers, find_label, needs_prompt, parse_answers
from ruvera.cli.client_support import (
    code_option,
    json_option,
    manifest_option,
    print_json,
    print_line,
    prompt_code,
    state_option,
)
from ruvera.cli.ledger_source import open_ledger_source
from ruvera.cli.lossy_stderr import make_stderr_lossy
from ruvera.cli.receipt import (
    check_receipt_is_counted,
    output_option,
    print_receipt,
    save_receipt,
    summarize_receipt,
)
from ruvera.client.failover import UnreachableError, cancel_tasks
from ruvera.client.state_store import open_file_store
from ruvera.client.voter import CastProgress, VoterClient
from ruvera.election.credentials import Credential, parse_code
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import Receipt
from ruvera.errors import InputError, RuveraError, VerificationError
from ruvera.protocol.depositor import DepositProof
from ruvera.protocol.device_step import Stage
from ruvera.protocol.outcome import CastResult, Outcome, build_result
from ruvera.text.time_format import format_time

# As on the voter page, the ballot appears after this time although no server has answered.
STATUS_TIMEOUT_S = 4.0
EXIT_CODES = {
    Outcome.RECEIPT: 0,
    Outcome.ALREADY_VOTED: 0,
    Outcome.REJECTED: 1,
    Outcome.CLOSED: 1,
    Outcome.VOTE_AGAIN: 3,
}
_RESUME_NOTICE = (
    "Choose again, to confirm the choice of your interrupted vote; another choice replaces it. If "
    "that ballot was already counted, it stands, and you will get its receipt."
)
_DEALT_BALLOT_NOTICE = (
    "Your earlier ballot is already with its cluster. It is counted, or may still be counted, and "
    "you will then get its receipt. The choice that you type now counts only if that ballot fails."
)
_DEPOSIT_NOTICE = (
    "This device has sent an earlier ballot as a deposit. It may still be counted, and you will "
    "then get its receipt instead of one for the choice that you type now. Make the same choice."
)
_PROVEN_DEPOSIT_NOTICE = (
    "A ballot is deposited with this code, and may count instead of a new one. Make the same "
    "choice as before."
)
_FINAL_DEPOSIT_NOTICE = (
    "A ballot is deposited with this code, and cannot be changed or replaced. A ballot that you "
    "cast now counts only if that one is lost, so make the same choice as before."
)
_SAVED_BALLOT_NOTICE = (
    "A ballot with this code is saved, and cannot be changed or replaced. You will get its "
    "receipt, whatever you choose now."
)
_WITHDRAWAL_NOTICE = "Do not leave yet: a server no longer confirms the deposit, which may be lost."
_RECEIPT_COMMAND_NOTICE = " `ruvera receipt` fetches the receipt, on any device."
_STAGE_DESCRIPTIONS = {
    Stage.JOINED: f"waiting for other voters; a cluster needs {MIN_SET_SIZE}",
    Stage.DEALT: "exchanging shares",
    Stage.CONFIRMED: "waiting for the cluster's confirmations",
    Stage.RELEASED: "waiting for the receipt",
}


@click.command()
@manifest_option
@code_option
@click.option(
    "--choice",
    "choice_texts",
    multiple=True,
    help="Text of an option of the only question, in any case. Omit it to get a prompt.",
)
@click.option(
    "--answer",
    "answer_texts",
    metavar="NUMBER=TEXT",
    multiple=True,
    help="An option of question NUMBER, which counts from 1. Repeat it for each selection. "
    "NUMBER= selects nothing. A question without --answer gets a prompt.",
)
@click.option("--language", default="", help="Language of the questions and options, such as sv.")
@click.option("--resume", is_flag=True, help="Continue an interrupted vote; confirm its choice.")
@click.option("--region", help="Name of the nearest region, whose servers are tried first.")
@state_option
@output_option
@json_option
def cast_vote(
    manifest: Manifest,
    code: str | None,
    choice_texts: tuple[str, ...],
    answer_texts: tuple[str, ...],
    language: str,
    resume: bool,
    region: str | None,
    state_directory: Path,
    output_path: Path | None,
    use_json: bool,
) -> None:
    """Cast a ballot and wait up to 5 minutes for its verified receipt.

    Once it says that the ballot is deposited, you may press Ctrl-C. Exits with 0 if there is a
    receipt, 3 if you must vote again or fetch it later, and 1 after a refusal or error.
    """
    prompt_stream = sys.stderr
    make_stderr_lossy()
    region_index = None if region is None else find_label(manifest.region_names, region, "region")
    given_answers = parse_answers(manifest.questions, language, choice_texts, answer_texts)
    with redirect_stderr(prompt_stream):
        credential = parse_code(prompt_code() if code is None else code)
    with open_file_store(state_directory, manifest, credential.voter_index) as store:
        try:
            client = VoterClient(
                manifest,
                None,
                credential,
                store,
                region=region_index,
                on_progress=_ProgressPrinter().print_progress,
            )
        except RuveraError as error:
            raise InputError(f"{store.path}: {error}") from error
        with _start_event_loop(client) as loop:
            answers = None

            def needs_answers() -> bool:
                """A failed write may have kept an older choice, so none is cast as it is stored."""
                return bool(given_answers) or not resume or client.device.has_stored_choice

            is_prompted = needs_answers() and needs_prompt(manifest.questions, given_answers)
            if is_prompted:
                asyncio.run_coroutine_threadsafe(_open_ballot(client), loop).result()
            if needs_answers():  # A receipt in the status ends a stored cast.
                if is_prompted:
                    _announce_earlier_ballot(client)
                with redirect_stderr(prompt_stream):
                    answers = complete_answers(manifest.questions, language, given_answers)
            try:
                result = asyncio.run_coroutine_threadsafe(client.cast(answers), loop).result()
            except (KeyboardInterrupt, RuveraError) as error:
                if isinstance(error, RuveraError) or client.device.deposit_proof is None:
                    raise _explain_failure(error) from None
                result = build_result("deposited")
    is_unconfirmed = resume and result.reason == "unconfirmed_receipt"
    receipt = client.device.stored_receipt if is_unconfirmed else result.receipt
    if is_unconfirmed and receipt is not None and client.device.is_receipt_omitted:
        with suppress(UnreachableError):
            result = _check_stored_receipt(
                manifest, credential, receipt, client.device.cast_digests
            )
            receipt = result.receipt
    try:
        _print_result(manifest, result, (client.device.status or manifest).closes_at_s, use_json)
    except OSError as error:
        sys.stdout = StringIO()  # A failed flush at the exit would replace the exit status.
        print_line(f"The output failed: {error}. {result.message}", err=True)
    if receipt is not None and output_path is not None:
        _try_save_receipt(receipt, output_path)
    raise click.exceptions.Exit(EXIT_CODES[result.outcome])


def _try_save_receipt(receipt: Receipt, output_path: Path) -> None:
    """Report a failed write without an exception, since the exit status is the outcome's."""
    try:
        save_receipt(receipt, output_path)
    except OSError as error:
        print_line(
            f"Cannot write {output_path}: {error}. This does not affect the ballot, and "
            "`ruvera receipt --output FILE` fetches its receipt.",
            err=True,
        )


async def _open_ballot(client: VoterClient) -> None:
    """Record the beginning, and wait up to STATUS_TIMEOUT_S to learn of an earlier ballot."""
    with suppress(TimeoutError, RuveraError):  # The cast reports a lasting error.
        await asyncio.wait_for(client.wait_for_status(), STATUS_TIMEOUT_S)


def _announce_earlier_ballot(client: VoterClient) -> None:
    status, proof = client.device.status, client.device.deposit_proof
    if status is not None and status.receipt is not None:
        print_line(_SAVED_BALLOT_NOTICE, err=True)
    elif proof is not None:
        print_line(_FINAL_DEPOSIT_NOTICE if proof.is_final else _PROVEN_DEPOSIT_NOTICE, err=True)
    elif client.device.stage in (Stage.DEALT, Stage.CONFIRMED, Stage.RELEASED):
        print_line(_DEALT_BALLOT_NOTICE, err=True)
    elif client.device.has_sent_deposit and client.device.stage is not Stage.SAVED:
        print_line(_DEPOSIT_NOTICE, err=True)
    elif client.device.has_stored_choice:
        print_line(_RESUME_NOTICE, err=True)


def _explain_failure(error: KeyboardInterrupt | RuveraError) -> RuveraError:
    """Return the error that says how to continue a cast that `error` has ended."""
    if isinstance(error, InputError):
        return error
    if isinstance(error, RuveraError):
        return RuveraError(
            f"{error}. It is unknown whether a ballot with this code counts; remove the cause and "
            "run `ruvera vote` again, which shows its receipt if so"
        )
    return RuveraError("interrupted before a receipt arrived; continue with `ruvera vote --resume`")


def _check_stored_receipt(
    manifest: Manifest, credential: Credential, receipt: Receipt, cast_digests: tuple[bytes, ...]
) -> CastResult:
    summary = summarize_receipt(manifest, receipt)  # A damaged receipt is not a dropped one.
    try:
        check_receipt_is_counted(
            manifest, open_ledger_source(manifest), "ledger", receipt, credential
        )
    except VerificationError:
        return build_result("dropped_receipt")
    is_latest_choice = bytes.fromhex(summary.commitment) in cast_digests
    return build_result("saved" if is_latest_choice else "already_voted", receipt)


@contextmanager
def _start_event_loop(client: VoterClient) -> Iterator[asyncio.AbstractEventLoop]:
    """Yield a loop that runs in a new thread, and close `client` on exit.

    A prompt must stay in the main thread, which receives Ctrl-C, and a connection in its own.
    """
    loop = asyncio.new_event_loop()
    thread = Thread(target=loop.run_forever, daemon=True)
    thread.start()
    try:
        yield loop
    finally:
        asyncio.run_coroutine_threadsafe(_stop_client(client), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


async def _stop_client(client: VoterClient) -> None:
    await cancel_tasks(
        [task for task in asyncio.all_tasks() if task is not asyncio.current_task()], None
    )
    await client.close()


class _ProgressPrinter:
    """Prints each step until a deposit is proven. The member then need not follow the steps."""

    def __init__(self) -> None:
        self._printed_proof: DepositProof | None = None

    def print_progress(self, progress: CastProgress) -> None:
        if (proof := progress.deposit_proof) is None:
            if self._printed_proof is not None:
                self._printed_proof = None
                print_line(_WITHDRAWAL_NOTICE, err=True)
            print_line(f"Not saved yet: {_describe_activity(progress)}", err=True)
        elif proof != self._printed_proof:
            self._printed_proof = proof
            print_line(f"{proof.message} Waiting for the receipt; Ctrl-C leaves.", err=True)


def _describe_activity(progress: CastProgress) -> str:
    if progress.is_queued:
        return "the servers are busy; waiting in the queue"
    if progress.server is None or progress.stage not in _STAGE_DESCRIPTIONS:
        return "connecting; this retries for up to 5 minutes"
    return f"{_STAGE_DESCRIPTIONS[progress.stage]} (through {progress.server.name})"


def _print_result(
    manifest: Manifest, result: CastResult, closes_at_s: float, use_json: bool
) -> None:
    summary = None if result.receipt is None else summarize_receipt(manifest, result.receipt)
    message = result.message
    if result.reason in ("not_open", "closed", "too_late"):
        message += (
            f" The voting period is {format_time(manifest.opens_at_s)}"
            f" to {format_time(closes_at_s)}."
        )
    elif result.reason == "deposited":
        message += _RECEIPT_COMMAND_NOTICE
    if use_json:
        fields = {"outcome": result.outcome, "reason": result.reason, "message": message}
        print_json({**fields, "receipt": summary})
        return
    print_line(message, err=summary is None)
    if summary is not None:
        print_receipt(summary)
