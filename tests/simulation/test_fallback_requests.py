"""One malicious gateway requests a fallback wherever an exclusive deposit is due."""

import pytest

from ruvera.node.gateway.cast_deposit import CastDeposit
from tests.simulation.harness import election as election_module
from tests.simulation.harness.standing_election import StandingElection

VOTER_COUNT = 12


class UncountedDepositsError(Exception):
    """The election has closed without the ballots."""


LARGE_ROLL_BUG = pytest.mark.xfail(
    strict=True, raises=UncountedDepositsError, reason="K294: a device cannot verify the reserve"
)


@pytest.mark.parametrize("roll_size", [21, pytest.param(40, marks=LARGE_ROLL_BUG)])
def test_members_are_counted_although_their_gateway_requests_fallbacks(monkeypatch, roll_size):
    create_configuration = election_module._create_configuration.__wrapped__
    monkeypatch.setattr(election_module, "_create_configuration", create_configuration)
    monkeypatch.setattr(election_module, "ROLL_SIZE", roll_size)
    with StandingElection(0, 5) as election:
        election.wait_until_open()
        election.schedule_close(600)
        host = next(host for host in election.world.hosts if host.region == 1)
        may_be_exclusive = CastDeposit._may_be_exclusive
        monkeypatch.setattr(
            CastDeposit,
            "_may_be_exclusive",
            lambda deposit: (
                deposit._context is not host.program.context and may_be_exclusive(deposit)
            ),
        )
        for index in range(VOTER_COUNT):
            election.wait_for_devices(election.add_leaving_devices(1, region=1 + index % 2))
        assert host.program.gateway.deposit_request_count > VOTER_COUNT - 10
        assert all(device.deposit_s for device in election.devices)
        election.schedule_close()
        election.wait_until(lambda: election.get_state().closed_index, 120, "close")
        if election.get_state().ballot_count != VOTER_COUNT:
            raise UncountedDepositsError
