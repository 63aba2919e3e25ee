"""Each planted bug replaces one expression in a function of the product."""

import inspect
import textwrap
from collections.abc import Callable
from typing import NamedTuple

import pytest

from ruvera.consensus import authentication, endorsement, read_barrier
from ruvera.consensus.authentication import PeerKeys
from ruvera.consensus.endorsement import Endorser
from ruvera.consensus.endorsement_collector import EndorsementCollector
from ruvera.consensus.follower import Follower
from ruvera.consensus.log import Log
from ruvera.consensus.surge import SurgeEndorsers
from ruvera.consensus.witnesses import Witnesses
from ruvera.election import checkpoint
from tests.consensus.delegation import scenarios
from tests.consensus.delegation.monitor import Violation, ViolationError
from tests.consensus.delegation.round_forgery import FIELD_CHANGES


class PlantedBug(NamedTuple):
    function: Callable
    original: str
    replacement: str

    def compile_function(self):
        """Return the code object of `function` with `replacement` in place of `original`."""
        source = textwrap.dedent(inspect.getsource(self.function))
        assert source.count(self.original) == 1, (
            f"{self.function.__qualname__} must contain {self.original!r} exactly once"
        )
        namespace = dict(self.function.__globals__)
        exec(source.replace(self.original, self.replacement), namespace)
        return namespace[self.function.__name__].__code__


def _omit_header_field(field):
    return PlantedBug(authentication.hash_append, 'macs=b""', f'macs=b"", {field}=None')


