from types import SimpleNamespace

import pytest

from ruvera.server import fatal
from tests.server.support import Deployment


@pytest.fixture(autouse=True)
def exit_statuses(monkeypatch):
    """Record aborts instead of ending pytest. A test must remove each one that it expects."""
    statuses = []
    monkeypatch.setattr(fatal, "os", SimpleNamespace(_exit=statuses.append))
    yield statuses
    assert statuses == []


@pytest.fixture
def server_count():
    return 1


@pytest.fixture
async def deployment(tmp_path, server_count):
    deployment = Deployment(tmp_path, server_count)
    yield deployment
    await deployment.close()
