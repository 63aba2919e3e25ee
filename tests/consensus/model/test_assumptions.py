"""The production callers behave as `process.py` and `log.py` assume.

`tests/support/replicas.py` checks at every vote and signature that its writes are durable.
"""

from random import Random
from unittest.mock import Mock

import pytest

from ruvera.consensus import safety
from ruvera.consensus.log import NO_VERDICT, Log
from ruvera.consensus.messages import Lock, LogRecord, View
from ruvera.consensus.rejoin import compute_recovery_nonce, compute_rejoin_digest
from ruvera.consensus.store import LedgerStore
from ruvera.election.checkpoint import Checkpoint, QuorumKind, ServerSignature
from ruvera.election.entries import (
    Recovered,
    Rejoined,
    TermStarted,
    compute_recovery_digest,
    encode_entry,
)
from ruvera.errors import InvariantError
from tests.consensus.model.cluster import ViolationError, parse_step
from tests.consensus.model.log import parse_log
from tests.consensus.model.promises import FIRST_START, run_schedule
from tests.simulation.harness.world import Disk
from tests.support.replicas import get_election, start_cluster

SERVER_COUNT = 3


def expand_nonce(nonce):
    return nonce * 16


def encode_model_entry(entry, index):
    election = get_election(SERVER_COUNT)
    keys = [identity.signing_key for identity in election.identities]
    if entry[0] == "T":
        return encode_entry(TermStarted(int(entry[1:]), 0))
    if entry[0] == "R":
        digest = compute_recovery_digest(election.manifest.digest, int(entry[1:]), index)
        consents = tuple(ServerSignature(i, key.sign(digest)) for i, key in enumerate(keys))
        return encode_entry(Recovered(int(entry[1:]), index, consents, compute_recovery_nonce(())))
    if "<" in entry:
        server = int(entry[0])
        nonces = [expand_nonce(item.encode()) for item in entry[2:].split("<")]
        digest = compute_rejoin_digest(election.manifest, server, *nonces)
        return encode_entry(Rejoined(server, *nonces, keys[server].sign(digest)))
    return entry.encode()


def replace_suffix(log, entries, rng):
    """Truncate `log` and its model `entries` at a random size, and append random entries."""
    size = max(0, log.size - rng.choice((0, 0, 1, 2, 5)))
    log.truncate(size)
    del entries[size:]
    for _ in range(rng.randrange(5)):
        term = rng.randint(1, 3)
        rejoin = f"{rng.randrange(2)}.{rng.randrange(3)}<{rng.choice(('', '', 0, 1, 2))}"
        for entry in rng.choice(
            ([f"T{term}"], [f"T{term}", f"R{term}"], ["x"], [rejoin], [rejoin])
        ):
            payload = encode_model_entry(entry, len(entries))
            log.append_records([LogRecord(0, payload, NO_VERDICT)])
            entries.append(entry)


def create_log():
    machine = Mock(append=Mock(return_value=b"accepted"))
    return Log(get_election(SERVER_COUNT).manifest, LedgerStore(Disk()), machine)


@pytest.mark.parametrize("seed", range(20))
def test_model_log_answers_as_the_production_log(seed):
    rng, log, entries = Random(seed), create_log(), []
    for _ in range(10):
        replace_suffix(log, entries, rng)
        model = parse_log(safety, SERVER_COUNT, "/".join(["", *entries, ""]))
        assert (log.get_last_term(log.size), log.size) == model.get_end().rank
        for size in range(log.size + 1):
            for server in range(SERVER_COUNT):
                assert log.get_nonce(server, size) == expand_nonce(model.get_nonce(server, size))
            for base_size in range(log.size + 1):
                base = Lock(0, base_size, b"", None)
                view = View(rng.randint(1, 3), rng.choice(list(QuorumKind)), base, ())
                assert log.begins_view(view, size) == model.begins_view(view, size)


