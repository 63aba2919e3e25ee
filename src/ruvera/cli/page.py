"""The `ruvera page` commands."""

import asyncio
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from urllib.parse import urlsplit

import click

from ruvera.cli.client_support import manifest_option
from ruvera.cli.path_types import DIRECTORY, EXISTING_FILE
from ruvera.election.files import stage_directory
from ruvera.election.manifest import Manifest
from ruvera.page.local_server import serve_local_site
from ruvera.page.site import INDEX_FILE, build_site, expand_server_urls
from ruvera.page.translation import ENGLISH_FILE, Translation, load_translation

_translation_option = click.option(
    "--translation",
    "translations",
    type=EXISTING_FILE,
    multiple=True,
    callback=lambda _context, _parameter, paths: [load_translation(path) for path in paths],
    help="Translation file. Repeat it for each language, the default first. [default: English]",
)


@click.group()
def page_group() -> None:
    """Build or serve the voter page and the public status page."""


@page_group.command("build")
@manifest_option
@click.option(
    "--server-url",
    "url_template",
    required=True,
    metavar="TEMPLATE",
    help="URL at which a server presents a certificate that browsers trust, with {name}, {host}, "
    "{port} or {index}: for example https://{name}.tally.example.org:{port}",
)
@click.option(
    "--output", "output_directory", required=True, type=DIRECTORY, help="New or empty directory."
)
@_translation_option
def write_site(
    manifest: Manifest, url_template: str, output_directory: Path, translations: list[Translation]
) -> None:
    """Write the static site, pinned to the election's manifest."""
    server_urls = expand_server_urls(manifest, url_template)
    site = build_site(manifest, server_urls, translations)
    with stage_directory(output_directory) as staging_directory:
        for name, content in site.items():
            (staging_directory / name).write_bytes(content)
    click.echo(f"Wrote {len(site)} files to {output_directory}")
    click.echo(f"Manifest fingerprint: {manifest.digest.hex()}")
    click.echo(f"SHA-256 of {INDEX_FILE}: {sha256(site[INDEX_FILE]).hexdigest()}")
    click.echo("Publish them over HTTPS, on an origin that is not a tally server.")
    for server, url in zip(manifest.servers, server_urls, strict=True):
        if urlsplit(url).hostname == server.host.lower():
            click.echo(
                f"Warning: at {url}, {server.name} presents its self-signed certificate, which "
                "browsers reject; --server-url needs a DNS name of its --browser-certificate",
                err=True,
            )
            break


@page_group.command("serve")
@manifest_option
@click.option(
    "--port", type=click.IntRange(0, 65535), default=0, help="Port on 127.0.0.1. [default: any]"
)
@_translation_option
def serve_site(manifest: Manifest, port: int, translations: list[Translation]) -> None:
    """Serve the site to this machine only. The servers need no public certificates."""

    async def serve_forever() -> None:
        async with serve_local_site(manifest, port, translations) as site_url:
            click.echo(f"Voter page:  {site_url}")
            click.echo(f"Status page: {site_url}status.html")
            click.echo("Press Ctrl+C to stop.")
            await asyncio.Event().wait()

    with suppress(KeyboardInterrupt):
        asyncio.run(serve_forever())


@page_group.command("translation")
def print_translation() -> None:
    """Print the English translation file, to copy and translate."""
    click.echo(ENGLISH_FILE.read_bytes(), nl=False)
