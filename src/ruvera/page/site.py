"""Builds the static site of one election. Equal arguments give identical files."""

import html
import json
import re
from base64 import b64encode
from collections.abc import Sequence
from hashlib import sha256
from importlib.resources import files
from pathlib import Path
from string import Template

import msgspec

from ruvera.crypto.group import Point
from ruvera.election.decision_rules import Rules
from ruvera.election.files import read_bounded_file
from ruvera.election.manifest import MANIFEST_FILE, Manifest, encode_manifest
from ruvera.election.question import Question, Wording
from ruvera.errors import InputError
from ruvera.page.translation import (
    Translation,
    complete_translations,
    decode_translation,
    load_default_translations,
)

INDEX_FILE = "index.html"

_PACKAGE = files("ruvera.page")
_STYLE_FILE = "style.css"
_STATUS_FILE = "status.html"
_PAGE_SCRIPTS = {INDEX_FILE: "voter.js", _STATUS_FILE: "status.js"}
# The voter page omits these groups of messages, and the status page has them all.
_NON_VOTER_KEY_PREFIXES = ("certificate.", "conduct.", "paper.", "result.", "servers.", "turnout.")
# Only what a Content Security Policy can name: it has no syntax for an IPv6 address.
_SITE_DATA_PATTERN = re.compile(rb'<script id="site" type="application/json">([^<]*)')
_MAX_PAGE_BYTES = 2**26


class _PinnedServer(msgspec.Struct):
    url: str


class _PinnedManifest(msgspec.Struct):
    servers: list[_PinnedServer]


class _SiteData(msgspec.Struct):
    manifest: _PinnedManifest
    translations: list[msgspec.Raw]


def build_site(
    manifest: Manifest,
    server_urls: Sequence[str],
    translations: Sequence[Translation] = (),
    election_key: Point | None = None,
) -> dict[str, bytes]:
    """Return the content of each file by name.

    Each of `server_urls` is an HTTPS URL or is relative to the site. The first of `translations`
    is the default language; with none, the site has the built-in ones of the questions' languages.
    The page trusts `election_key`, so the caller must have verified it. Without one, each device
    verifies the key of its gateway.
    """
    translations = complete_translations(
        translations or load_default_translations(manifest.questions)
    )
    site = {path.name: path.read_bytes() for path in (_PACKAGE / "static").iterdir()}
    site[MANIFEST_FILE] = encode_manifest(manifest)
    pinned_manifest = pin_manifest(manifest, server_urls, election_key)
    template = Template((_PACKAGE / "template.html").read_text(encoding="utf-8"))
    # Inline assets save a round trip, and make one file's hash cover the whole page.
    style = site.pop(_STYLE_FILE).decode()
    for page_name, script_name in _PAGE_SCRIPTS.items():
        script = site.pop(script_name).decode()
        page_translations = [_select_page_messages(item, page_name) for item in translations]
        data = msgspec.to_builtins({"manifest": pinned_manifest, "translations": page_translations})
        # Escaping "<" keeps an officer's text from closing the script element.
        site_json = json.dumps(data, ensure_ascii=False).replace("<", "\\u003c")
        fields = {
            "language": translations[0].language,
            "direction": translations[0].direction,
            "title": manifest.organization or translations[0].messages["site.name"],
            "no_script": translations[0].messages["site.no_script"],
            "policy": _build_policy(server_urls, script, style),
        }
        escaped_fields = {name: html.escape(value) for name, value in fields.items()}
        site[page_name] = template.substitute(
            escaped_fields, site_json=site_json, script=script, style=style
        ).encode()
    return site


def _select_page_messages(translation: Translation, page_name: str) -> Translation:
    prefixes = _NON_VOTER_KEY_PREFIXES if page_name == INDEX_FILE else ()
    messages = {
        key: text for key, text in translation.messages.items() if not key.startswith(prefixes)
    }
    return msgspec.structs.replace(translation, messages=messages)


