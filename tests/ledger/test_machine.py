"""Speculation, truncation and replay of the election state machine."""

from random import Random

import pytest
from msgspec.structs import replace

from ruvera.election import entries
from ruvera.election.entries import Rejection, decode_verdict, encode_entry
from ruvera.errors import InvariantError
from ruvera.ledger.machine import ElectionMachine
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder, build_complete_ledger, get_state_fields

ELECTION = create_test_election(5, 40, option_count=3)
TERM_STARTED = encode_entry(entries.TermStarted(1, 0))


@pytest.fixture(scope="module")
def ledger():
    return build_complete_ledger(ELECTION)


def test_truncated_entries_have_no_effect_at_any_index(ledger):
    machine, reference = ElectionMachine(ELECTION.manifest), ElectionMachine(ELECTION.manifest)
    for index, (payload, _) in enumerate(ledger.log):
        for later_payload, expected_verdict in ledger.log[index:]:
            assert machine.append(later_payload) == expected_verdict
        machine.truncate(index + 1)
        machine.commit(index + 1)
        reference.append(payload)
        reference.commit(index + 1)
        assert get_state_fields(machine.committed) == get_state_fields(reference.committed)
    assert machine.committed.counts == (9, 12, 6)


def test_replay_with_known_verdicts_gives_the_same_state(ledger):
    machine = ElectionMachine(ELECTION.manifest)
    for payload, verdict in ledger.log:
        assert machine.append(payload, verdict) == verdict
    assert machine.committed.size == 0
    machine.commit(machine.size)
    assert get_state_fields(machine.committed) == get_state_fields(ledger.state)


def test_invalid_sizes_raise():
    machine = ElectionMachine(ELECTION.manifest)
    machine.append(TERM_STARTED)
    with pytest.raises(InvariantError, match="cannot commit"):
        machine.commit(2)
    machine.commit(1)
    with pytest.raises(InvariantError, match="cannot truncate"):
        machine.truncate(0)


def test_listener_sees_each_committed_entry_and_may_append(ledger):
    machine = ElectionMachine(ELECTION.manifest)
    observed = []

    def record_entry(index, entry, verdict):
        assert machine.committed.size == index + 1
        observed.append((encode_entry(entry), entries.encode_verdict(verdict)))
        machine.append(TERM_STARTED)

    machine.subscribe(record_entry)
    for payload, _ in ledger.log:
        machine.append(payload)
    assert not observed
    machine.commit(len(ledger.log))
    assert observed == ledger.log


def test_append_by_a_batch_listener_during_a_replay_follows_all_entries(ledger):
    machine, sizes = ElectionMachine(ELECTION.manifest), []

    def append_entry(_entries):
        sizes.append(machine.size)
        machine.append(TERM_STARTED)

    machine.subscribe_subtotals(append_entry)
    for payload, verdict in ledger.log:
        machine.append(payload, verdict)
    machine.commit(len(ledger.log))
    assert sizes[0] == len(ledger.log)
    assert machine._speculative.size == machine.size
    assert get_state_fields(machine.committed) == get_state_fields(ledger.state)


@pytest.mark.parametrize(
    "payload",
    [
        b"",
        b"\x05",
        b"\x04" + TERM_STARTED[1:],
        TERM_STARTED + b"\0",
        b"\x05" + b"\x91" * 100_000,
        b"\x05\xdc\x00\x03" + TERM_STARTED[2:],
        b"\x05\xdc\x00\x05" + encode_entry(entries.Recovered(1, 0, (), b"nonce"))[2:],
    ],
    ids=[
        "empty",
        "version_only",
        "unknown_version",
        "trailing_byte",
        "deep_nesting",
        "long_header",
        "long_header_of_recovered",
    ],
)
def test_malformed_payload_is_rejected(payload):
    machine = ElectionMachine(ELECTION.manifest)
    assert decode_verdict(machine.append(payload)).rejection == Rejection.MALFORMED
    machine.commit(1)
    assert machine.committed.size == 1


def test_mutated_payloads_never_raise(ledger):
    rng = Random(0)
    machine = ElectionMachine(ELECTION.manifest)
    rejections = set()
    for index, (payload, verdict) in enumerate(ledger.log):
        for _ in range(300):
            mutated = bytearray(payload)
            mutated[rng.randrange(len(mutated))] = rng.randrange(256)
            rejections.add(decode_verdict(machine.append(bytes(mutated))).rejection)
            machine.truncate(index)
        assert machine.append(payload) == verdict
        machine.commit(index + 1)
    assert {Rejection.MALFORMED, Rejection.VERIFICATION_FAILED} <= rejections


