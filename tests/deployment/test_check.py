"""`ruvera deployment check`, with one fault at a time on loopback servers."""

import asyncio
import json
import ssl
import time
from datetime import UTC, datetime, timedelta

import pytest
import trustme
from aiohttp import web
from click.testing import CliRunner
from msgspec.structs import replace

from ruvera.api.trustee_messages import TOKEN_HEADER, create_token
from ruvera.cli.main import main
from ruvera.deployment import server_checks
from ruvera.server import announcements, process
from ruvera.server.loop_runtime import LoopRuntime
from ruvera.server.storage import initialize_data_directory
from ruvera.simulator.processes import reserve_port
from tests.server.support import HOST, TIMEOUT_S


async def run_command(arguments):
    return await asyncio.to_thread(CliRunner().invoke, main, arguments, catch_exceptions=False)


async def wait_for_errors(deployment, expected_errors, options=""):
    """Return the findings by code, once the errors' codes and subjects are `expected_errors`."""
    command = f"deployment check --election {deployment.directory}/election --json {options}"
    deadline_s = time.monotonic() + TIMEOUT_S
    while True:
        result = await run_command(command)
        findings = json.loads(result.stdout)["findings"]
        errors = {
            (item["code"], name)
            for item in findings
            for name in item["subjects"]
            if item["severity"] == "error"
        }
        if errors == set(expected_errors):
            assert result.exit_code == (3 if errors else 0)
            return {item["code"]: item for item in findings}
        assert time.monotonic() < deadline_s, findings
        await asyncio.sleep(0.2)


async def contact_as_trustees(deployment, trustee_indexes=range(4)):
    manifest = deployment.manifest
    for index in trustee_indexes:
        signing_key = deployment.election.trustee_identities[index].signing_key
        headers = {TOKEN_HEADER: create_token(manifest, manifest.servers[0], index, signing_key)}
        async with deployment.session.get(deployment.build_url("/healthz"), headers=headers):
            pass


async def start_servers(deployment, trustee_indexes=range(4)):
    for index, options in enumerate(deployment.options):
        initialize_data_directory(options.data_directory, deployment.manifest)
        await deployment.start_server(index)
    await contact_as_trustees(deployment, trustee_indexes)


@pytest.fixture
async def publish_site(deployment):
    """Return a function that builds and serves the site, and returns its URL and the options."""
    directory = deployment.directory / "site"
    overrides = {}

    async def handle_request(request):
        if request.path in overrides:
            return overrides[request.path]()
        return web.FileResponse(directory / (request.path[1:] or "index.html"))

    async def publish(build_options="", responses=()):
        overrides.update(responses)
        election = f"--election {deployment.directory}/election"
        await run_command(f"page build {election} --output {directory} {build_options}")
        return url, f"--site {directory} --page-url {url}"

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    deployment.authority.issue_cert("localhost").configure_cert(context)
    runner = web.ServerRunner(web.Server(handle_request), shutdown_timeout=0.01)
    await runner.setup()
    with reserve_port(HOST) as listener:
        url = f"https://localhost:{listener.getsockname()[1]}/"
        await web.SockSite(runner, listener, ssl_context=context).start()
        yield publish
        await runner.cleanup()


async def test_correct_deployment_passes(deployment, publish_site):
    await start_servers(deployment)
    _, options = await publish_site()
    await wait_for_errors(deployment, [], options)
    result = await run_command(f"deployment check --election {deployment.directory}/election")
    assert "Warning: pass --site and --page-url to check the page\n" in result.output
    assert "Passed: 0 errors" in result.output


async def test_stopped_and_unresponsive_servers(deployment):
    await start_servers(deployment)
    await wait_for_errors(deployment, [])
    await deployment.stop_server(2)
    expected = [("server_unreachable", "server-2")]
    findings = await wait_for_errors(deployment, expected)
    address = f"{HOST}:{deployment.manifest.servers[2].port}"
    message = findings["server_unreachable"]["message"]
    assert message == f"{address}: connection refused"
    deployment._reservations[4].listen()
    findings = await wait_for_errors(deployment, expected, "--timeout 2")
    assert "no answer within 2 s" in findings["server_unreachable"]["message"]


@pytest.mark.parametrize("is_certificate_replaced", [False, True])
async def test_servers_of_another_manifest(deployment, is_certificate_replaced):
    await start_servers(deployment)
    servers = deployment.manifest.servers
    if is_certificate_replaced:
        ports = [(item.port, item.peer_port) for item in (*servers[1:], servers[0])]
        servers = tuple(
            replace(item, port=port, peer_port=peer_port)
            for item, (port, peer_port) in zip(servers, ports, strict=True)
        )
    deployment.update_manifest(organization="Rehearsal", servers=servers)
    expected = [("server_unreachable", server.name) for server in servers]
    message = (await wait_for_errors(deployment, expected))["server_unreachable"]["message"]
    assert ("not the one in the" if is_certificate_replaced else "another manifest") in message


async def test_closed_peer_port(deployment, monkeypatch):
    closed_ports = [server.peer_port for server in deployment.manifest.servers[1:]]
    create_socket = process.create_listening_socket
    monkeypatch.setattr(
        process,
        "create_listening_socket",
        lambda host, port: create_socket(host, 0 if port in closed_ports else port),
    )
    await start_servers(deployment)
    expected = [("peers_disconnected", "server-1"), ("peers_disconnected", "server-2")]
    findings = await wait_for_errors(deployment, expected)
    assert "connected to 1 of the 2" in findings["peers_disconnected"]["message"]


