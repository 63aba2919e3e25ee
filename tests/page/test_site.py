import gzip
import html
import json
import re
from base64 import b64decode, b64encode
from hashlib import sha256
from pathlib import Path

import aiohttp
import pytest
from click.testing import CliRunner

from ruvera.cli.main import main
from ruvera.election.browser_urls import expand_server_urls
from ruvera.page.local_server import serve_local_site
from ruvera.page.site import build_site
from ruvera.simulator.processes import reserve_port
from tests.support.elections import create_test_election, replace_question

ELECTION = create_test_election(3, 10)
URL_TEMPLATE = "https://{name}.tally.example.org"


def run_build(directory, *options, url_template=URL_TEMPLATE):
    ELECTION.write(directory / "election")
    paths = ["--election", directory / "election", "--output", directory / "site"]
    arguments = ["page", "build", *paths, "--server-url", url_template, *options]
    return CliRunner().invoke(main, list(map(str, arguments)))


def extract_site_data(page: str) -> dict:
    return json.loads(re.search(r'type="application/json">(.*?)</script>', page)[1])


def write_translation(directory, messages=(), **changes):
    translation = json.loads(CliRunner().invoke(main, ["page", "translation"]).stdout) | changes
    translation["messages"].update(messages)
    translation["messages"] = {key: text for key, text in translation["messages"].items() if text}
    path = directory / "translation.json"
    path.write_text(json.dumps(translation))
    return path


def test_page_pins_the_manifest_the_servers_and_its_assets(tmp_path):
    assert run_build(tmp_path).exit_code == 0
    page = (tmp_path / "site/index.html").read_text()
    assert b64decode(extract_site_data(page)["manifest"]["digest"]) == ELECTION.manifest.digest
    policy = html.unescape(re.search(r'Content-Security-Policy" content="([^"]*)"', page)[1])
    sources = {name: values for name, *values in map(str.split, policy.split(";"))}
    assert sources["connect-src"] == ["'self'"] + [
        pattern.format(f"server-{index}.tally.example.org")
        for pattern in ("https://{}/v1/", "wss://{}/v1/vote")
        for index in range(3)
    ]
    assert sources["worker-src"] == sources["child-src"] == ["blob:"]
    assert sources["frame-src"] == ["'none'"]
    for tag in ("script", "style"):
        digest = sha256(re.search(f"<{tag}>(.*?)</{tag}>", page, re.DOTALL)[1].encode()).digest()
        assert sources[f"{tag}-src"] == [f"'sha256-{b64encode(digest).decode()}'"]


def test_page_has_no_election_key_unless_it_is_requested(tmp_path):
    assert "build again with --with-key" in run_build(tmp_path).stdout
    page = (tmp_path / "site/index.html").read_text()
    assert extract_site_data(page)["manifest"]["electionKey"] is None


def test_voter_page_of_200_servers_is_under_150_kb():
    manifest = create_test_election(200, 10).manifest
    site = build_site(manifest, expand_server_urls(manifest, URL_TEMPLATE))
    assert len(gzip.compress(site["index.html"], 6)) < 150_000


def test_voter_page_omits_only_messages_that_its_script_does_not_name():
    site = build_site(ELECTION.manifest, expand_server_urls(ELECTION.manifest, URL_TEMPLATE))
    voter_page, status_page = site["index.html"].decode(), site["status.html"].decode()
    voter_keys, all_keys = (
        extract_site_data(page)["translations"][0]["messages"].keys()
        for page in (voter_page, status_page)
    )
    omitted_groups = {key.split(".")[0] for key in all_keys - voter_keys}
    assert "certificate" in omitted_groups
    assert not omitted_groups & set(re.findall(r'["`](\w+)\.[\w$]', voter_page))


def test_markup_in_the_question_stays_text():
    question = '</script><!--<script>alert("$title")</script> \u00f1'
    site = build_site(replace_question(ELECTION.manifest, text=question), ["a", "b", "c"])
    [pinned_question] = extract_site_data(site["index.html"].decode())["manifest"]["questions"]
    assert pinned_question["wordings"][0]["text"] == question
    assert b"<script>alert" not in site["index.html"]


def test_existing_output_is_not_overwritten(tmp_path):
    (tmp_path / "site").mkdir()
    (tmp_path / "site/index.html").write_text("earlier")
    assert "is not empty" in run_build(tmp_path).stderr
    assert (tmp_path / "site/index.html").read_text() == "earlier"


@pytest.mark.parametrize(
    ("url_template", "expected_error"),
    [
        ("http://{name}.example.org", "expected https://"),
        ("https://{region}.example.org", "the placeholders are"),
        ("https://{name}.example.org; script-src *", "expected https://"),
        ("https://tally.example.org", "the same for two servers"),
    ],
)
def test_invalid_server_url_is_refused(tmp_path, url_template, expected_error):
    assert expected_error in run_build(tmp_path, url_template=url_template).stderr
    assert not (tmp_path / "site").exists()


