"""A seeded stateful test: whatever the officer's files go through, a person has at most one vote.

With postal votes and mail, each member has exactly one way to vote, and is sent it or is named.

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

from ruvera.election.credentials import read_voter_index
from tests.admin.mail_support import PAGE_URL, write_settings
from tests.admin.postal_support import write_totals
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
        if "state the member's address" in result.stderr:
            assert kind == "reissue" and computer != person.issuing_computer, result.stderr
            result = self.election.run_command(f"{command} --email {person.email}", None, computer)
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


class PostalModel(Model):
    """The first members also move, and change between paper and online, on either computer."""

    def __init__(self, run_command, monkeypatch, rng, server):
        super().__init__(run_command, monkeypatch, rng)
        self.server, self.address_numbers = server, count()
        self.postal_persons = self.persons[:5]
        # The officer's list only grows. `cleared_ids` got a new code after their last mark.
        self.listed_ids, self.cleared_ids = set(), set()
        write_settings(server, page_url=PAGE_URL)

    def reissue_code(self):
        person, computer = self.rng.choice(self.postal_persons), self.rng.choice(COMPUTERS)
        if person.status == "postal":
            self.cleared_ids.add(person.member_id)
        if self.rng.random() < 0.5:
            assert self.run_amendment("reissue", person, computer).exit_code == 0
        else:
            person.email = f"moved{next(self.address_numbers)}@example.org"
            self.reissue_to_address(person, computer)

    def reissue_to_address(self, person, computer):
        command = f"amend reissue {person.member_id} --email {person.email}"
        if self.rng.random() < 0.3:
            self.interrupt_command(command, computer)
            self.send_mail(computer, is_address_known=False)
        person.codes.append(self.election.get_code(command, computer))
        person.status, person.issuing_computer = "active", computer

    def write_postal_list(self, member_ids, *, is_sorted=False):
        lines = ["member_id", *sorted(member_ids)]
        Path("postal.csv").write_text("\n".join(sorted(lines) if is_sorted else lines))
        Path("online.csv").unlink(missing_ok=True)

    def mark_members(self):
        person, computer = self.rng.choice(self.postal_persons), self.rng.choice(COMPUTERS)
        self.listed_ids.add(person.member_id)
        command = "postal mark postal.csv --output online.csv"
        if self.rng.random() < 0.3 and min(self.listed_ids) < "member_id":
            self.write_postal_list(self.listed_ids, is_sorted=True)
            assert "[above-header]" in self.election.run_command(command, 1, computer).stderr
        if self.rng.random() < 0.5:
            self.cleared_ids.discard(person.member_id)
            command += f" --mark-again {person.member_id}"
        if self.rng.random() < 0.3:
            self.write_postal_list(self.listed_ids)
            self.interrupt_command(command, computer)
        self.write_postal_list(self.listed_ids)
        output = self.election.run_command(command, 0, computer).stdout
        assert set(re.findall(r"^NOT marked: (\w+),", output, re.M)) == self.cleared_ids
        for item in self.postal_persons:
            if item.member_id in self.listed_ids - self.cleared_ids:
                item.status = "postal"

    def send_mail(self, computer=None, *, is_address_known=True):
        """A due member has got the code by now, or is named. Nobody else gets a code."""
        election, earlier_count = self.election, len(self.server.envelopes)
        kind = self.rng.choice(["invitation", "reissue"])
        command, computer = f"mail send {kind} --yes", computer or self.rng.choice(COMPUTERS)
        result = election.run_command(command, None, computer)
        assert result.exit_code == ("No message for" in result.stderr), result.stderr
        unknown_indexes = set(map(int, re.findall(r"voter (\d+) was added", result.stderr)))
        named_ids = re.findall(
            r"^No message for (\w+) Person", result.stderr.casefold(), re.M | re.I
        )
        new_addresses = {item.rcpt_tos[0] for item in self.server.envelopes[earlier_count:]}
        if not is_address_known:
            # The interrupted command may have stored a code that it never printed.
            return
        due_addresses = set()
        for person in (item for item in self.persons if item.status == "active"):
            code, voter_index = person.codes[-1], read_voter_index(person.codes[-1])
            if kind == "reissue" and not election.log.get_history(voter_index):
                continue
            due_addresses.add(person.email)
            is_sent = any(
                code in item.get_content() for item in self.server.list_messages(person.email)
            )
            is_named = person.member_id.casefold() in named_ids or voter_index in unknown_indexes
            assert is_sent or is_named, person
            assert not is_named or computer != person.issuing_computer, person
        assert new_addresses <= due_addresses

    def count_paper(self):
        election, ledger = self.election, self.election.ledger
        while not election.log.postal_voters:
            self.mark_members()
        marked_ids = {item.member_id for item in self.persons if item.status == "postal"}
        assert len(election.log.postal_voters) == len(marked_ids)
        ledger.open_election()
        ledger.end_grace()
        write_totals(election, [len(marked_ids), 0])
        commands = ["postal check postal.csv", "postal count postal.csv --totals totals.toml --yes"]
        for person in (item for item in self.postal_persons if item.status == "active"):
            self.write_postal_list({person.member_id, *marked_ids})
            for command in commands:
                assert repr(person.member_id) in election.run_command(command, 1).stderr
        self.write_postal_list(marked_ids)
        for command in commands:
            election.run_command(command, 0, self.rng.choice(COMPUTERS))
        assert ledger.state.decisions.paper.ballot_count == len(marked_ids)


@pytest.mark.parametrize("seed", SEEDS)
def test_each_member_has_one_way_to_vote_and_is_sent_it_or_named(
    run_command, monkeypatch, server, seed
):
    rng = Random(seed)
    model = PostalModel(run_command, monkeypatch, rng, server)
    actions = [model.amend_member, model.reissue_code, model.mark_members, model.send_mail]
    for action in rng.choices(actions, [2, 4, 3, 2], k=STEP_COUNT // 2):
        action()
        model.check_codes()
    model.count_paper()
    model.check_codes()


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
