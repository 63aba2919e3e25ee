"""Checks a deployment from outside. It needs only public files, and changes nothing."""

import asyncio
from dataclasses import dataclass
from pathlib import Path

from ruvera.deployment.browser_checks import (
    check_browser_url,
    check_published_site,
    create_browser_session,
)
from ruvera.deployment.findings import CheckReport, Finding, merge_findings
from ruvera.deployment.server_checks import check_servers
from ruvera.deployment.server_probe import ServerProbe, probe_server
from ruvera.election.browser_urls import expand_server_urls
from ruvera.election.manifest import Manifest, load_manifest
from ruvera.errors import InputError
from ruvera.page.site import load_site_server_urls

# Each probe has one socket, and macOS allows a process 256 file descriptors by default.
MAX_CONCURRENT_PROBE_COUNT = 200


@dataclass(frozen=True, slots=True)
class PublishedSite:
    """An output of `ruvera page build`, the URL of its copy, and the servers' URLs in it."""

    url: str
    files: dict[str, bytes]
    server_urls: list[str]


def load_published_site(manifest: Manifest, site_directory: Path, url: str) -> PublishedSite:
    """Read `site_directory`, or raise InputError if it was not built for `manifest`."""
    if not url.startswith("https://") or "#" in url or "?" in url:
        raise InputError(f"--page-url is {url!r}, expected https://HOST[/PATH]")
    server_urls = load_site_server_urls(site_directory)
    if (digest := load_manifest(site_directory).digest) != manifest.digest:
        raise InputError(
            f"{site_directory} was built for the manifest {digest.hex()}, not for "
            f"{manifest.digest.hex()}; build and upload the site again"
        )
    paths = [path for path in sorted(site_directory.glob("[!.]*")) if path.is_file()]
    return PublishedSite(url, {path.name: path.read_bytes() for path in paths}, server_urls)


async def check_deployment(
    manifest: Manifest, site: PublishedSite | None, timeout_s: float
) -> CheckReport:
    """Query all servers concurrently, and return every fault."""
    findings: list[Finding] = []
    server_urls = site.server_urls if site else []
    if site is None:
        if manifest.browser_url:
            server_urls = expand_server_urls(manifest, manifest.browser_url)
        scope = "the page" if server_urls else "the page and the browser certificates"
        message = f"pass --site and --page-url to check {scope}"
        findings.append(Finding("page_not_checked", message, severity="warning"))
    slots = asyncio.Semaphore(MAX_CONCURRENT_PROBE_COUNT)

    async def run_probe(index: int) -> ServerProbe | Finding:
        async with slots:
            return await probe_server(manifest, index, timeout_s)

    async def run_browser_check(index: int) -> list[Finding]:
        async with slots:
            return await check_browser_url(session, manifest, index, server_urls[index])

    results = await asyncio.gather(*map(run_probe, range(manifest.server_count)))
    probes = {index: item for index, item in enumerate(results) if isinstance(item, ServerProbe)}
    findings += [item for item in results if isinstance(item, Finding)]
    findings += check_servers(manifest, list(probes.values()))
    async with create_browser_session(timeout_s) as session:
        checks = [run_browser_check(index) for index in probes if server_urls]
        if site is not None:
            checks.append(check_published_site(session, manifest, site.url, site.files))
        findings += [item for items in await asyncio.gather(*checks) for item in items]
    return CheckReport(
        has_passed=all(finding.severity != "error" for finding in findings),
        manifest_digest=manifest.digest.hex(),
        server_count=manifest.server_count,
        reachable_server_count=len(probes),
        findings=merge_findings(findings),
    )
