"""`ruvera result`: the final counts and the decision."""

import asyncio
from http import HTTPStatus

import click

from ruvera.api.responses import CANCELLED_CODE, ResultResponse
from ruvera.cli.api_query import server_option
from ruvera.cli.checkpoint_file import check_saved_checkpoint
from ruvera.cli.client_support import (
    DEFECT_EXIT_CODE,
    json_option,
    manifest_option,
    print_json,
    print_line,
)
from ruvera.cli.grace_output import format_grace_end
from ruvera.cli.result_output import print_paper_report, print_question_results
from ruvera.client.api import ApiClient, ApiError, verify_result
from ruvera.election.manifest import Manifest
from ruvera.errors import RuveraError, VerificationError


@click.command()
@manifest_option
@server_option
@click.option("--all-servers", is_flag=True, help="Ask every server, and fail if any two disagree.")
@json_option
def show_result(
    manifest: Manifest, server_index: int | None, all_servers: bool, use_json: bool
) -> None:
    """Print the result of a closed election.

    Exits with status 3 if the saved checkpoint proves a rollback, or cannot rule one out.
    """
    if all_servers and server_index is not None:
        raise click.UsageError("--all-servers and --server are mutually exclusive")
    saved = check_saved_checkpoint(manifest) if server_index is None else None
    result = asyncio.run(
        _compare_results(manifest) if all_servers else _fetch_result(manifest, server_index)
    )
    if result.rollback_count:
        print_line(
            "Warning: the servers were rolled back, so receipted ballots may be missing from this "
            "result. The certificate lists each report.",
            err=True,
        )
    if use_json:
        print_json(result)
    else:
        _print_result(manifest, result)
    if saved is not None and saved.is_defect:
        click.get_current_context().exit(DEFECT_EXIT_CODE)


def _print_result(manifest: Manifest, result: ResultResponse) -> None:
    print_question_results(manifest.questions, result)
    print_line(f"Turnout: {result.ballot_count:,} of {result.member_count:,}")
    print_paper_report(manifest.questions, result.paper, result.ballot_count)
    if result.uncounted_deposit_count:
        print_line(f"Deposited ballots that were not counted: {result.uncounted_deposit_count:,}")
    if result.grace_ended_at_s is not None:
        end = format_grace_end(result.grace_ended_at_s, result.max_grace_end_s, manifest.time_zone)
        print_line(f"Grace: ended {end}")
        print_line(f"Ballots in groups formed after the closing time: {result.grace_ballot_count}")


async def _fetch_result(
    manifest: Manifest, server_index: int | None, should_verify: bool = True
) -> ResultResponse:
    async with ApiClient(manifest, server_index) as api:
        try:
            if should_verify:
                return await api.get_result_response()
            return await api.fetch_json("/v1/result", ResultResponse)
        except ApiError as error:
            if error.status != HTTPStatus.CONFLICT or error.code == CANCELLED_CODE:
                raise
            raise RuveraError(
                "there is no result yet: it is decrypted after voting closes and the grace ends; "
                "`ruvera status` shows the closing time and any blocker"
            ) from error


async def _compare_results(manifest: Manifest) -> ResultResponse:
    """Return the result of every server that has one, and list the other servers on stderr."""
    names_by_result: dict[ResultResponse, list[str]] = {}

    async def record_result(server_index: int) -> None:
        name = manifest.servers[server_index].name
        try:
            # An invalid result is a disagreement, and must not count as no answer.
            result = await _fetch_result(manifest, server_index, should_verify=False)
        except RuveraError as error:
            print_line(f"{name}: {error}", err=True)
        else:
            names_by_result.setdefault(result, []).append(name)

    await asyncio.gather(*map(record_result, range(manifest.server_count)))
    if not names_by_result:
        raise RuveraError("no server reported a result")
    if len(names_by_result) > 1:
        reports = (
            f"{list(result.counts or map(list, result.tally.counts))} on {', '.join(sorted(names))}"
            for result, names in names_by_result.items()
        )
        raise VerificationError(f"the servers report different results: {'; '.join(reports)}")
    result, names = names_by_result.popitem()
    if len(names) <= manifest.fault_limit:
        raise RuveraError(
            f"{manifest.fault_limit + 1} servers must agree, but the only results are from "
            f"{', '.join(sorted(names))}"
        )
    verify_result(manifest, result)
    print_line(f"{len(names)} of {manifest.server_count} servers report this result.", err=True)
    return result
