"""The URLs at which browsers reach the servers."""

import re
from urllib.parse import urlsplit

from ruvera.election.manifest import Manifest
from ruvera.errors import InputError

_SERVER_URL_PATTERN = re.compile(r"https://[A-Za-z0-9.-]+(:[0-9]{1,5})?(/[A-Za-z0-9._~-]+)*")


def expand_server_urls(manifest: Manifest, url_template: str) -> list[str]:
    """Return the URL at which browsers reach each server.

    `url_template` may contain {name}, {host}, {port} and {index}.
    """
    urls = []
    for index, server in enumerate(manifest.servers):
        url = url_template.rstrip("/")
        fields = {"name": server.name, "host": server.host, "port": server.port, "index": index}
        for field_name, value in fields.items():
            url = url.replace(f"{{{field_name}}}", str(value))
        if not _SERVER_URL_PATTERN.fullmatch(url):
            raise InputError(
                f"URL of server {server.name} is {url!r}, expected https://HOSTNAME[:PORT][/PATH]; "
                "the placeholders are {name}, {host}, {port} and {index}"
            )
        urls.append(url)
    if len(set(urls)) != len(urls):
        raise InputError(
            f"server URL {url_template!r} is the same for two servers; add {{name}} or {{port}}"
        )
    return urls


def list_browser_hosts(manifest: Manifest) -> list[str]:
    """Return the name that each server's browser certificate must have, or "" if it is unknown."""
    if not manifest.browser_url:
        return [""] * manifest.server_count
    urls = expand_server_urls(manifest, manifest.browser_url)
    return [urlsplit(url).hostname or "" for url in urls]
