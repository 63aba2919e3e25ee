"""The `ruvera page` commands."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from urllib.parse import urlsplit

import click

from ruvera.cli.api_query import query_api
from ruvera.cli.client_support import manifest_option
from ruvera.cli.path_types import DIRECTORY
from ruvera.client.api import ApiClient
from ruvera.election.browser_urls import expand_server_urls
from ruvera.election.files import encode_json_document, stage_directory
from ruvera.election.manifest import Manifest
from ruvera.election.question import Question
from ruvera.errors import InputError
from ruvera.page.local_server import serve_local_site
from ruvera.page.site import INDEX_FILE, build_site
from ruvera.page.translation import (
    BUILT_IN_LANGUAGES,
    Translation,
    complete_translation,
    complete_translations,
    list_missing_keys,
    load_built_in_translation,
    load_default_translations,
    load_translation,
)


def _load_named_translation(source: str) -> Translation:
    """Return the translation in the file `source`, or else the built-in one of that language."""
    if source in BUILT_IN_LANGUAGES and not Path(source).is_file():
        return load_built_in_translation(source)
    if not Path(source).exists():
        raise InputError(
            f"translation {source!r} is neither a file nor one of {', '.join(BUILT_IN_LANGUAGES)}"
        )
    return load_translation(Path(source))


def _read_translations(sources: Sequence[str]) -> list[Translation]:
    translations = list(map(_load_named_translation, sources))
    for source, translation in zip(sources, translations, strict=True):
        if missing_keys := list_missing_keys(translation):
            click.echo(
                f"Warning: {source} is from an earlier release, so these messages are in English: "
                f"{', '.join(missing_keys)}. Translate them in the output of "
                f"`ruvera page translation {source}`.",
                err=True,
            )
    return complete_translations(translations)


def resolve_translations(
    translations: list[Translation], questions: Sequence[Question]
) -> list[Translation]:
    """Return `translations`, or else those for `questions`, and name the machine-made ones."""
    translations = translations or load_default_translations(questions)
    for item in translations:
        if item.is_machine_translated:
            click.echo(
                f"Note: the interface in {item.name} is machine-translated, and says so. To review "
                f"it, edit the output of `ruvera page translation {item.language}`.",
                err=True,
            )
    return translations


translation_option = click.option(
    "--translation",
    "translations",
    metavar="FILE|LANGUAGE",
    multiple=True,
    callback=lambda _context, _parameter, sources: _read_translations(sources),
    help=f"Translation file, or one of {', '.join(BUILT_IN_LANGUAGES)}; all but en are "
    "machine-translated. Repeat it for each language, the default first. "
    "[default: the languages of the questions]",
)


@click.group()
def page_group() -> None:
    """Build or serve the voter page and the public status page."""


@page_group.command("build")
@manifest_option
@click.option(
    "--server-url",
    "url_template",
    metavar="TEMPLATE",
    help="URL at which a server presents a certificate that browsers trust, with {name}, {host}, "
    "{port} or {index}: for example https://{name}.tally.example.org:{port}  "
    "[default: the inventory's browser_url]",
)
@click.option(
    "--output", "output_directory", required=True, type=DIRECTORY, help="New or empty directory."
)
@click.option(
    "--with-key",
    "should_pin_key",
    is_flag=True,
    help="Fetch the election key from the running servers, verify its certificate, and pin it. "
    "Devices then neither download nor verify that certificate.",
)
@translation_option
def write_site(
    manifest: Manifest,
    url_template: str | None,
    output_directory: Path,
    should_pin_key: bool,
    translations: list[Translation],
) -> None:
    """Write the static site, pinned to the election's manifest."""
    if not (url_template := url_template or manifest.browser_url):
        raise click.UsageError("--server-url is required, since the inventory had no browser_url")
    server_urls = expand_server_urls(manifest, url_template)
    election_key = query_api(manifest, None, ApiClient.get_election_key) if should_pin_key else None
    translations = resolve_translations(translations, manifest.questions)
    site = build_site(manifest, server_urls, translations, election_key)
    with stage_directory(output_directory) as staging_directory:
        for name, content in site.items():
            (staging_directory / name).write_bytes(content)
    click.echo(f"Wrote {len(site)} files to {output_directory}")
    click.echo(f"Manifest fingerprint: {manifest.digest.hex()}")
    click.echo(f"SHA-256 of {INDEX_FILE}: {sha256(site[INDEX_FILE]).hexdigest()}")
    click.echo("Publish them over HTTPS, on an origin that is not a tally server.")
    if election_key is None:
        click.echo("Once the servers have the election key, build again with --with-key.")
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
@translation_option
def serve_site(manifest: Manifest, port: int, translations: list[Translation]) -> None:
    """Serve the site to this machine only. The servers need no public certificates."""
    translations = resolve_translations(translations, manifest.questions)

    async def serve_forever() -> None:
        async with serve_local_site(manifest, port, translations) as site_url:
            click.echo(f"Voter page:  {site_url}")
            click.echo(f"Status page: {site_url}status.html")
            click.echo("Press Ctrl+C to stop.")
            await asyncio.Event().wait()

    with suppress(KeyboardInterrupt):
        asyncio.run(serve_forever())


@page_group.command("translation")
@click.argument("source", metavar="[FILE|LANGUAGE]", default="en")
def print_translation(source: str) -> None:
    """Print the English translation file, to copy and translate.

    With FILE or a built-in LANGUAGE, print that translation, with any missing messages in English.
    """
    translation = complete_translation(_load_named_translation(source))
    # JSON escapes only the control characters below 0x20.
    escapes = {code: f"\\u{code:04x}" for code in range(0x7F, 0xA0)}
    click.echo(encode_json_document(translation).decode().translate(escapes).encode(), nl=False)