@pytest.mark.parametrize("seed", range(20))
def test_locked_entries_survive_any_replacements(seed):
    rng, log, entries = Random(seed), create_log(), []
    for _ in range(4):
        replace_suffix(log, entries, rng)
    lock = Lock(log.get_last_term(log.size), log.size, log.get_root(log.size), None)
    log.set_lock(lock)
    model_lock = parse_log(safety, SERVER_COUNT, "/".join(["", *entries, ""])).get_end()
    for _ in range(rng.randint(1, 6)):
        replace_suffix(log, entries, rng)
        model = parse_log(safety, SERVER_COUNT, "/".join(["", *entries, ""]))
        for size in range(1, log.size + 1):
            expected = model.contradicts_lock(model_lock, size, model.get_prefix(size))
            assert log.contradicts_lock(lock, size, log.get_root(size)) == expected
    log.restore_locked_entries()
    assert log.has_prefix(lock.size, lock.root)


def test_log_refuses_to_truncate_a_commit():
    log = create_log()
    log.append_records([LogRecord(0, b"x", NO_VERDICT)])
    log.commit(Checkpoint(1, 1, log.get_root(1), b"", QuorumKind.MEMBERS))
    with pytest.raises(InvariantError, match="cannot truncate committed entry 0"):
        log.truncate(0)


def test_restart_reloads_what_a_vote_has_promised():
    cluster = start_cluster(4)
    cluster.commit_payloads(3)
    index = cluster.list_followers()[0]
    context, votes = cluster.get_context(index), []
    term = context.term + 7
    vote = context.cast_vote(term, QuorumKind.MEMBERS)
    context.call_when_durable(lambda: votes.append(vote))
    cluster.world.run_until(lambda: votes, 1, 0.0001)
    cluster.crash_servers(cluster.indexes)
    cluster.start_servers([index])
    cluster.world.run_until(lambda: not cluster.get_replica(index).is_replaying, 1, 0.0001)
    restarted = cluster.get_context(index).safety
    assert (restarted.term, restarted.lock.rank, restarted.has_data) == (term, vote.rank, True)
    assert restarted.checkpoint.size >= restarted.lock.certificate.size > 0
    assert restarted.nonce != vote.nonce and not restarted.is_member


def test_duplicate_keeps_its_server_stale_after_a_later_process_has_rejoined():
    """0.1 and 1.1 are paused while 0.2 and 1.2 rejoin, one after the other. They then fork."""
    rejoined = "/T1/*/0.2<0/1.2<0/"
    fork = f"{rejoined}T2/0.1<2/1.1<2/"
    schedule = """
        catch_up 1:COLD_START:2:/T1/*/ /T1/*/ @ 3.0
        restart 1 current @ 0.0
        restart 2 current duplicate @ 0.1
        rejoin 0 @ 0.2
        round 1:COLD_START:0:/ /T1/*/0.2<0/ 1:COLD_START:2:/T1/*/ @ 1.0 2.0 3.0
        round 1:COLD_START:0:/ /T1/*/0.2<0/ 1:MEMBERS:2:/T1/*/0.2<0/ @ 1.0 2.0 3.0
        catch_up 1:MEMBERS:3:/T1/*/0.2<0/ /T1/*/0.2<0/ @ 0.2
        restart 1 current @ 1.0
    """
    cluster = run_schedule(safety, "cold:4:0", FIRST_START + schedule)
    assert cluster.processes["0.2"].safety.is_member and cluster.stale_servers == {0}
    cluster.stale_limit += 1
    schedule = f"""
        restart 2 current duplicate @ 1.1
        rejoin 0 @ 1.2
        round 1:COLD_START:0:/ {rejoined} 1:MEMBERS:3:/T1/*/0.2<0/ @ 0.2 2.0 3.0
        round 1:COLD_START:0:/ {rejoined} 1:MEMBERS:3:{rejoined} @ 0.2 2.0 3.0
        catch_up 1:MEMBERS:4:{rejoined} {rejoined} @ 1.2
        round 1:COLD_START:0:/ {rejoined}x/ 1:MEMBERS:4:{rejoined} @ 0.2 1.2 2.0
        round 1:COLD_START:0:/ {rejoined}x/ 1:MEMBERS:4:{rejoined}x/ @ 0.2 1.2 2.0
        vote 2 COLD_START @ 0.1 1.1 3.0
        rejoin 2 @ 0.1 1.1
        round 2:COLD_START:1:{rejoined} {fork} - @ 0.1 1.1 3.0
        round 2:COLD_START:1:{rejoined} {fork} 2:COLD_START:0:{fork} @ 0.1 1.1 3.0
    """
    with pytest.raises(ViolationError, match="are committed"):
        for line in schedule.strip().splitlines():
            cluster.apply_step(parse_step(line))
