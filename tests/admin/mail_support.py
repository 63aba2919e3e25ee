"""The settings, commands and output files of the tests of `ruvera mail`."""

import csv
import json
from pathlib import Path

from tests.admin.scripted_election import FIRST

PAGE_URL = "https://vote.example.org/"
INVITE = "mail send invitation --yes"
TEST = "mail test invitation --to officer@example.org"


def get_address(number):
    return f"m{number}@example.org"


def list_addresses(numbers):
    return sorted(map(get_address, numbers))


def write_settings(server, **settings):
    server.authority.cert_pem.write_to_path("ca.pem")
    defaults = {
        "sender": "Fédération, Inc. <vote@example.org>",
        "host": "127.0.0.1",
        "port": server.port,
        "ca_file": "ca.pem",
        "messages_per_second": 10_000,
        "retry_delays_s": [0, 0],
    }
    lines = (
        f"{key} = {json.dumps(value, ensure_ascii=False)}\n"
        for key, value in (defaults | settings).items()
    )
    Path("mail.toml").write_text("".join(lines), encoding="utf-8")


def read_letters(name="invitation", suffix="letters"):
    [path] = Path(FIRST).glob(f"mail-*/{name}-{suffix}.csv")
    assert path.stat().st_mode & 0o077 == 0
    with path.open(encoding="utf-8-sig", newline="") as stream:
        return {row["member_id"]: row for row in csv.DictReader(stream)}
