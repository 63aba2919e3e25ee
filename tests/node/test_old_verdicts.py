"""Release 0.4.0 stored a payload of entry version 4 as malformed, and this release decodes it."""

import pytest

from ruvera.consensus.messages import LogRecord
from ruvera.election import entries
from ruvera.election.entries import EXPOSURE_ENTRY_VERSION, KeyShareConfirmed, Rejection, Verdict
from ruvera.ledger.state import Phase
from tests.node.ceremony import Ceremony

PAYLOAD = entries.encode_entry(KeyShareConfirmed(0, b""))
OLD_VERDICT = entries.encode_verdict(Verdict(Rejection.MALFORMED))


@pytest.fixture
def ceremony():
    ceremony = Ceremony(5, close_s=1000)
    ceremony.wait_for_phase(Phase.OPEN)
    ceremony.world.run_for(5)
    return ceremony


def append_payload(ceremony):
    leader = ceremony.wait_for_leader().replica._leader
    leader._queue.add_payload(0, PAYLOAD)
    leader._schedule_round()
    ceremony.world.run_for(1)


def list_verdicts(host):
    replica = host.program.replica
    records = replica.read_entries(0, replica.committed_size)
    return [verdict for payload, verdict in records if payload == PAYLOAD]


@pytest.mark.parametrize("is_late", [False, True])
def test_server_that_lacks_the_entry_fetches_its_verdict(ceremony, monkeypatch, is_late):
    *hosts, lagging_host = ceremony.list_hosts_from_leader()
    lagging_host.crash()
    with monkeypatch.context() as old_release:
        old_release.delitem(entries._ENTRY_DECODERS, EXPOSURE_ENTRY_VERSION)
        append_payload(ceremony)
        for host in hosts:
            host.crash()
    for host in hosts:
        host.start()
    if is_late:
        ceremony.wait_until_ready()
    lagging_host.start()
    ceremony.wait_until_ready()
    assert all(list_verdicts(host) == [OLD_VERDICT] for host in ceremony.hosts)


def test_leader_cannot_give_a_new_entry_the_old_verdict(ceremony):
    replica = ceremony.list_hosts_from_leader()[1].program.replica
    size, record = replica._context.log.size, LogRecord(replica.term, PAYLOAD, OLD_VERDICT)
    assert not replica._follower.merge_records(size, True, [record])
    assert replica._context.log.size == size


def test_uncertified_old_verdict_is_replaced_by_the_leaders_entry(ceremony):
    host = ceremony.list_hosts_from_leader()[1]
    replica = host.program.replica
    replica._context.log.append_records([LogRecord(replica.term, PAYLOAD, OLD_VERDICT)])
    append_payload(ceremony)
    [verdict] = list_verdicts(host)
    assert verdict != OLD_VERDICT
