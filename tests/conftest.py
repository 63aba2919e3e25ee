"""The fixture that runs a scenario under both rules by which the ledger records exposures."""

import pytest

from ruvera.ledger.state import PROVED_BALLOT_COUNT


@pytest.fixture(params=[PROVED_BALLOT_COUNT, 0], ids=["first_ballots", "large_election"])
def proved_ballot_count(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> int:
    """How many ballots need a roster proof. No scenario reaches the budget rule unless it is 0."""
    monkeypatch.setattr("ruvera.ledger.state.PROVED_BALLOT_COUNT", request.param)
    return request.param