@pytest.mark.parametrize(
    ("url_template", "has_warning"), [("https://{host}/{index}", True), (URL_TEMPLATE, False)]
)
def test_url_with_the_pinned_host_causes_a_warning(tmp_path, url_template, has_warning):
    result = run_build(tmp_path, url_template=url_template)
    assert f"Manifest fingerprint: {ELECTION.manifest.digest.hex()}" in result.stdout
    assert ("browsers reject" in result.stderr) == has_warning


def test_translation_may_start_with_a_byte_order_mark(tmp_path):
    path = write_translation(tmp_path)
    path.write_text(path.read_text(), encoding="utf-8-sig")
    assert run_build(tmp_path, "--translation", path).exit_code == 0


@pytest.mark.parametrize(
    ("fixture", "new_key"),
    [
        ("release-0.1.0", "advice.outage"),
        ("release-0.2.0", "advice.outage"),
        ("release-0.3.0", "owner.title"),
    ],
)
def test_earlier_translation_keeps_its_messages_and_gets_new_ones_in_english(
    tmp_path, fixture, new_key
):
    fixture_path = Path(__file__).parents[1] / f"fixtures/{fixture}/translation.json"
    path = tmp_path / "earlier.json"
    path.write_text(fixture_path.read_text().replace("Cast my ballot", "Votar"))
    warning = run_build(tmp_path, "--translation", path).stderr
    assert new_key in warning
    assert "review.submit" not in warning
    site = build_site(ELECTION.manifest, expand_server_urls(ELECTION.manifest, URL_TEMPLATE))
    english_messages = extract_site_data(site["status.html"].decode())["translations"][0][
        "messages"
    ]
    for name in ("index.html", "status.html"):
        [translation] = extract_site_data((tmp_path / "site" / name).read_text())["translations"]
        assert translation["messages"]["review.submit"] == "Votar"
        assert translation["messages"][new_key] == english_messages[new_key]
    assert translation["messages"]["conduct.add"] == "Members added"

    path.write_text(CliRunner().invoke(main, ["page", "translation", str(path)]).stdout)
    assert json.loads(path.read_text()) == translation
    result = run_build(tmp_path / "updated", "--translation", path)
    assert (result.exit_code, result.stderr) == (0, "")


def test_first_translation_is_the_default(tmp_path):
    path = write_translation(tmp_path, {"site.name": "<b>"}, language="ar", direction="rtl")
    assert run_build(tmp_path, "--translation", path).exit_code == 0
    page = (tmp_path / "site/status.html").read_text()
    assert '<html lang="ar" dir="rtl">' in page
    assert "<title>&lt;b&gt;</title>" in page


@pytest.mark.parametrize(
    ("changes", "expected_error"),
    [
        ({"version": 7}, "has version 7"),
        ({"language": "en_US"}, "$.language"),
        ({"messages": {"code.title": None}}, "lacks the messages ['code.title']"),
        ({"messages": {"code.titel": "x"}}, "unknown messages ['code.titel']"),
        ({"messages": {"site.step": "{paso}"}}, "site.step has the placeholders ['{paso}']"),
    ],
)
def test_invalid_translation_is_refused(tmp_path, changes, expected_error):
    path = write_translation(tmp_path, **changes)
    assert expected_error in run_build(tmp_path, "--translation", path).stderr


@pytest.mark.parametrize(
    ("path", "expected_status"),
    [
        ("", 200),
        ("status.html", 200),
        ("site.py", 404),
        ("servers/0/v1/status", 502),
        ("servers/0/metrics", 404),
        ("servers/1/v1/status", 404),
    ],
)
async def test_local_site_serves_only_its_files_and_the_public_api(path, expected_status):
    with reserve_port("127.0.0.1") as unused_socket:
        port = unused_socket.getsockname()[1]
        manifest = create_test_election(1, 10, ports=[(port, port)]).manifest
        async with (
            serve_local_site(manifest) as site_url,
            aiohttp.request("GET", site_url + path) as response,
        ):
            assert response.status == expected_status


def test_printed_translation_escapes_control_characters(tmp_path):
    path = tmp_path / "translation.json"
    translation = json.loads(CliRunner().invoke(main, ["page", "translation"]).stdout)
    translation["messages"] = {
        key: f"ñ\x7f\x9b{message}" for key, message in translation["messages"].items()
    }
    path.write_text(json.dumps(translation))
    output = CliRunner().invoke(main, ["page", "translation", str(path)]).stdout
    assert json.loads(output) == translation
    assert "ñ" in output and "\x7f" not in output and "\x9b" not in output


async def test_abandoned_websocket_handshake_logs_no_error(monkeypatch, caplog):
    async def reset_connection(*_arguments):
        raise aiohttp.ClientConnectionResetError

    monkeypatch.setattr("aiohttp.web.WebSocketResponse.prepare", reset_connection)
    async with (
        serve_local_site(create_test_election(1, 10).manifest) as site_url,
        aiohttp.request("GET", f"{site_url}servers/0/v1/vote") as response,
    ):
        assert response.status == 400 and not caplog.records
