"""What the officer and the operator see of deposits, and how they abandon them."""

import asyncio
import shlex

import pytest
from click.testing import CliRunner

from ruvera.api.officer_responses import ABANDONMENT_PATH, AbandonmentConsent
from ruvera.api.responses import DepositStatus
from ruvera.cli.main import main
from ruvera.cli.status import _print_deposits
from ruvera.client.amendments import AmendmentRejectedError, AmendmentSubmission
from ruvera.client.api import ApiClient, ApiError
from ruvera.client.electorate_queries import fetch_voted_flags
from ruvera.election import entries
from ruvera.election.amendments import AmendmentLog
from ruvera.node.node import TallyNode
from tests.server.support import TIMEOUT_S, Deployment, wait_until
from tests.support.amendments import sign_next_amendment
from tests.support.codes_files import write_codes_file
from tests.support.deposit_ledgers import DepositLedgerBuilder
from tests.support.elections import OFFICER_KEY
from tests.support.ledgers import add_statements, create_grace_tick


class DepositDeployment(Deployment):
    """One server whose four trustees never run. `nodes` has each of its incarnations."""

    def __init__(self, directory):
        super().__init__(directory, 1, trustee_count=4)
        self.nodes = []
        self.election_directory = directory / "election"

    @property
    def state(self):
        return self.nodes[-1].context.state

    def create_node(self, *arguments):
        self.nodes.append(TallyNode(*arguments))
        return self.nodes[-1]

    async def commit_entry(self, entry, has_effect):
        self.nodes[-1].context.replica.submit(entries.encode_entry(entry))
        await wait_until(has_effect)

    async def record_deposits(self, voters):
        builder = DepositLedgerBuilder(self.election, ())
        builder.state = self.state
        entry = builder.attest_deposits(builder.create_summaries(voters, True))
        await self.commit_entry(entry, lambda: self.state.deposits.waiting_count)

    async def delete_first_deposit(self):
        builder, pending = DepositLedgerBuilder(self.election, ()), self.state.deposits.pending
        builder.state = self.state
        for trustee, has_effect in enumerate(
            (lambda: pending.get_check(0, 0), lambda: len(pending) == 9)
        ):
            await self.commit_entry(builder.create_checks(trustee, unusable=[0]), has_effect)

    async def end_grace(self):
        state, grace_s = self.state, self.manifest.grace_s
        closes_at_ms = entries.convert_to_ms(state.closes_at_s)
        for entry, has_effect in (
            (entries.GraceStarted(closes_at_ms), lambda: state.grace_started_index),
            (create_grace_tick(state, grace_s), lambda: state.has_used_grace),
            (entries.GraceEnded(closes_at_ms + 1000 * grace_s), lambda: state.grace_ended_index),
        ):
            await self.commit_entry(add_statements(self.election, entry), has_effect)

    async def run_command(self, arguments, stdin=None):
        arguments = [*shlex.split(arguments), "--election", str(self.election_directory)]
        return await asyncio.to_thread(CliRunner().invoke, main, arguments, stdin)


@pytest.fixture
async def deployment(tmp_path, monkeypatch):
    deployment = DepositDeployment(tmp_path)
    monkeypatch.setattr("ruvera.server.process.TallyNode", deployment.create_node)
    monkeypatch.setattr("ruvera.node.deposits.abandonment.MIN_STALL_S", 0)
    monkeypatch.setattr("ruvera.cli.abandon.load_officer_key", lambda *_: OFFICER_KEY)
    # Commands run on another thread, which cannot install a signal handler.
    monkeypatch.setattr("ruvera.cli.helpdesk.interrupt_on_termination", lambda: None)
    try:
        await deployment.open_election()
        await deployment.record_deposits(range(2, 12))
        yield deployment
    finally:
        await deployment.close()


async def test_depositor_is_flagged_and_cannot_be_amended(deployment, monkeypatch):
    monkeypatch.setattr("ruvera.ledger.overdue_trustees.OVERDUE_AFTER_S", 0.5)
    async with ApiClient(deployment.manifest) as api:
        assert await fetch_voted_flags(api, 13) == b"\0\0" + b"\2" * 10 + b"\0"
        assert await fetch_voted_flags(api, 3, 2) == b"\2"
    submission = AmendmentSubmission(
        AmendmentLog(deployment.manifest),
        lambda log: sign_next_amendment(log, "revoke", voter_index=2),
    )
    with pytest.raises(AmendmentRejectedError, match="has deposited a ballot"):
        await submission.wait_for_commit(TIMEOUT_S, print)
    await wait_until(deployment.nodes[-1].deposits.monitor.list_awaited_trustees)
    output = (await deployment.run_command("status")).output
    assert "Deposits: 0 counted; 10 waiting; awaited trustees: trustee-0, trustee-1," in output