_UNCHECKED_ENTRY_BUGS = {
    "f_endorsements_with_the_leader": PlantedBug(
        endorsement.is_endorsed, "manifest.fault_limit)", "manifest.fault_limit - 1)"
    ),
    "leader_endorses_itself": PlantedBug(
        endorsement.is_endorsed, "append.term % manifest.server_count", "-1"
    ),
    "duplicate_endorsements_count": PlantedBug(
        checkpoint.verify_server_signatures, "!= len(signatures)", "< 0"
    ),
    "missing_endorsements_prevalidate": PlantedBug(
        endorsement.is_endorsed, "return False", "return True"
    ),
    "endorsements_are_not_verified": PlantedBug(
        Follower._verify_content,
        "is_endorsed(manifest, append, content.digest)",
        "bool(append.endorsements)",
    ),
    "mac_of_f_servers": PlantedBug(
        endorsement.has_valid_mac, "== manifest.fault_limit + 1", ">= manifest.fault_limit"
    ),
    "mac_counts_duplicate_signers": PlantedBug(
        endorsement.has_valid_mac,
        "len(digests)",
        "len(unpack_signatures(append.endorsements)) + 1",
    ),
    "mac_is_not_compared": PlantedBug(
        PeerKeys.has_round_mac, "return compare_digest", "return True or compare_digest"
    ),
    "mac_key_is_public": PlantedBug(PeerKeys._get_key, ".digest, secret)", ".digest)"),
    "content_digest_omits_payloads": PlantedBug(
        authentication.compute_content_digest, "(certificate, payloads)", "(certificate,)"
    ),
    "endorser_skips_payloads": PlantedBug(
        Endorser.handle_request, "isinstance(item, bytes)", "False"
    ),
    "endorser_skips_previewed_payloads": PlantedBug(
        Endorser.handle_payload_preview, "context.machine.is_admissible(payload)", "True"
    ),
}
_UNCHECKED_CERTIFICATE_BUGS = {
    "content_digest_omits_certificate": PlantedBug(
        authentication.compute_content_digest, "(certificate, payloads)", "(payloads,)"
    ),
    "endorser_skips_certificate": PlantedBug(
        Endorser.handle_request, "certificate is not None", "False"
    ),
    "endorser_skips_previewed_signatures": PlantedBug(
        Endorser.handle_preview, "digest, signatures, required_count", "digest, [], required_count"
    ),
    "preview_covers_any_statement": PlantedBug(
        Endorser.handle_request,
        "self._verified_signatures.get(digest, ())",
        "set().union(*self._verified_signatures.values())",
    ),
    "follower_skips_unendorsed_certificate": PlantedBug(
        Follower._verify_content, "not is_prevalidated and", "False and"
    ),
}
_FORGED_ROUND_BUGS = {
    **{
        f"mac_omits_{field}": _omit_header_field(field)
        for field in FIELD_CHANGES
        if field not in ("certificate", "payloads")
    },
    "leader_mac_omits_content": PlantedBug(
        authentication.hash_append, '"append", content_digest,', '"append",'
    ),
    "any_mac_replaces_signature": PlantedBug(
        Follower.verify_message, "not content.has_valid_mac", "not append.macs"
    ),
}
_SURGE_BUGS = {
    "f_endorsements_in_a_surge": PlantedBug(
        EndorsementCollector.request_endorsements, " + surge.needs_checks(batch.payloads)", ""
    ),
    "repeated_endorsements_count": PlantedBug(
        EndorsementCollector.handle_endorsement,
        "request.replies[sender]",
        "request.replies[~sender if sender in request.replies else sender]",
    ),
    "endorsement_of_other_batch_counts": PlantedBug(
        EndorsementCollector.handle_endorsement,
        "message.digest != request.batch.content_digest",
        "False",
    ),
    "timeout_skips_checks": PlantedBug(
        EndorsementCollector._expire_request, "self._check_payloads(request.batch)", "request.batch"
    ),
    "skipped_check_is_not_recorded": PlantedBug(
        SurgeEndorsers.admit_payload, "self._unchecked_payloads.add(payload)", "pass"
    ),
    "leader_skips_checks_outside_a_surge": PlantedBug(
        SurgeEndorsers.admit_payload, "not self._context.machine.is_admissible(payload)", "False"
    ),
}
_WITNESS_BUGS = {
    "f_witnesses": PlantedBug(Witnesses.handle_report, "ages_s) >", "ages_s) >="),
    "repeated_reports_count": PlantedBug(
        Witnesses.handle_report, "ages_s[sender]", "ages_s[len(request.ages_s)]"
    ),
    "report_for_other_request_counts": PlantedBug(
        Witnesses.handle_report, "report.request_id != request.request_id", "False"
    ),
    "report_with_other_nonces_counts": PlantedBug(
        Witnesses.handle_report, "report.nonces_digest ==", "b'' !="
    ),
    "newest_report_sets_age": PlantedBug(Witnesses.handle_report, "max(", "min("),
    "witness_omits_age": PlantedBug(Witnesses._send_reports, "digest, age_s)", "digest, 0.0)"),
    "nonces_digest_is_constant": PlantedBug(
        Log.compute_nonces_digest, "self.incarnations.find_last_change(self.committed_size)", "0"
    ),
    "barrier_needs_one_reply_less": PlantedBug(
        read_barrier.count_required_confirmations, "fault_limit + 1", "fault_limit"
    ),
    "barrier_counts_any_process": PlantedBug(
        read_barrier.ReadBarrier._confirms_branch, "== reply.nonce", "is not None"
    ),
}
# By name: the bug, the scenario that must detect it, and the expected violation.
PLANTED_BUGS = {
    name: (bug, scenario, violation)
    for bugs, scenario, violation in (
        (_UNCHECKED_ENTRY_BUGS, scenarios.run_malicious_leader, Violation.INADMISSIBLE_ENTRY),
        (
            _UNCHECKED_CERTIFICATE_BUGS,
            scenarios.run_malicious_leader,
            Violation.INVALID_CERTIFICATE,
        ),
        (_FORGED_ROUND_BUGS, scenarios.run_malicious_relay, Violation.FORGED_ROUND),
        (_SURGE_BUGS, scenarios.run_malicious_endorsers, Violation.INADMISSIBLE_ENTRY),
        (_WITNESS_BUGS, scenarios.run_malicious_witnesses, Violation.STALE_CONFIRMATION),
    )
    for name, bug in bugs.items()
}


def check_planted_bug(name, seed):
    """Require that the scenario of the bug `name` raises the expected violation."""
    bug, run_scenario, violation = PLANTED_BUGS[name]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(bug.function, "__code__", bug.compile_function())
        with pytest.raises(ViolationError, match=violation):
            run_scenario(seed)
