"""The Prometheus and Grafana files of one election."""

from importlib.resources import files

from ruvera.client.tls import format_authority
from ruvera.election.files import encode_json_document
from ruvera.election.manifest import Manifest

CONFIGURATION_FILE = "prometheus.yml"
CERTIFICATES_FILE = "ruvera-servers.pem"
RULES_FILE = "ruvera-alerts.yml"
DASHBOARD_FILE = "ruvera-dashboard.json"
INTERVAL = "10s"


def build_monitoring_files(manifest: Manifest) -> dict[str, bytes]:
    """Return the content of each file by name. The configuration is JSON, a subset of YAML."""
    targets = [
        {
            "targets": [format_authority(server)],
            "labels": {"instance": server.name, "region": manifest.region_names[server.region]},
        }
        for server in manifest.servers
    ]
    job = {
        "job_name": "ruvera",
        "scheme": "https",
        "follow_redirects": False,
        "tls_config": {"ca_file": CERTIFICATES_FILE},
        "static_configs": targets,
    }
    configuration = {
        "global": {"scrape_interval": INTERVAL, "evaluation_interval": INTERVAL},
        "rule_files": [RULES_FILE],
        "scrape_configs": [job],
    }
    package = files("ruvera.deployment")
    return {
        CONFIGURATION_FILE: encode_json_document(configuration),
        CERTIFICATES_FILE: "".join(server.certificate for server in manifest.servers).encode(),
        **{name: (package / name).read_bytes() for name in (RULES_FILE, DASHBOARD_FILE)},
    }
