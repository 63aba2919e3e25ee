"""The officer's confirmation of a recovery, against scripted servers."""

from contextlib import nullcontext

import pytest

from ruvera.api.officer_responses import AwaitedRecovery
from ruvera.client.resumption import fetch_awaited_recovery, submit_resumption
from ruvera.election.amendments import sign_resumption
from ruvera.errors import RuveraError
from tests.support.elections import OFFICER_KEY, create_test_election

MANIFEST = create_test_election(5, 1).manifest
RECOVERY, LATER_RECOVERY = AwaitedRecovery(b"1" * 32), AwaitedRecovery(b"2" * 32)
ENTRY = sign_resumption(MANIFEST, OFFICER_KEY, RECOVERY.digest, 0)


class ScriptedApi:
    """The servers answer with `bodies` in turn, and after a submission all with `next_body`."""

    required_agreement_count = 2

    def __init__(self, bodies, next_body=None):
        self.bodies, self.next_body = bodies, next_body

    async def fetch_agreed_value(self, _path, _body_type, _check_body, find_agreed_value):
        prefixes = (self.bodies[:count] for count in range(1, len(self.bodies) + 1))
        return next(value for value in map(find_agreed_value, prefixes) if value is not None)

    async def fetch_json(self, _path, _body_type, entry):
        assert entry == ENTRY
        self.bodies = [self.next_body] * 2


async def test_one_server_cannot_name_the_recovery():
    api = ScriptedApi([LATER_RECOVERY, RECOVERY, RECOVERY])
    assert await fetch_awaited_recovery(api) == RECOVERY


@pytest.mark.parametrize(
    ("next_body", "expected_error"),
    [(AwaitedRecovery(), None), (LATER_RECOVERY, "another recovery"), (RECOVERY, "not resumed")],
)
async def test_submission_succeeds_only_once_no_recovery_waits(
    monkeypatch, next_body, expected_error
):
    api = ScriptedApi([RECOVERY] * 2, next_body)
    monkeypatch.setattr("ruvera.client.resumption.ApiClient", lambda *_: nullcontext(api))
    timeout_s = 0 if next_body == RECOVERY else 60
    with pytest.raises(RuveraError, match=expected_error) if expected_error else nullcontext():
        await submit_resumption(MANIFEST, ENTRY, timeout_s)
    assert api.bodies == [next_body] * 2
