"""Generates finished elections for web/tests/browser/result-facts.test.ts.

Each line of stdin is a Scenario. The answer has the facts that follow from it, and what the
servers, `ruvera result` and `ruvera certificate` make of its ledger.
"""

import asyncio
import json
import sys
from fractions import Fraction
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory, mkdtemp
from unittest.mock import AsyncMock, Mock, patch

import msgspec

from ruvera.api.responses import ResultResponse
from ruvera.api.turnout import build_turnout
from ruvera.election.decision_rules import Rules
from ruvera.election.question import Question
from ruvera.page.site import build_site
from ruvera.page.translation import load_built_in_translation
from ruvera.server.http_api import _Handlers
from tests.audit.support import run_command
from tests.support.clusters import create_open_ledger
from tests.support.decisions import create_approvals, create_marks, create_paper_entry
from tests.support.deposit_ballots import create_test_deposit, record_test_deposits
from tests.support.ledgers import LedgerBuilder
from tests.support.records import RecordWriter, commit_subtotal, create_evidence

MEMBER_COUNT = 40
POSTAL_VOTERS = range(25, 40)


class Scenario(msgspec.Struct, rename="camel"):
    """`paper` is how the postal voters' ballots end. `seed` selects the counts and the quorum."""

    seed: int
    has_online_ballots: bool
    has_deposits: bool
    paper: str


def build_election(scenario: Scenario) -> tuple[RecordWriter, dict]:
    """Return the finished election of `scenario`, and the facts that its inputs determine."""
    rng = Random(scenario.seed)
    online = [rng.randrange(2) for _ in range(rng.randint(10, 12) * scenario.has_online_ballots)]
    paper_count = {"many": rng.randint(10, 15), "few": rng.randint(1, 9)}.get(scenario.paper, 0)
    paper = [rng.randrange(2) for _ in range(paper_count)]
    counted = online + (paper if online or scenario.paper == "many" else [])
    # The quorum is at the turnout or just above it. Without a counted ballot there is none.
    quorum = rng.choice([len(counted), len(counted) + 1]) if counted else 0
    fraction = Fraction(quorum, MEMBER_COUNT).as_integer_ratio() if quorum else None
    rules = Rules(motion_option=0, required_fraction=(1, 2), quorum_fraction=fraction)
    question = Question(text="Solar panels?", options=("Yes", "No"), rules=rules)
    ledger = create_open_ledger(3, MEMBER_COUNT, questions=[question])
    election, state, evidence = ledger.election, ledger.state, {}
    if scenario.paper != "none":
        assert ledger.append_entry(create_marks(state, POSTAL_VOTERS)).is_accepted
    if online:
        votes = list(zip(election.credentials, online, strict=False))
        subtotal, data = create_evidence(
            ledger.manifest, election.roll, state.election_key, votes, rng
        )
        commit_subtotal(ledger, subtotal, data)
        evidence[subtotal.cluster_id] = data
    depositors = range(15, 15 + rng.randint(1, 9) * scenario.has_deposits)
    for voter in depositors:
        record_test_deposits(ledger, create_test_deposit(election, state.election_key, voter))
    ledger.end_grace()
    entries = []
    if scenario.paper == "waived":
        entries = create_approvals(election, state, range(ledger.manifest.quorum))
    elif paper:
        entries = [create_paper_entry(state, len(paper), ((paper.count(0), paper.count(1)),))]
    assert all(ledger.append_entry(entry).is_accepted for entry in entries)
    assert ledger.close_election().is_accepted
    ledger.decrypt_total()
    facts = {
        "turnout": [len(counted), MEMBER_COUNT],
        "counts": [counted.count(0), counted.count(1)],
        "quorum": quorum,
        "isQuorumMissed": len(counted) < quorum,
        "uncountedDepositCount": len(depositors),
        "countedPaperCount": len(counted) - len(online),
    }
    return RecordWriter(ledger, evidence), facts


def serve_result(ledger: LedgerBuilder) -> bytes:
    """Return the body with which a server that has `ledger` answers GET /v1/result."""
    api = Mock(_manifest=ledger.manifest, _fetch_tally=AsyncMock(return_value=ledger.state.tally))
    api._node.context.state = ledger.state
    return asyncio.run(_Handlers.get_result(api, Mock())).body


def describe_election(scenario: Scenario, directory: Path) -> dict:
    writer, facts = build_election(scenario)
    ledger, site, record = writer.ledger, directory / "site", directory / "record"
    manifest, body = ledger.manifest, serve_result(ledger)
    writer.write_directory(record)
    site.mkdir()
    urls = [f"servers/{index}" for index in range(manifest.server_count)]
    translations = [load_built_in_translation(language) for language in ("en", "sv")]
    for name, content in build_site(manifest, urls, translations).items():
        (site / name).write_bytes(content)
    certified = run_command("certificate", record, "--output", directory / "out", "--site", site)
    assert certified.exit_code == 0, certified.output
    response = msgspec.json.decode(body, type=ResultResponse)
    with (
        patch("ruvera.cli.result.check_saved_checkpoint", return_value=None),
        patch("ruvera.cli.result._fetch_result", AsyncMock(return_value=response)),
    ):
        output = run_command("result", "--election", site).output
    return {
        "facts": facts,
        "siteDirectory": str(site),
        "commandOutput": output,
        "result": json.loads(body),
        "turnout": msgspec.to_builtins(build_turnout(manifest, ledger.state.turnout)),
    }


if __name__ == "__main__":
    with TemporaryDirectory() as root:
        for line in sys.stdin:
            scenario = msgspec.json.decode(line, type=Scenario)
            print(json.dumps(describe_election(scenario, Path(mkdtemp(dir=root)))), flush=True)