async def test_other_release(deployment, monkeypatch):
    versions = iter(["0.6.0", "0.6.1", "0.6.0"])
    monkeypatch.setattr(announcements, "version", lambda _: next(versions))
    monkeypatch.setattr(server_checks, "version", lambda _: "0.7.0")
    await start_servers(deployment)
    findings = await wait_for_errors(deployment, [("version_mismatch", "server-1")])
    assert "0.6.1, but most servers run 0.6.0" in findings["version_mismatch"]["message"]
    assert findings["local_version_mismatch"]["severity"] == "warning"


@pytest.mark.parametrize(("offset_s", "expected_text"), [(30, "ahead of"), (-30, "behind")])
async def test_wrong_clock(deployment, monkeypatch, offset_s, expected_text):
    monkeypatch.setattr(
        LoopRuntime,
        "get_wall_time_s",
        lambda self: time.time() + offset_s * (self.server_index == 1),
    )
    await start_servers(deployment)
    findings = await wait_for_errors(deployment, [("clock_offset", "server-1")])
    assert expected_text in findings["clock_offset"]["message"]


@pytest.mark.parametrize(
    ("blocker_code", "expected_text"),
    [
        ("certificate_missing", "self-signed"),
        ("certificate_wrong_name", "self-signed"),
        ("certificate_untrusted", "unable to get local issuer"),
        ("certificate_expired", "has expired"),
    ],
)
async def test_rejected_browser_certificate(deployment, blocker_code, expected_text):
    authority, yesterday = deployment.authority, datetime.now(UTC) - timedelta(1)
    certificates = {
        "certificate_wrong_name": authority.issue_cert("other.test"),
        "certificate_untrusted": trustme.CA().issue_cert("localhost"),
        "certificate_expired": authority.issue_cert("localhost", not_after=yesterday),
    }
    deployment.install_certificate(1, certificates.get(blocker_code))
    await start_servers(deployment)
    expected = [("browser_url_failed", "server-1"), (blocker_code, "server-1")]
    findings = await wait_for_errors(deployment, expected)
    assert expected_text in findings["browser_url_failed"]["message"]
    assert findings[blocker_code]["message"].startswith("the browser certificate")


async def test_certificate_that_expires_during_the_vote(deployment):
    expiry = datetime.now(UTC) + timedelta(hours=12)
    deployment.install_certificate(
        1, deployment.authority.issue_cert("localhost", not_after=expiry)
    )
    await start_servers(deployment)
    await wait_for_errors(deployment, [("certificate_expires_early", "server-1")])


async def test_election_past_its_closing_time(deployment):
    deployment.update_manifest(closes_at_s=int(time.time()) - 1, grace_s=3600)
    await start_servers(deployment)
    expected = [("election_ended", server.name) for server in deployment.manifest.servers]
    await wait_for_errors(deployment, expected)


async def test_absent_trustees(deployment, monkeypatch):
    await start_servers(deployment, trustee_indexes=range(3))
    names = [trustee.name for trustee in deployment.manifest.trustees]
    monkeypatch.setattr(server_checks, "MAX_TRUSTEE_CONTACT_AGE_S", 0)
    findings = await wait_for_errors(deployment, [("trustee_unseen", names[3])])
    assert findings["trustee_stopped"]["subjects"] == names[:3]


async def test_trustees_without_a_proved_backup(deployment):
    deployment.update_manifest(has_trustee_key=True)
    await start_servers(deployment)
    expected = [("trustee_key_missing", item.name) for item in deployment.manifest.trustees]
    expected += [("key_generation", item.name) for item in deployment.manifest.servers]
    findings = await wait_for_errors(deployment, expected)
    assert "prove-backup" in findings["trustee_key_missing"]["message"]


async def test_modified_and_missing_files_of_the_page(deployment, publish_site):
    await start_servers(deployment)
    index_path = deployment.directory / "site/index.html"
    responses = {
        "/": lambda: web.Response(body=index_path.read_bytes() + b"<script></script>"),
        "/manifest.json": lambda: web.Response(body=b"{"),
        "/status.html": lambda: web.Response(status=404),
    }
    url, options = await publish_site(responses=responses)
    expected = [("page_differs", url), ("page_differs", f"{url}manifest.json")]
    await wait_for_errors(
        deployment, [*expected, ("page_unreachable", f"{url}status.html")], options
    )


async def test_page_whose_url_leads_to_another_server(deployment, publish_site):
    await start_servers(deployment)
    _, options = await publish_site()
    path, servers = deployment.directory / "site/index.html", deployment.manifest.servers
    path.write_text(path.read_text().replace(f":{servers[1].port}", f":{servers[0].port}"))
    await wait_for_errors(deployment, [("browser_url_wrong_server", "server-1")], options)


async def test_site_of_another_manifest_is_refused(deployment, publish_site):
    _, options = await publish_site()
    deployment.update_manifest(organization="Other")
    command = f"deployment check --election {deployment.directory}/election {options}"
    result = await run_command(command)
    assert (result.exit_code, "was built for the manifest" in result.output) == (1, True)
    result = await run_command(command.replace("https:", "http:"))
    assert (result.exit_code, "expected https://" in result.output) == (1, True)
