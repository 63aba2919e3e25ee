"""The `ruvera deployment` commands. See docs/deployment.md."""

import asyncio
from pathlib import Path

import click

from ruvera.admin.inventory import INVENTORY_EXAMPLE_VALUES, Inventory
from ruvera.admin.toml_file import load_toml
from ruvera.cli.client_support import json_option, manifest_option, print_json, print_line
from ruvera.cli.path_types import DIRECTORY, EXISTING_DIRECTORY, EXISTING_FILE
from ruvera.deployment.ansible_inventory import build_ansible_inventory
from ruvera.deployment.check import check_deployment, load_published_site
from ruvera.deployment.findings import CheckReport
from ruvera.deployment.monitoring import CONFIGURATION_FILE, DASHBOARD_FILE, build_monitoring_files
from ruvera.election.files import stage_directory
from ruvera.election.manifest import Manifest
from ruvera.text.count_format import format_count

FAILED_EXIT_STATUS = 3
MAX_PRINTED_SUBJECT_COUNT = 8


@click.group("deployment")
def deployment_group() -> None:
    """Deploy, monitor and check the servers."""


@deployment_group.command("hosts")
@click.argument("inventory_path", metavar="INVENTORY", type=EXISTING_FILE)
@click.option("--operator", help="Your name in the inventory. Required if it names several.")
def print_hosts(inventory_path: Path, operator: str | None) -> None:
    """Print one operator's servers as an Ansible inventory."""
    inventory = load_toml(inventory_path, Inventory, INVENTORY_EXAMPLE_VALUES)
    print_json(build_ansible_inventory(inventory, operator))


@deployment_group.command("monitoring")
@manifest_option
@click.option(
    "--output", "output_directory", required=True, type=DIRECTORY, help="New or empty directory."
)
def write_monitoring_files(manifest: Manifest, output_directory: Path) -> None:
    """Write Prometheus's configuration, the alert rules and a Grafana dashboard."""
    with stage_directory(output_directory) as staging_directory:
        for name, content in build_monitoring_files(manifest).items():
            (staging_directory / name).write_bytes(content)
    click.echo(f"Run: prometheus --config.file {output_directory / CONFIGURATION_FILE}")
    click.echo(f"Import {output_directory / DASHBOARD_FILE} into Grafana.")


@deployment_group.command("check")
@manifest_option
@click.option(
    "--site", "site_directory", type=EXISTING_DIRECTORY, help="The output of `ruvera page build`."
)
@click.option("--page-url", metavar="URL", help="Where that site is published.")
@click.option(
    "--timeout",
    "timeout_s",
    metavar="SECONDS",
    type=click.IntRange(1, 600),
    default=10,
    show_default=True,
    help="For each server and each file.",
)
@json_option
def run_check(
    manifest: Manifest,
    site_directory: Path | None,
    page_url: str | None,
    timeout_s: int,
    use_json: bool,
) -> None:
    """Check servers, clocks, certificates, trustees and the page before the opening.

    Exits with status 3 if it finds an error.
    """
    site = None
    if site_directory and page_url:
        site = load_published_site(manifest, site_directory, page_url)
    elif site_directory or page_url:
        raise click.UsageError("--site and --page-url must be given together")
    report = asyncio.run(check_deployment(manifest, site, timeout_s))
    if use_json:
        print_json(report)
    else:
        _print_report(report)
    if not report.has_passed:
        raise click.exceptions.Exit(FAILED_EXIT_STATUS)


def _print_report(report: CheckReport) -> None:
    for finding in report.findings:
        subjects = ", ".join(finding.subjects[:MAX_PRINTED_SUBJECT_COUNT])
        if (omitted_count := len(finding.subjects) - MAX_PRINTED_SUBJECT_COUNT) > 0:
            subjects += f" and {omitted_count} more"
        print_line(": ".join(filter(None, (finding.severity.title(), subjects, finding.message))))
    error_count = sum(finding.severity == "error" for finding in report.findings)
    print_line(
        f"{'Passed' if report.has_passed else 'Failed'}: {format_count(error_count, 'error')}, "
        f"{format_count(len(report.findings) - error_count, 'warning')}. "
        f"{report.reachable_server_count} of {report.server_count} servers answered."
    )