@pytest.mark.parametrize("seed", range(5))
def test_random_history_counts_each_voter_at_most_once(seed):
    rng = Random(f"history-{seed}")
    ledger = LedgerBuilder(create_test_election(3, 3000, option_count=4), seed)
    ledger.open_election()
    choices = [rng.randrange(4) for _ in range(3000)]
    clusters, counted = [], []
    for _ in range(400):
        roster = rng.sample(range(3000), 25)
        cluster_id = ledger.open_cluster(roster)
        clusters.append(
            (cluster_id, roster, ledger.state.open_clusters[cluster_id].reserved_voters)
        )
        cluster_id, roster, reserved = rng.choice(clusters[-2:])
        if rng.random() < 0.2:
            ledger.append_entry(entries.ClusterAborted(cluster_id))
            continue
        voters = roster if rng.random() < 0.1 else reserved[: rng.randint(9, 14)]
        values = [sum(choices[voter] == option for voter in voters) for option in (1, 2, 3)]
        entry = ledger.create_subtotal_entry(cluster_id, voters, values)
        if ledger.append_entry(entry).is_accepted:
            assert len(set(voters)) >= 10
            counted.extend(voters)
    ledger.close_election()
    ledger.decrypt_total()
    assert len(counted) == len(set(counted)) > 500
    counted_choices = [choices[voter] for voter in counted]
    assert ledger.state.counts == tuple(map(counted_choices.count, range(4)))


def test_total_is_exact_across_summation_batches():
    ledger = LedgerBuilder(create_test_election(1, 1500, option_count=3))
    ledger.open_election()
    for first_voter in range(0, 1500, 10):
        ledger.count_ballots(range(first_voter, first_voter + 10), [2, 7])
    ledger.close_election()
    ledger.decrypt_total()
    assert ledger.state.counts == (150, 300, 1050)


def test_vouching_for_an_admissible_payload_never_changes_its_verdict(ledger):
    rng = Random(1)
    machine, prevalidated = ElectionMachine(ELECTION.manifest), ElectionMachine(ELECTION.manifest)
    inadmissible_count = 0
    for index, (payload, expected_verdict) in enumerate(ledger.log):
        variants = [item for item, _ in ledger.log]
        for _ in range(100):
            mutated = bytearray(payload)
            mutated[rng.randrange(len(mutated))] = rng.randrange(256)
            variants.append(bytes(mutated))
        for variant in variants:
            verdict = machine.append(variant)
            if machine.is_admissible(variant):
                assert prevalidated.append(variant, is_prevalidated=True) == verdict
            else:
                assert not decode_verdict(verdict).is_accepted
                inadmissible_count += 1
            machine.truncate(index)
            prevalidated.truncate(index)
        assert machine.append(payload) == prevalidated.append(payload, is_prevalidated=True)
        assert machine.is_admissible(payload) or not decode_verdict(expected_verdict).is_accepted
        machine.commit(index + 1)
        prevalidated.commit(index + 1)
    assert inadmissible_count > 300
    assert prevalidated.committed.counts == (9, 12, 6)


def test_vouching_skips_only_the_checks_of_clusters_and_grace_ticks(ledger):
    machine, skipped_types = ElectionMachine(ELECTION.manifest), set()
    for index, (payload, verdict) in enumerate(ledger.log):
        entry = entries.decode_entry(payload)
        for name in {"signature", "statements", "attestations"} & set(entry.__struct_fields__):
            forgery = replace(entry, **{name: bytes(64) if name == "signature" else ()})
            verdicts = []
            for is_prevalidated in (False, True):
                verdicts.append(
                    machine.append(encode_entry(forgery), is_prevalidated=is_prevalidated)
                )
                machine.truncate(index)
            if verdicts[0] != verdicts[1]:
                assert not machine.is_admissible(encode_entry(forgery))
                skipped_types.add(type(entry))
        machine.append(payload, verdict)
        machine.commit(index + 1)
    assert skipped_types == {entries.ClusterOpened, entries.SubtotalCommitted, entries.GraceTicked}


def test_listeners_get_only_their_entry_types_or_one_call_for_each_commit():
    ledger = LedgerBuilder(create_test_election(5, 10))
    ledger.open_election()
    ledger.count_ballots(range(10))
    machine, calls = ElectionMachine(ledger.manifest), []
    machine.subscribe(lambda index, *_: calls.append(index), entries.ClusterOpened)
    machine.subscribe_commits(lambda: calls.append("commit"))
    for payload, verdict in ledger.log:
        machine.append(payload, verdict)
    machine.commit(machine.size)
    assert calls == [len(ledger.log) - 2, "commit"]
