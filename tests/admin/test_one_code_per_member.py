"""A seeded stateful test: whatever the officer's files go through, a person has at most one vote.

The model knows the persons. It learns codes only from what the commands print, as the members do.
Set RUVERA_OFFICER_SEEDS, such as 100-400, to run other seeds.
"""

import errno
import os
import re
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from random import Random

import pytest

from tests.admin.scripted_election import FIRST, SECOND, KilledError, ScriptedElection

SEEDS = range(*map(int, os.environ.get("RUVERA_OFFICER_SEEDS", "0-16").split("-")))
STEP_COUNT = 40
COMPUTERS = [FIRST, SECOND]
IMPORTED_COUNT, ADDED_COUNT = 10, 3
STATUS_BY_KIND = {"add": "active", "reissue": "active", "revoke": "revoked", "remove": "absent"}


@dataclass
class Person:
    number: int
    status: str
    codes: list[str] = field(default_factory=list)
    issuing_computer: str = FIRST

    def __post_init__(self):
        self.member_id = f"M{self.number}"
        self.email = f"p{self.number}@example.org"
        self.aliases = [f"{prefix}{self.number}" for prefix in ("M", "m", "M0", "X")]


class Model:
    def __init__(self, run_command, monkeypatch, rng):
        self.rng, self.monkeypatch, self.years = rng, monkeypatch, count(2100)
        self.persons = [
            Person(number, "active" if number <= IMPORTED_COUNT else "absent")
            for number in range(1, IMPORTED_COUNT + ADDED_COUNT + 1)
        ]
        self.election = ScriptedElection(run_command, monkeypatch, self.write_list(run_command))
        for person in self.persons:
            for member_id, code in self.election.imported_codes.items():
                if member_id in person.aliases:
                    person.member_id = member_id
                    person.codes.append(code)

    def write_list(self, run_command):
        """Write each member in one to four rows, and return the options that skip duplicates."""
        rows = [
            f"{self.rng.choice(person.aliases)},Person{person.number},{person.email}\n"
            for person in self.persons[:IMPORTED_COUNT]
            for _ in range(4 if person.number == 1 else self.rng.randint(1, 4))
        ]
        self.rng.shuffle(rows)
        Path("members.csv").write_text("member_id,name,email\n" + "".join(rows))
        if self.rng.random() < 0.5:
            return "--skip duplicate"
        run_command("roll check members.csv --report report.csv", 1)
        Path("report.csv").write_text(Path("report.csv").read_text().replace("\n,", "\nskip,"))
        return "--decisions report.csv"

    def choose_person(self):
        return self.rng.choice(self.persons[-ADDED_COUNT - 2 :])

    def format_command(self, kind, person, member_id=None):
        details = f"--name Person{person.number} --email {person.email}" if kind == "add" else ""
        return f"amend {kind} {member_id or person.member_id} {details}"

    def run_amendment(self, kind, person, computer):
        """Run the command as an officer who knows that the person has no other member_id."""
        command = self.format_command(kind, person)
        result = self.election.run_command(command, None, computer)
        if "may be the same person" in result.stderr:
            result = self.election.run_command(f"{command} --allow-similar", None, computer)
        codes = re.findall(r"^code: (.*)$", result.stdout, re.M)
        # This copy of the files has only learned of an addition.
        if kind == "add" and set(codes) & set(person.codes):
            return result
        if result.exit_code == 0:
            person.status = STATUS_BY_KIND[kind]
        for code in codes:
            assert code not in person.codes
            person.codes.append(code)
            person.issuing_computer = computer
        return result

    def interrupt_command(self, command, computer):
        """Kill the command at its submission or at an fsync, or fill the disk from an fsync on."""
        error = self.rng.choice([KilledError(), OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))])
        remaining_counts, commits = count(self.rng.randrange(10), -1), self.rng.random() < 0.7

        def fail_sync(_descriptor):
            if next(remaining_counts) <= 0:
                raise error

        def kill_process(amendment):
            if commits:
                self.election.ledger.append_entry(amendment)
            raise KilledError

        self.election.submission_hooks = [kill_process] if self.rng.random() < 0.5 else []
        with self.monkeypatch.context() as patch, suppress(KilledError):
            patch.setattr("os.fsync", fail_sync)
            self.election.run_command(command, None, computer)
        self.election.submission_hooks = []

    def amend_member(self):
        person, computer = self.choose_person(), self.rng.choice(COMPUTERS)
        kinds = {"absent": ["add"], "revoked": ["reissue", "reissue", "remove"]}
        kind = self.rng.choice(kinds.get(person.status, ["reissue", "revoke", "remove"]))
        lookup = self.election.run_command(f"roll lookup {person.member_id}", None, computer)
        if kind != "add" and "is not in" in lookup.stderr:
            self.run_amendment("add", person, computer)
        if is_interrupted := self.rng.random() < 0.4:
            self.interrupt_command(self.format_command(kind, person), computer)
        result = self.run_amendment(kind, person, computer)
        if result.exit_code != 0:
            assert is_interrupted and re.search("already|was removed", result.stderr), result.stderr
            person.status = STATUS_BY_KIND[kind]
            if kind == "add":
                person.codes.append(
                    self.election.get_code(f"roll lookup {person.member_id}", computer)
                )
                person.issuing_computer = computer

    def add_member_again(self):
        person = self.choose_person()
        if person.status != "absent":
            member_count = self.election.log.member_count
            command = self.format_command("add", person, self.rng.choice(person.aliases))
            self.election.run_command(command, None, self.rng.choice(COMPUTERS))
            assert self.election.log.member_count == member_count

    def extend_voting(self):
        command = f"amend extend {next(self.years)}-01-01T12:00Z --yes"
        computer = self.rng.choice(COMPUTERS)
        if self.rng.random() < 0.4:
            self.interrupt_command(command, computer)
        self.election.run_command(command, 0, computer)

    def list_losses(self):
        lines = []
        for computer in COMPUTERS:
            output = self.election.run_command("amend list", 0, computer).stderr
            lines += [(computer, *item) for item in enumerate(output.splitlines())]
        return {(computer, index): line for computer, index, line in lines}

    def recover_ledger(self):
        election, rng = self.election, self.rng
        closes_at_s, earlier_losses = election.log.closes_at_s, self.list_losses()
        election.recover_ledger(max(0, len(election.log.entries) - rng.randrange(8)))
        for computer in rng.sample(COMPUTERS, 2):
            if rng.random() < 0.3:
                kind = rng.choice(list(STATUS_BY_KIND))
                self.run_amendment(kind, self.choose_person(), computer)
            election.restore_history(computer)
            self.check_at_most_one_code()
        election.run_command("amend resume --yes", 0, rng.choice(COMPUTERS))
        assert election.log.closes_at_s == closes_at_s
        losses = [line for key, line in self.list_losses().items() if key not in earlier_losses]
        for person in self.persons:
            if any(f"member_id {person.member_id};".lower() in line.lower() for line in losses):
                self.repeat_lost_amendments(person)

    def repeat_lost_amendments(self, person):
        status = person.status
        kinds = {"active": ["add", "reissue"], "revoked": ["add", "revoke"], "absent": ["remove"]}
        for kind in kinds[status]:
            self.run_amendment(kind, person, person.issuing_computer)
        person.status = status

    def check_at_most_one_code(self):
        for person in self.persons:
            assert len(set(filter(self.election.is_working, person.codes))) <= 1, person

    def check_codes(self):
        for person in self.persons:
            expected_codes = set(person.codes[-1:]) if person.status == "active" else set()
            assert set(filter(self.election.is_working, person.codes)) == expected_codes, person
        member_count = sum(person.status != "absent" for person in self.persons)
        assert self.election.log.member_count == member_count
        for person in self.persons[-ADDED_COUNT - 2 :]:
            if person.status == "active":
                command = f"roll lookup {person.member_id}"
                assert self.election.get_code(command, person.issuing_computer) == person.codes[-1]


@pytest.mark.parametrize("seed", SEEDS)
def test_each_member_has_exactly_one_working_code(run_command, monkeypatch, seed):
    rng = Random(seed)
    model = Model(run_command, monkeypatch, rng)
    actions = [
        model.amend_member,
        model.add_member_again,
        model.extend_voting,
        model.recover_ledger,
    ]
    model.check_codes()
    for action in rng.choices(actions, [10, 2, 1, 3], k=STEP_COUNT):
        action()
        model.check_codes()
