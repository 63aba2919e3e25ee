"""The wording of a certificate in one language, for its page and for `ruvera verify`."""

from collections.abc import Iterable
from datetime import timedelta
from decimal import Decimal

from babel import Locale, UnknownLocaleError
from babel.numbers import format_decimal, format_percent

from ruvera.audit.certificate import CertifiedOutage, ResultCertificate
from ruvera.election.operators import OperatorPowers
from ruvera.election.percentages import compute_turnout_percentage
from ruvera.ledger.ticks import GRACE_END_RESOLUTION_S
from ruvera.page.result_messages import Message
from ruvera.page.translation import Translation, format_message
from ruvera.text.time_format import format_time, load_time_zone

PERCENTAGE_DECIMAL_COUNT = 2
_MAX_LISTED_SUBTOTALS = 20
_MAX_LISTED_VOTERS = 100


class CertificateText:
    """Plain text about `certificate` in the complete `translation`.

    With `isolates_values`, an inserted text of another direction cannot reorder its sentence.
    """

    def __init__(
        self, certificate: ResultCertificate, translation: Translation, *, isolates_values: bool
    ) -> None:
        self.certificate = certificate
        self.translation = translation
        self._value_format = "\u2068{}\u2069" if isolates_values else "{}"
        self._time_zone = load_time_zone(certificate.time_zone)
        try:
            self._locale = Locale.parse(translation.language, sep="-")
        except UnknownLocaleError:
            self._locale = Locale("en")

    def translate(self, key: str, **values: str | int) -> str:
        """Return the message `key` with `values` in its placeholders."""
        texts = {
            name: self.format_count(value) if isinstance(value, int) else self._isolate(value)
            for name, value in values.items()
        }
        return format_message(self.translation, key, texts)

    def format_count(self, count: int) -> str:
        """Return `count` with the language's separators."""
        return format_decimal(count, locale=self._locale)

    def format_percentage(self, percentage: Decimal) -> str:
        """Return `percentage` with all of its decimals."""
        zeros = "0" * len(f"{percentage:f}".partition(".")[2])
        pattern = self._locale.percent_formats[None].pattern.replace("0", f"0.{zeros}")
        return format_percent(percentage / 100, pattern, self._locale)

    def translate_messages(self, messages: Iterable[Message]) -> str:
        """Return `messages` as consecutive sentences."""
        return " ".join(self.translate(key, **values) for key, values in messages)

    def _describe_unverified_ballots(self) -> str | None:
        """Return the warning about subtotals without evidence, if there are any."""
        subtotals = self.certificate.unverified_subtotals
        if not subtotals:
            return None
        return self.translate(
            "certificate.unverified",
            count=sum(item.ballot_count for item in subtotals),
            entries=_join_indexes([item.ledger_index for item in subtotals], _MAX_LISTED_SUBTOTALS),
        )

    def describe_uncounted_deposits(self) -> list[str]:
        """Return the line about deposits that are not in the result, if there are any."""
        voters = [item.voter_index for item in self.certificate.uncounted_deposits]
        text = _join_indexes(voters, _MAX_LISTED_VOTERS)
        return (
            [self.translate("certificate.uncounted", count=len(voters), voters=text)]
            if voters
            else []
        )

    def list_warnings(self) -> list[str]:
        """Return the warnings about subtotals without evidence, and about each rollback."""
        rollbacks = [
            self.translate("certificate.rollback", entry=str(item.ledger_index))
            for item in self.certificate.rollbacks
        ]
        if isinstance(size := self.certificate.unmatched_checkpoint_size, int):
            rollbacks.append(self.translate("certificate.unmatched_checkpoint", count=size))
        return [*filter(None, [self._describe_unverified_ballots()]), *rollbacks]

    def describe_conduct(self) -> list[tuple[str, list[str]]]:
        """Return the labelled lines on the electorate, the times and the incidents."""
        certificate, translate = self.certificate, self.translate
        result = certificate.result
        turnout = compute_turnout_percentage(
            certificate.questions,
            result.ballot_count,
            result.member_count,
            PERCENTAGE_DECIMAL_COUNT,
        )
        closing_times = [self._isolate(self._format_time(certificate.closes_at_s))]
        if certificate.closes_at_s != certificate.original_closes_at_s:
            time = self._format_time(certificate.original_closes_at_s)
            closing_times.append(translate("certificate.closed.original", time=time))
        grace = outages = [translate("certificate.not_recorded")]
        if certificate.grace_ended_at_s is not None:
            time = self._format_time(certificate.grace_ended_at_s)
            grace = [
                translate("certificate.grace.end", time=time),
                translate("certificate.grace.ballots", count=certificate.grace_ballot_count),
            ]
            outages = self._list_or_none(map(self._describe_outage, certificate.outages))
            pause_s = certificate.grace_ended_at_s - certificate.closes_at_s - certificate.grace_s
            if certificate.outage_resolution_s and round(pause_s) > 0:
                duration = str(timedelta(seconds=round(pause_s)))
                grace.insert(1, translate("certificate.grace.pause", duration=duration))
            if certificate.outage_resolution_s:
                grace[1:1] = self._describe_max_grace_end(certificate.grace_ended_at_s)
        if seconds := certificate.outage_resolution_s:
            outages.append(translate("certificate.outage.resolution", seconds=seconds))
        lines_by_key = {
            "electorate": [
                translate(
                    "certificate.electorate.count",
                    count=result.member_count,
                    original=certificate.roll_size,
                )
            ],
            "turnout": [
                f"{translate('certificate.ballot_count', count=result.ballot_count)} "
                f"({self.format_percentage(turnout)})"
            ],
            "opened": [self._isolate(self._format_time(certificate.opens_at_s))],
            "closed": closing_times,
            "grace": grace,
            "amendments": self._list_or_none(
                f"{translate(f'conduct.{kind}')}: {self.format_count(count)}"
                for kind, count in certificate.amendment_counts.items()
                if count
            ),
            "outages": outages,
            "recoveries": self._list_or_none(
                translate(
                    "certificate.recovery",
                    entry=str(item.ledger_index),
                    servers=", ".join(item.server_names),
                )
                for item in certificate.recoveries
            ),
        }
        if certificate.is_officer_waived:
            lines_by_key["recoveries"].append(translate("certificate.officer_waived"))
        if names := ", ".join(certificate.trustee_names):
            lines_by_key["trustees"] = [
                translate(
                    "certificate.trustees.threshold",
                    count=certificate.trustee_threshold,
                    names=names,
                ),
                translate("certificate.trustees.ballots", count=certificate.set_ballot_count),
            ]
        if names := ", ".join(certificate.endorsing_trustees):
            lines_by_key["trustees"].append(translate("certificate.trustees.key", names=names))
        if certificate.operators is not None:
            lines_by_key["operators"] = self._describe_operators(certificate.operators)
        return [(translate(f"certificate.{key}"), lines) for key, lines in lines_by_key.items()]

    def describe_fingerprints(self) -> list[tuple[str, str]]:
        """Return each fingerprint after its label. A translation may repeat a label."""
        certificate, translate = self.certificate, self.translate
        missing = translate("certificate.not_recorded")
        return [
            (translate("certificate.manifest"), certificate.result.manifest_digest),
            (translate("certificate.member_list"), certificate.member_list_digest or missing),
            (translate("certificate.roll"), certificate.roll_root),
            (translate("certificate.officer_key"), certificate.officer_key or missing),
            (
                translate("certificate.ledger", count=certificate.ledger_size),
                certificate.ledger_root,
            ),
        ]

    def _describe_operators(self, powers: OperatorPowers) -> list[str]:
        unnamed = self.translate("certificate.operators.unnamed")
        counts = (
            f"{self._isolate(name or unnamed)} ({self.format_count(count)})"
            for name, count in powers.server_counts.items()
        )
        names_by_key = {
            "stop": powers.can_stop_vote,
            "ballot": powers.can_read_ballot,
            "sums": powers.can_read_sums,
        }
        lines = [self.translate("certificate.operators.servers", names=", ".join(counts))]
        for key, names in names_by_key.items():
            text = ", ".join(self._list_or_none(name or unnamed for name in names))
            lines.append(self.translate(f"certificate.operators.{key}", names=text))
        return lines

    def _describe_max_grace_end(self, min_end_s: float) -> list[str]:
        max_end_s = self.certificate.max_grace_end_s
        if max_end_s is None:
            return [self.translate("certificate.grace.unknown_end")]
        if round(max_end_s - min_end_s) <= GRACE_END_RESOLUTION_S:
            return []
        return [self.translate("certificate.grace.max_end", time=self._format_time(max_end_s))]

    def _describe_outage(self, outage: CertifiedOutage) -> str:
        return self.translate(
            "certificate.outage.uncertain" if outage.is_uncertain else "certificate.outage",
            start=self._format_time(outage.started_at_s),
            end=self._format_time(outage.ended_at_s),
            duration=str(timedelta(seconds=round(outage.ended_at_s - outage.started_at_s))),
        )

    def _format_time(self, time_s: float) -> str:
        return format_time(time_s, self._time_zone)

    def _isolate(self, text: str) -> str:
        return self._value_format.format(text)

    def _list_or_none(self, lines: Iterable[str]) -> list[str]:
        return list(lines) or [self.translate("certificate.none")]


def _join_indexes(indexes: list[int], max_count: int) -> str:
    ellipsis = ["…"] if len(indexes) > max_count else []
    return ", ".join([*map(str, indexes[:max_count]), *ellipsis])
