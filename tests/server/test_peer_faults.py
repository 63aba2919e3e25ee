"""A VerificationError ends one callback of a server, and any other exception its process."""

import asyncio
from types import SimpleNamespace

import pytest

from ruvera.errors import InvariantError, VerificationError
from ruvera.server import fatal
from ruvera.server.database import Database
from ruvera.server.loop_runtime import LoopRuntime
from ruvera.server.storage import GroupCommitStorage


@pytest.fixture
def exit_statuses(monkeypatch):
    statuses = []
    monkeypatch.setattr(fatal, "os", SimpleNamespace(_exit=statuses.append))
    return statuses


@pytest.mark.parametrize("source", ["call_soon", "timer", "job", "write"])
@pytest.mark.parametrize(
    ("error_type", "expected_statuses"), [(VerificationError, []), (InvariantError, [1])]
)
async def test_deferred_callback(tmp_path, exit_statuses, source, error_type, expected_statuses):
    runtime, is_called = LoopRuntime(SimpleNamespace(server_index=0)), asyncio.Event()
    storage = GroupCommitStorage(Database(tmp_path, bytes(32)))

    def raise_error(*_arguments):
        is_called.set()
        raise error_type("invalid value")

    {
        "call_soon": lambda: runtime.call_later(0, raise_error),
        "timer": lambda: runtime.call_later(0.01, raise_error),
        "job": lambda: runtime.run_job(int, raise_error),
        "write": lambda: storage.write([], raise_error),
    }[source]()
    await is_called.wait()
    storage.close()
    assert exit_statuses == expected_statuses


def test_request_gets_the_fault_of_its_data(exit_statuses):
    def raise_error():
        raise VerificationError("invalid value")

    with pytest.raises(VerificationError):
        fatal.call_for_request(raise_error)
    assert exit_statuses == []
