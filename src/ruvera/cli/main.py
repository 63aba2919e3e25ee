"""Entry point of the `ruvera` command."""

import sys
from io import TextIOWrapper
from pkgutil import resolve_name
from typing import Any

import click

from ruvera.errors import InputError, RuveraError
from ruvera.text.control_characters import remove_control_characters

# A command's module is imported only when the command runs, which keeps start-up short.
COMMANDS = {
    "abandon": "ruvera.cli.abandon:abandon_group",
    "amend": "ruvera.cli.amend:amend_group",
    "cancel": "ruvera.cli.cancel:cancel_group",
    "certificate": "ruvera.cli.certificate:certify_result",
    "helpdesk": "ruvera.cli.helpdesk:helpdesk_group",
    "cluster": "ruvera.cli.cluster:manage_cluster",
    "demo": "ruvera.cli.demo:run_demo",
    "deployment": "ruvera.cli.deployment:deployment_group",
    "fleet": "ruvera.cli.fleet:manage_fleet",
    "simulate": "ruvera.cli.simulate:run_simulation",
    "trace": "ruvera.cli.trace:write_trace",
    "export": "ruvera.cli.export:export_election",
    "keys": "ruvera.cli.keys:keys_group",
    "mail": "ruvera.cli.mail:mail_group",
    "manifest": "ruvera.cli.manifest:manifest_group",
    "mirror": "ruvera.cli.mirror:run_mirror",
    "roll": "ruvera.cli.roll:roll_group",
    "trustee": "ruvera.cli.trustee:trustee_group",
    "verify": "ruvera.cli.audit:verify_election",
    "init": "ruvera.cli.server:initialize_server",
    "page": "ruvera.cli.page:page_group",
    "postal": "ruvera.cli.postal:postal_group",
    "receipt": "ruvera.cli.receipt:show_receipt",
    "recover": "ruvera.cli.recover:recover_ledger",
    "result": "ruvera.cli.result:show_result",
    "status": "ruvera.cli.status:show_status",
    "vote": "ruvera.cli.vote:cast_vote",
    "server": "ruvera.cli.server:start_server",
}


class LazyGroup(click.Group):
    """Loads subcommands from COMMANDS and prints expected errors without a traceback."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        command: click.Command = resolve_name(COMMANDS[cmd_name])
        return command

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise  # click exits silently when stdout is a closed pipe.
        except (RuveraError, OSError) as error:
            # Errors quote files and servers. Only an InputError has lines of its own.
            message = _describe_error(error)
            lines = message.split("\n") if isinstance(error, InputError) else [message]
            raise click.ClickException("\n".join(map(remove_control_characters, lines))) from error


def _describe_error(error: Exception) -> str:
    if isinstance(error, OSError) and error.filename and not error.filename2:
        return f"{error.filename}: {error.strerror}"
    return str(error) or type(error).__name__


@click.group(cls=LazyGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="ruvera-tally")
def main() -> None:
    """Ruvera Tally: a referendum system in which no server ever sees a ballot."""
    if isinstance(sys.stdout, TextIOWrapper):
        # A question or a name may have characters that the terminal's encoding lacks.
        sys.stdout.reconfigure(errors="backslashreplace")