def load_site_translations(site_directory: Path) -> list[Translation]:
    """Return the translations with which the site in `site_directory` was built."""
    path = site_directory / _STATUS_FILE
    documents = _load_site_data(path).translations
    return [decode_translation(bytes(item), f"translation in {path}") for item in documents]


def load_site_server_urls(site_directory: Path) -> list[str]:
    """Return the `server_urls` with which the site in `site_directory` was built."""
    return [server.url for server in _load_site_data(site_directory / INDEX_FILE).manifest.servers]


def _load_site_data(path: Path) -> _SiteData:
    match = _SITE_DATA_PATTERN.search(read_bounded_file(path, "voter page", _MAX_PAGE_BYTES))
    try:
        return msgspec.json.decode(match[1] if match else b"", type=_SiteData)
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is not an output of `ruvera page build`: {error}") from error


def pin_manifest(
    manifest: Manifest, server_urls: Sequence[str], election_key: Point | None = None
) -> dict[str, object]:
    """Return the digest of `manifest` and the fields that web/src/election/manifest.ts reads."""
    return {
        "digest": manifest.digest,
        "organization": manifest.organization,
        "questions": list(map(_describe_question, manifest.questions)),
        "opensAtS": manifest.opens_at_s,
        "closesAtS": manifest.closes_at_s,
        "graceS": manifest.grace_s,
        "helpContact": manifest.help_contact,
        "officerKey": manifest.officer_key,
        "electionKey": election_key and election_key.encode(),
        "electionId": manifest.election_id,
        "rollSize": manifest.roll_size,
        "rollRoot": manifest.roll_root,
        "majority": manifest.decryption_threshold,
        "quorum": manifest.quorum,
        "faultLimit": manifest.fault_limit,
        "servers": [
            {"name": item.name, "region": item.region, "url": url, "signingKey": item.signing_key}
            for item, url in zip(manifest.servers, server_urls, strict=True)
        ],
        "trustees": [
            {"name": item.name, "signingKey": item.signing_key, "exchangeKey": item.exchange_key}
            for item in manifest.trustees
        ],
        "releaseThreshold": manifest.release_threshold,
        "trusteeKeyThreshold": manifest.trustee_key_threshold,
    }


def _describe_question(question: Question) -> dict[str, object]:
    return {
        "wordings": [
            {name: getattr(wording, name) for name in Wording.__struct_fields__}
            for wording in (question, *question.translations)
        ],
        "minChoices": question.min_choices,
        "maxChoices": question.max_choices,
        "exclusiveOptions": question.exclusive_options,
        "shuffledOptions": question.shuffled_options,
        "rules": describe_rules(question.rules),
    }


def describe_rules(rules: Rules) -> dict[str, object]:
    """Return `rules` as web/src/election/rules.ts reads them."""
    return {
        "isMotion": rules.is_motion,
        "seats": rules.seats,
        "requiredFraction": rules.required_fraction and list(map(str, rules.required_fraction)),
        "isStrict": rules.is_strict,
        "base": rules.base,
        "uncountedOptions": rules.uncounted_options,
        "noneOption": rules.none_option,
        "quorumFraction": rules.quorum_fraction and list(map(str, rules.quorum_fraction)),
    }


def _build_hash_source(content: str) -> str:
    return f"'sha256-{b64encode(sha256(content.encode()).digest()).decode()}'"


def _build_policy(server_urls: Sequence[str], script: str, style: str) -> str:
    sources = {"'self'"}
    for url in server_urls:
        if url.startswith("https://"):
            sources.update([f"{url}/v1/", f"wss{url.removeprefix('https')}/v1/vote"])
    return (
        f"default-src 'none'; script-src {_build_hash_source(script)}; "
        f"style-src {_build_hash_source(style)}; img-src 'self'; "
        # Safari before 15.5 ignores worker-src, and applies child-src to workers.
        "worker-src blob:; child-src blob:; frame-src 'none'; "
        f"base-uri 'none'; form-action 'none'; connect-src {' '.join(sorted(sources))}"
    )
