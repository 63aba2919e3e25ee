"""The shipped alert rules, evaluated by promtool on the metrics of running servers."""

import asyncio
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.server.support import TIMEOUT_S

RULES_PATH = Path(__file__).parents[2] / "deploy/ruvera-alerts.yml"

pytestmark = pytest.mark.skipif(
    not shutil.which("promtool") and "CI" not in os.environ, reason="needs promtool"
)


def check_alerts(directory, samples, expected_names):
    """Require that exactly `expected_names` fire once `samples` have lasted 10 minutes."""
    query = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "10m",
        "exp_samples": [
            {"labels": f'{{alertname="Ruvera{name}"}}', "value": 1} for name in expected_names
        ],
    }
    series = [{"series": name, "values": f"{value:f}+0x10"} for name, value in samples.items()]
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
    path = directory / "test.yml"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


async def scrape_servers(deployment, live_count):
    """Return the samples of all servers, once the first `live_count` report only each other."""
    samples = {}
    for index in range(deployment.manifest.server_count):
        target = f'job="ruvera",instance="{index}"'
        samples[f"up{{{target}}}"] = index < live_count
        text = ""
        async with asyncio.timeout(TIMEOUT_S):
            while index < live_count and f"ruvera_live_servers {live_count}.0" not in text:
                await asyncio.sleep(0.05)
                text = (await deployment.wait_for_status("/metrics", index)).body.decode()
        for family in text_string_to_metric_families(text):
            for sample in family.samples:
                labels = "".join(f',{key}="{value}"' for key, value in sample.labels.items())
                samples[f"{sample.name}{{{target}{labels}}}"] = sample.value
    return samples


@pytest.mark.parametrize("server_count", [8])
async def test_alerts_follow_the_loss_of_servers(deployment, tmp_path):
    await deployment.open_election()
    for live_count, expected_names in [
        (8, []),
        (7, ["ServerDown", "ServerNotLive"]),
        (5, ["ServerDown", "ServerNotLive", "NoMargin"]),
        (0, ["ServerDown", "NoMajority"]),
    ]:
        for index in range(live_count, 8):
            await deployment.stop_server(index)
        samples = await scrape_servers(deployment, live_count)
        await asyncio.to_thread(check_alerts, tmp_path, samples, expected_names)


@pytest.mark.parametrize(
    ("series", "expected_name"),
    [
        ('ruvera_condition{code="decryption"}', "Blocked"),
        ('ruvera_condition{code="certificate_expiring"}', "Warning"),
        ("ruvera_certificate_expiry_timestamp_seconds", "CertificateExpired"),
        ('ruvera_condition{code="certificate_not_yet_valid"}', "CertificateRejected"),
        ('ruvera_condition{code="certificate_untrusted"}', "CertificateRejected"),
        ('ruvera_condition{code="late_trustees"}', "Warning"),
        ('ruvera_condition{code="too_few_deposits"}', "DepositsUncounted"),
        ("ruvera_overloaded", "Overloaded"),
    ],
)
def test_condition_fires_its_alert(tmp_path, series, expected_name):
    check_alerts(tmp_path, {"ruvera_has_quorum": 1, series: 1}, [expected_name])


@pytest.mark.parametrize(("age_s", "expected_names"), [(9, []), (61, ["EvidenceBacklog"])])
def test_old_evidence_backlog_fires_an_alert(tmp_path, age_s, expected_names):
    samples = {"ruvera_has_quorum": 1, "ruvera_evidence_backlog_seconds": age_s}
    check_alerts(tmp_path, samples, expected_names)
