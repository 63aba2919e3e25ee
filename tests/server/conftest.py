from types import SimpleNamespace

import pytest

from ruvera.server import fatal


@pytest.fixture(autouse=True)
def exit_statuses(monkeypatch):
    """Record aborts instead of ending pytest. A test must remove each one that it expects."""
    statuses = []
    monkeypatch.setattr(fatal, "os", SimpleNamespace(_exit=statuses.append))
    yield statuses
    assert statuses == []