@pytest.mark.parametrize(
    ("has_grace_ended", "expected_text"),
    [(False, "a set needs 7 more ballots"), (True, "too few for a set")],
)
def test_status_asks_for_more_ballots_only_until_the_grace_ends(
    capsys, has_grace_ended, expected_text
):
    deposits = DepositStatus(3, True, 7, [], 0, 0, 0, False)
    _print_deposits(deposits, is_open=True, has_grace_ended=has_grace_ended)
    assert capsys.readouterr().out == f"Deposits: 0 counted; 3 waiting; {expected_text}\n"


async def test_status_after_the_close_includes_deleted_deposits_in_the_uncounted(deployment):
    await deployment.delete_first_deposit()
    await deployment.end_grace()
    await wait_until(lambda: deployment.state.closed_index)
    assert "Deposits: 0 counted; 10 uncounted" in (await deployment.run_command("status")).output


async def test_helpdesk_names_a_deposit_and_reminds_no_depositor(deployment, tmp_path):
    codes_path, output_path = tmp_path / "codes.csv", tmp_path / "reminder.csv"
    write_codes_file(deployment.election, codes_path)
    for member_id, answer in ("M2", "voted: deposited;"), ("M12", "voted: no"):
        result = await deployment.run_command(f"helpdesk lookup {member_id} --codes {codes_path}")
        assert answer in result.output
    result = await deployment.run_command(
        f"helpdesk non-voters --codes {codes_path} --output {output_path}"
    )
    assert "20 non-voters" in result.output and "10 omitted (deposited" in result.output
    assert "M2," not in output_path.read_text() and "M12," in output_path.read_text()


async def test_member_of_a_deleted_deposit_is_told_so_and_is_reminded(deployment, tmp_path):
    codes_path, output_path = tmp_path / "codes.csv", tmp_path / "reminder.csv"
    write_codes_file(deployment.election, codes_path)
    await deployment.delete_first_deposit()
    result = await deployment.run_command(f"helpdesk lookup M2 --codes {codes_path}")
    assert "voted: no; a ballot was deposited, but is not counted (code: valid)" in result.output
    result = await deployment.run_command("receipt --voter 2")
    assert result.exit_code == 1 and "was deposited, but is not counted" in result.output
    assert "Vote again if voting is still open" in result.output
    result = await deployment.run_command(
        f"helpdesk non-voters --codes {codes_path} --output {output_path}"
    )
    assert "21 non-voters" in result.output and "M2," in output_path.read_text()
    await deployment.record_deposits([2])
    await wait_until(lambda: deployment.state.has_deposit(2))
    assert "no receipt yet" in (await deployment.run_command("receipt --voter 2")).output


async def test_deposit_that_the_close_left_uncounted_is_named(deployment, tmp_path):
    write_codes_file(deployment.election, codes_path := tmp_path / "codes.csv")
    await deployment.delete_first_deposit()
    await deployment.end_grace()
    await wait_until(lambda: deployment.state.closed_index)
    for voter, is_depositor in (2, True), (3, True), (12, False):
        for command in f"helpdesk lookup M{voter} --codes {codes_path}", f"receipt --voter {voter}":
            output = (await deployment.run_command(command)).output
            assert ("was deposited, but is not counted" in output) == is_depositor, output


async def test_officer_abandons_the_deposits_only_after_the_grace(deployment):
    result = await deployment.run_command("abandon officer --yes")
    assert result.exit_code == 1 and "does not wait for the trustees" in result.output
    await deployment.end_grace()
    async with ApiClient(deployment.manifest) as api:
        with pytest.raises(ApiError, match="consent is invalid"):
            await api.fetch_json(ABANDONMENT_PATH, object, AbandonmentConsent(bytes(64)))
    result = await deployment.run_command("abandon officer", "n\n")
    assert result.exit_code == 1 and "10 deposited ballots will never be counted" in result.output
    assert not deployment.state.deposits.is_abandoned
    result = await deployment.run_command("abandon officer", "y\n")
    assert "1 of 1 servers hold the consent" in result.output
    await wait_until(lambda: deployment.state.is_total_final)
    assert deployment.state.deposits.uncounted_count == 10


async def test_operator_abandons_the_deposits_unless_the_consent_is_withdrawn(deployment):
    options = deployment.options[0]
    command = f"abandon operator --keys {options.key_directory} --data {options.data_directory}"
    await deployment.end_grace()
    await deployment.stop_server(0)
    for option in "--yes", "--withdraw":
        assert (await deployment.run_command(f"{command} {option}")).exit_code == 0
    await deployment.start_server(0)
    assert not deployment.nodes[-1].deposits.abandonment.has_consent
    await deployment.stop_server(0)
    assert "Consent recorded" in (await deployment.run_command(f"{command} --yes")).output
    await deployment.start_server(0)
    await wait_until(lambda: deployment.state.deposits.is_abandoned)
