"""Runs the officer's commands in this process, against scripted servers that share one ledger."""

import re
import shutil
from itertools import count
from pathlib import Path
from random import Random
from unittest.mock import AsyncMock

import msgspec
from msgspec.structs import replace

from ruvera.admin.codes_file import CodesFile
from ruvera.admin.roll_source import load_roll_source
from ruvera.api.officer_responses import AmendmentPage, VotedPage
from ruvera.client.api import ApiClient, ApiError
from ruvera.election.amendments import VotingResumed
from ruvera.election.credentials import parse_code
from ruvera.election.electorate import Electorate
from ruvera.election.roll import Roll
from ruvera.server.decision_api import build_decision_status
from tests.support import elections
from tests.support.ledgers import LedgerBuilder

SERVER_COUNT = 5
FIRST, SECOND = "first", "second"


class KilledError(BaseException):
    """Ends a command without running its error handlers."""


class ScriptedElection:
    """An election of members.csv. The directories FIRST and SECOND stand for two computers.

    Each submission of an amendment first calls the next of `submission_hooks`, which may raise.
    """

    def __init__(self, run_command, monkeypatch, import_options=""):
        self._run_command = run_command
        self._recovery_numbers = count(1)
        self._recoveries = []
        self.submission_hooks = []
        self.uncommitted_amendments = []
        run_command(
            f"roll import members.csv --election roll --codes {FIRST}/codes.csv {import_options}"
        )
        rows = CodesFile(Path(FIRST, "codes.csv")).iterate_rows()
        self.imported_codes = {row.member.member_id: row.code for row in rows}
        key = {"version": 1, "officer_seed": elections.OFFICER_KEY.seed}
        Path(FIRST, "election-officer-key.json").write_bytes(msgspec.json.encode(key))
        shutil.copytree(FIRST, SECOND)
        self.start_election("First question?")
        for name in (
            "fetch_agreed_value",
            "fetch_json",
            "get_receipt",
            "get_election_key",
            "upload_json",
        ):
            monkeypatch.setattr(ApiClient, name, getattr(self, f"_{name}"))
        for name in (
            "amendments.RETRY_DELAY",
            "amendments.POLL_INTERVAL",
            "resumption.RETRY_DELAY",
            "decisions.RETRY_DELAY",
        ):
            monkeypatch.setattr(f"ruvera.client.{name}_S", 0)
        monkeypatch.setattr("ruvera.cli.checkpoint_file._update_file", AsyncMock())

    @property
    def log(self):
        return self.ledger.state.amendments

    def start_election(self, question):
        """Replace the election with another one on the same roll."""
        template, roll = elections.create_test_election(SERVER_COUNT, 10), Roll.open(Path("roll"))
        manifest = replace(
            elections.replace_question(template.manifest, text=question),
            election_id=roll.election_id,
            case_sensitive_ids=load_roll_source(Path("roll"), roll).case_sensitive_ids,
            roll_size=roll.size,
            roll_root=roll.root,
        )
        self.ledger = LedgerBuilder(elections.TestElection(manifest, roll, template.identities, ()))
        for computer in (FIRST, SECOND):
            shutil.rmtree(Path(computer, "election"), ignore_errors=True)
            self.ledger.election.write(Path(computer, "election"))

    def run_command(self, arguments, expected_exit_code=0, computer=FIRST, stdin=None):
        if not arguments.startswith("roll"):
            arguments += f" --election {computer}/election"
        if not arguments.startswith(("amend extend", "amend resume", "postal template")):
            arguments += f" --codes {computer}/codes.csv"
        print(f"$ {arguments}")
        result = self._run_command(arguments, expected_exit_code, stdin)
        print(result.output, end="")
        return result

    def get_code(self, arguments, computer=FIRST):
        """Run a command that prints a code."""
        return re.search(r"^code: (.*)$", self.run_command(arguments, 0, computer).stdout, re.M)[1]

    def restore_history(self, computer):
        """Run `amend resume` without confirming it, and return its result."""
        return self.run_command("amend resume", 1, computer, "n\n")

    def kill_command(self, arguments, computer=FIRST, *, commits=True):
        """Kill a command at its first submission, and return that amendment."""

        def kill_process(amendment):
            if commits:
                self.ledger.append_entry(amendment)
            raise KilledError(amendment)

        self.submission_hooks = [kill_process]
        try:
            self.run_command(arguments, 0, computer)
        except KilledError as error:
            return error.args[0]
        raise AssertionError(f"`{arguments}` submitted nothing")

    def is_working(self, code):
        credential = parse_code(code)
        index, electorate = credential.voter_index, Electorate(self.ledger.election.roll, self.log)
        public_key = credential.derive_signing_key(self.log.manifest.election_id).public_key
        return self.log.has_key(index) and electorate.get_public_key(index) == public_key

    def roll_back_ledger(self, amendment_count):
        """Drop each entry after the first `amendment_count` amendments, without a recovery."""
        print(f"The ledger keeps {amendment_count} of {len(self.log.entries)} amendments.")
        indexes = self.ledger.state.amendment_indexes
        entries = self.ledger.log[: indexes[amendment_count - 1] + 1 if amendment_count else 0]
        self.ledger = LedgerBuilder(self.ledger.election)
        for payload, _ in entries:
            self.ledger.append_payload(payload)
        del self._recoveries[len(self.ledger.state.recoveries) :]

    def recover_ledger(self, amendment_count):
        self.roll_back_ledger(amendment_count)
        nonce = Random(next(self._recovery_numbers)).randbytes(32)
        assert self.ledger.append_recovery(range(SERVER_COUNT), nonce).is_accepted
        self._recoveries.append({"recovery_id": nonce, "amendment_count": amendment_count})

    async def _fetch_agreed_value(self, path, body_type, check_body, find_agreed_value):
        if path == "/v1/checkpoint":  # So the history alone must cope with `roll_back_ledger`.
            raise ApiError(409, "not_available", "the scripted ledger has no checkpoint")
        state = self.ledger.state
        if path == "/v1/recovery":
            digest = state.recovery_digest if state.unconfirmed_recovery else None
            body = msgspec.convert({"digest": digest, "recoveries": self._recoveries}, body_type)
        elif path == "/v1/decisions":
            body = build_decision_status(state)
        elif path.startswith("/v1/voted"):
            indexes = range(int(path.partition("=")[2]), self.log.index_count)
            body = VotedPage(bytes(state.get_receipt_index(item) is not None for item in indexes))
        else:
            amendments = self.log.entries[int(path.partition("=")[2]) :]
            proof = self.ledger.prove_entry(state.amendment_indexes[-1]) if amendments else None
            body = AmendmentPage(amendments + self.uncommitted_amendments, len(amendments), proof)
        check_body(body)
        return find_agreed_value([body] * SERVER_COUNT)

    async def _fetch_json(self, _path, _body_type, entry):
        if self.submission_hooks and not isinstance(entry, VotingResumed):
            self.submission_hooks.pop(0)(entry)
        if rejection := self.ledger.append_entry(entry).rejection:
            raise ApiError(409, rejection, rejection)
        return {}

    async def _upload_json(self, path, entry):
        await self._fetch_json(path, dict, entry)

    async def _get_election_key(self, _api):
        return self.ledger.state.election_key

    async def _get_receipt(self, voter_index):
        if voter_index >= self.log.index_count:
            raise ApiError(404, "not_on_roll", f"voter {voter_index} is outside the roll")
        return self.ledger.state.get_receipt_index(voter_index)
