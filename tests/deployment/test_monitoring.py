"""The generated monitoring files, loaded by a real Prometheus that scrapes running servers."""

import asyncio
import json
import os
import shutil
import subprocess
from contextlib import suppress

import aiohttp
import pytest
from click.testing import CliRunner

from ruvera.cli.main import main
from ruvera.simulator.processes import reserve_port
from tests.server.support import HOST, TIMEOUT_S

pytestmark = pytest.mark.skipif(
    not shutil.which("prometheus") and "CI" not in os.environ, reason="needs prometheus"
)


@pytest.fixture
async def query_prometheus(deployment, tmp_path):
    """Return a function that waits until an API request has a result, and returns its data."""
    await deployment.open_election()
    arguments = f"deployment monitoring --election {tmp_path}/election --output {tmp_path}/output"
    assert CliRunner().invoke(main, arguments).exit_code == 0
    path = tmp_path / "output/prometheus.yml"
    path.write_text(path.read_text().replace('"10s"', '"1s"'))

    async def query(path, **parameters):
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                with suppress(aiohttp.ClientConnectionError):
                    url = f"http://{address}/api/v1/{path}"
                    async with session.get(url, params=parameters) as response:
                        assert response.status in (200, 503), await response.text()
                        data = (await response.json())["data"] if response.ok else {}
                        if result := data.get("result") or data.get("groups"):
                            return result
                await asyncio.sleep(0.2)

    with reserve_port(HOST) as reservation:
        address = f"{HOST}:{reservation.getsockname()[1]}"
        options = [f"--web.listen-address={address}", f"--storage.tsdb.path={tmp_path}/tsdb"]
        with subprocess.Popen(["prometheus", f"--config.file={path}", *options]) as process:
            try:
                async with aiohttp.ClientSession() as session:
                    yield query
            finally:
                process.kill()


async def test_every_dashboard_query_returns_data(deployment, query_prometheus, tmp_path):
    await query_prometheus("query", query="sum(up) == 3")
    targets = await query_prometheus("query", query="up")
    names = {server.name for server in deployment.manifest.servers}
    assert {item["metric"]["instance"] for item in targets} == names
    assert [group["name"] for group in await query_prometheus("rules")] == ["ruvera"]

    await deployment.stop_server(2)  # The condition no_margin follows.
    dashboard = json.loads((tmp_path / "output/ruvera-dashboard.json").read_text())
    queries = {}
    for panel in dashboard["panels"]:
        queries[panel["title"]] = panel["targets"][0]["expr"]
        for target in panel["targets"]:
            print(target["expr"])
            for series in await query_prometheus("query", query=target["expr"]):
                if (legend := target.get("legendFormat", "")).startswith("{{"):
                    assert legend.strip("{}") in series["metric"]
    for title, expected in [("Live servers", 2), ("Servers above the quorum", 0)]:
        await query_prometheus("query", query=f"({queries[title]}) == {expected}")
