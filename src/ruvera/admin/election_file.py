"""The officer's election file: the questions, the voting period and the settings."""

from datetime import UTC, datetime
from functools import cached_property

import msgspec

from ruvera.admin.question_table import QuestionTable, build_question, validate_text
from ruvera.election.files import encode_json_document
from ruvera.election.manifest import MAX_MANIFEST_BYTES, validate_slot_count
from ruvera.election.question import Question
from ruvera.errors import InputError
from ruvera.text.time_format import load_time_zone

MAX_HELP_CONTACT_LENGTH = 500
MAX_ORGANIZATION_LENGTH = 200
MAX_LANGUAGE_COUNT = 32
# The servers take the rest of the manifest.
MAX_QUESTIONS_BYTES = MAX_MANIFEST_BYTES // 4
_YEARS = range(2000, 3000)

ELECTION_EXAMPLE_VALUES = {
    "question": '"Should the federation install solar panels?"',
    "options": '["Yes", "No"]',
    "opens_at": "2030-03-01T08:00:00+01:00",
    "closes_at": "2030-03-02T20:00:00+01:00",
    "blank_option": '"Blank vote"',
    "majority": '"simple"',
    "motion_option": '"Yes"',
    "against_options": '["No"]',
    "abstention_options": '["Abstain"]',
    "tie": '"reject"',
    "quorum_percent": "20",
    "explanation": '"See [the report](https://example.org/report.pdf)."',
    "seats": "3",
    "min_choices": "1",
    "max_choices": "3",
    "none_option": '"None of the above"',
    "randomize_options": "true",
    "questions": '[{ question = "Chair", options = ["Kim", "Eva"], seats = 1 }]',
    "organization": '"Example Housing Federation"',
    "time_zone": '"Europe/Stockholm"',
    "help_contact": '"help@example.org, +46 8 123 456"',
    "grace_s": "300",
    "malicious_server_count": "1",
}


class ElectionFile(QuestionTable, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """The keys of the TOML file, which has either `questions` or the keys of one question."""

    opens_at: datetime
    closes_at: datetime
    questions: tuple[QuestionTable, ...] | None = None
    organization: str = ""
    time_zone: str | None = None
    help_contact: str = ""
    grace_s: int | None = None
    malicious_server_count: int | None = None

    def __post_init__(self) -> None:
        validate_text("help_contact", self.help_contact, MAX_HELP_CONTACT_LENGTH)
        validate_text("organization", self.organization, MAX_ORGANIZATION_LENGTH)
        for key, time in (("opens_at", self.opens_at), ("closes_at", self.closes_at)):
            if time.year not in _YEARS:
                raise InputError(
                    f"{key} has the year {time.year}, expected {_YEARS[0]} to {_YEARS[-1]}"
                )
            if time.tzinfo is None:
                raise InputError(
                    f"{key} has no UTC offset; write, for example, {time.isoformat()}+01:00, "
                    f"or {time.isoformat()}Z for UTC"
                )
            self._check_offset(key, time)
        if self.closes_at <= self.opens_at:
            raise InputError(
                f"closes_at ({self.closes_at}) is not after opens_at ({self.opens_at})"
            )
        validate_slot_count(self.ballot_questions)
        if (size := len(encode_json_document(self.ballot_questions))) > MAX_QUESTIONS_BYTES:
            raise InputError(
                f"the questions take {size:,} bytes in all languages, expected at most "
                f"{MAX_QUESTIONS_BYTES:,}; replace long explanations by links"
            )

    @property
    def time_zone_name(self) -> str:
        """`time_zone`, or else the UTC offset of `closes_at`."""
        return self.time_zone or self.closes_at.isoformat()[-len("+00:00") :]

    @cached_property
    def ballot_questions(self) -> tuple[Question, ...]:
        """The questions for the manifest. The file's first language is their default."""
        tables = self._list_question_tables()
        languages = list({tag: None for table in tables for tag in table.iterate_languages()})
        if len(languages) > MAX_LANGUAGE_COUNT:
            raise InputError(
                f"the file has {len(languages)} languages, expected at most {MAX_LANGUAGE_COUNT}"
            )
        questions = []
        for number, table in enumerate(tables, 1):
            try:
                questions.append(build_question(table, languages))
            except InputError as error:
                prefix = "" if table is self else f"question {number}: "
                raise InputError(f"{prefix}{error}") from error
        return tuple(questions)

    def _list_question_tables(self) -> list[QuestionTable]:
        if self.questions is None:
            return [self]
        keys = self.list_stated_keys(QuestionTable.__struct_fields__)
        # A quorum is often the meeting's, so this key alone is a default for each question.
        if any(table.quorum_percent is None for table in self.questions):
            keys = [key for key in keys if key != "quorum_percent"]
        if keys:
            raise InputError(
                f"the keys {keys} have no effect above [[questions]]; write them below the "
                "[[questions]] of each question to which they apply"
            )
        return [
            msgspec.structs.replace(table, quorum_percent=self.quorum_percent)
            if table.quorum_percent is None
            else table
            for table in self.questions
        ]

    def _check_offset(self, key: str, time: datetime) -> None:
        local_time = time.astimezone(load_time_zone(self.time_zone or "UTC"))
        if self.time_zone and time.utcoffset() not in (local_time.utcoffset(), UTC.utcoffset(None)):
            raise InputError(
                f"{key} is {time.isoformat()}, but {self.time_zone} then has the UTC offset "
                f"{local_time:%z}; correct the offset"
            )
