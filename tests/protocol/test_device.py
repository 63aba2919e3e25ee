"""The device's outcomes, exposure and stored state. tests/privacy covers misbehaving servers."""

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from ruvera.election import limits
from ruvera.election.amendments import AmendmentKind
from ruvera.election.entries import ClusterAborted
from ruvera.errors import InputError, VerificationError
from ruvera.protocol import frames
from ruvera.protocol.device import Device
from ruvera.protocol.device_step import Stage
from ruvera.protocol.outcome import Outcome
from ruvera.serialization import encode
from tests.support.clusters import (
    LocalVoter,
    ScriptedCluster,
    create_open_ledger,
    create_receipt,
    create_unchecked_roster,
    grant_code,
    start_voters,
)
from tests.support.strategies import reproducible, rngs


@pytest.fixture
def ledger():
    return create_open_ledger()


@pytest.fixture
def cluster(ledger):
    scripted_cluster = ScriptedCluster(start_voters(ledger, range(12)))
    scripted_cluster.collect_deals()
    return scripted_cluster


def deliver_receipt(voter):
    voter.deliver_frame(frames.Counted(create_receipt(voter.ledger, voter.voter_index)))
    return voter.result.outcome


def decrypt_counts(ledger):
    ledger.close_election()
    ledger.decrypt_total()
    return list(ledger.state.counts)


@settings(reproducible, max_examples=12)
@given(st.integers(10, 50), st.integers(2, 8), rngs)
def test_count_is_exact_with_dropouts_at_every_step(member_count, option_count, rng):
    ledger = create_open_ledger(option_count=option_count)
    cluster = ScriptedCluster(start_voters(ledger, range(member_count)))
    threshold = cluster.deals.cluster.threshold
    quorum = limits.compute_confirmation_quorum(member_count)
    dealers = sorted(rng.sample(list(cluster.members), rng.randint(max(10, quorum), member_count)))
    confirmers = rng.sample(dealers, rng.randint(quorum, len(dealers)))
    cluster.collect_deals(dealers)
    cluster.certify_set(dealers, confirmers)
    cluster.collect_releases(rng.sample(confirmers, threshold))
    cluster.commit_subtotal()
    assert {deliver_receipt(cluster.members[position]) for position in dealers} == {Outcome.RECEIPT}
    choices = [(position - 1) % option_count for position in dealers]
    assert decrypt_counts(ledger) == [choices.count(option) for option in range(option_count)]


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="K944: a certificate needs the confirmation quorum",
)
def test_count_is_exact_if_only_a_threshold_of_members_confirms(cluster, ledger):
    confirmers = range(1, cluster.deals.cluster.threshold + 1)
    cluster.certify_set(cluster.members, confirmers)
    try:
        cluster.collect_releases(confirmers)
    except VerificationError as error:
        assert "8 signatures" in str(error)
        pytest.fail("the members refuse the certificate")
    cluster.commit_subtotal()
    assert {deliver_receipt(voter) for voter in cluster.members.values()} == {Outcome.RECEIPT}
    assert sum(decrypt_counts(ledger)) == len(cluster.members)


def test_stage_survives_a_restart(cluster):
    voter = cluster.members[1]
    assert voter.load_device().stage is Stage.DEALT
    cluster.certify_set(cluster.members)
    assert voter.load_device().stage is Stage.CONFIRMED
    cluster.collect_releases()
    assert voter.load_device().stage is Stage.RELEASED
    assert voter.deliver_frame(frames.DissolveRequest(cluster.cluster_id)).has_released


def test_receipt_erases_the_choice_and_answers_a_resumption(cluster):
    cluster.assemble_subtotal()
    cluster.commit_subtotal()
    voter = cluster.members[2]
    assert deliver_receipt(voter) is Outcome.RECEIPT
    receipt = voter.result.receipt
    state = msgspec.msgpack.decode(voter.state)
    assert (state["encrypted_choice"], state["attempt"]) == (b"", None)
    voter.apply_step(voter.load_device().cast(None))
    assert voter.result is None
    assert (deliver_receipt(voter), voter.result.receipt) == (Outcome.RECEIPT, receipt)
    for _ in range(2):
        voter.cast_ballot(0)
        assert (voter.result, voter.join.header.exposure_count) == (None, 1)
        assert (deliver_receipt(voter), voter.result.receipt) == (Outcome.ALREADY_VOTED, receipt)


def test_receipt_after_the_end_of_its_cast_is_that_of_the_last_choice(cluster):
    voter = cluster.members[2]
    cluster.assemble_subtotal()
    cluster.commit_subtotal()
    voter.apply_step(voter.load_device().end_cast())
    assert deliver_receipt(voter) is Outcome.RECEIPT


def test_second_device_and_changed_choice_get_already_voted(cluster, ledger):
    [second_device] = start_voters(ledger, [0])
    cluster.members[2].cast_ballot(0)
    cluster.assemble_subtotal()
    cluster.commit_subtotal()
    assert deliver_receipt(second_device) is Outcome.ALREADY_VOTED
    assert deliver_receipt(cluster.members[2]) is Outcome.ALREADY_VOTED
    assert decrypt_counts(ledger) == [6, 6]


def test_retry_after_a_dissolve_counts_the_latest_choice(cluster, ledger):
    cluster.members[1].cast_ballot(1)
    cluster.abort_cluster(cluster.collect_dissolves())
    retry = ScriptedCluster(list(cluster.members.values()))
    assert not set(retry.deals.cluster.keys.signing_keys) & set(
        cluster.deals.cluster.keys.signing_keys
    )
    retry.assemble_subtotal()
    retry.commit_subtotal()
    assert deliver_receipt(cluster.members[1]) is Outcome.RECEIPT
    assert decrypt_counts(ledger) == [5, 7]


@pytest.mark.parametrize(("signature_count", "is_exposed"), [(7, True), (8, False)])
def test_abort_exposes_members_without_a_dissolve_quorum(cluster, signature_count, is_exposed):
    cluster.abort_cluster(cluster.collect_dissolves(range(1, signature_count + 1)))
    assert {voter.join.header.exposure_count for voter in cluster.members.values()} == {is_exposed}


def test_exposure_outlasts_a_later_roster_and_a_timeout(cluster):
    cluster.abort_cluster()
    voter = cluster.members[1]
    assert voter.deliver_frame(create_unchecked_roster(list(cluster.members.values()))) is None
    voter.apply_step(voter.load_device().end_cast())
    voter.cast_ballot(0)
    assert voter.join.header.exposure_count


def test_late_dealer_rejoins_unexposed(cluster):
    cluster.certify_set(range(1, 12), receivers=range(1, 12))
    cluster.collect_releases(range(1, 12))
    cluster.commit_subtotal()
    exclusion = cluster.build_exclusion(cluster.extract_certificate())
    hello = cluster.members[12].deliver_frame(exclusion)
    assert (hello.cluster_id, hello.join.header.attempt, hello.join.header.exposure_count) == (
        None,
        1,
        False,
    )
    with pytest.raises(VerificationError, match="does not exclude"):
        cluster.members[1].deliver_frame(exclusion)


@pytest.mark.parametrize(("absent_voters", "changes_gateway"), [((0,), True), ((1, 2), False)])
def test_only_a_voter_that_an_abort_names_changes_its_gateway(
    cluster, ledger, absent_voters, changes_gateway
):
    ledger.open_cluster(range(12), cluster.cluster_id)
    entry = ClusterAborted(cluster.cluster_id, None, absent_voters)
    ledger.append_joint_entry(entry)
    device = cluster.members[1].load_device()
    step = device.handle_frame(encode(cluster.build_exclusion()))
    assert (step.retry_after_s, len(step.frames)) == ((0, 0) if changes_gateway else (None, 1))
    assert device.stage is Stage.JOINED


def test_abort_of_another_cluster_is_no_exclusion(cluster, ledger):
    ledger.append_entry(ClusterAborted(ledger.open_cluster(range(12))))
    with pytest.raises(VerificationError, match="does not exclude"):
        cluster.members[1].deliver_frame(cluster.build_exclusion())


def test_timeout_erases_the_choice_and_keeps_the_dealt_attempt(cluster):
    voter = cluster.members[1]
    voter.apply_step(voter.load_device().end_cast())
    assert voter.result.outcome is Outcome.VOTE_AGAIN
    assert msgspec.msgpack.decode(voter.state)["encrypted_choice"] == b""
    voter.cast_ballot(1)
    assert voter.traffic[-1].cluster_id == cluster.cluster_id


def test_invalid_receipts_are_refused(cluster, ledger):
    cluster.assemble_subtotal()
    ledger.append_entry(ledger.attest_subtotal(cluster.subtotal))
    rejected_receipt = create_receipt(ledger, 0)
    cluster.commit_subtotal()
    receipt = create_receipt(ledger, 0)
    minority_entry = replace(receipt.entry, checkpoint=ledger.create_checkpoint([0]))
    for invalid_receipt, reason in [
        (rejected_receipt, "was rejected"),
        (replace(receipt, entry=minority_entry), "fewer than"),
        (create_receipt(ledger, 1), "for voter 1"),
    ]:
        with pytest.raises(VerificationError, match=reason):
            cluster.members[1].deliver_frame(frames.Counted(invalid_receipt))


@pytest.mark.parametrize(
    ("reason", "server_count", "required_count"),
    [
        (reason, *counts)
        for reason in ("not_open", "wrong_code", "invalid_ballot", "wrong_election")
        # Three of nine servers that run another election leave a quorum.
        for counts in [(1, 1), (3, 2), (9, 4 if reason == "wrong_election" else 3)]
    ],
)
def test_unproven_refusal_needs_more_servers_than_may_lie(reason, server_count, required_count):
    device = start_voters(create_open_ledger(server_count), [0])[0].load_device()
    refusal = encode(frames.Refused(frames.RefusalReason(reason)))
    for server_index in [*range(required_count - 1)] * 3:
        device.gateway_name = f"server-{server_index}"
        step = device.handle_frame(refusal)
        assert (step.retry_after_s, step.result) == (0, None)
    device.gateway_name = f"server-{required_count - 1}"
    assert device.handle_frame(refusal).result.reason == reason


def test_refusal_from_before_the_deal_does_not_confirm_a_later_one(ledger):
    """An honest server refused a code that was then granted, so the seat may be counted."""
    voters = start_voters(ledger, range(10))
    device, refusal = voters[0].load_device(), frames.Refused(frames.RefusalReason.WRONG_CODE)
    for name, frame in [("honest", refusal), ("any", ScriptedCluster(voters).roster)]:
        device.gateway_name = name
        device.handle_frame(encode(frame))
    device.gateway_name = "malicious"
    assert (device.stage, device.handle_frame(encode(refusal)).result) == (Stage.DEALT, None)


@pytest.mark.parametrize("reason", ["not_open", "wrong_code"])
def test_refusal_from_before_the_cast_does_not_confirm_a_later_one(ledger, reason):
    """Voting has opened, or the code was granted, since an honest server refused."""
    device = LocalVoter(ledger, 0).load_device()
    refusal = encode(frames.Refused(frames.RefusalReason(reason)))
    device.gateway_name = "honest"
    assert device.handle_frame(refusal).result is None
    device.cast(0)
    device.gateway_name = "malicious"
    assert device.handle_frame(refusal).result is None


def test_cast_that_follows_an_unresolved_seat_deposits_a_fallback_after_its_abort(ledger):
    voters = start_voters(ledger, range(10))
    cluster, voter = ScriptedCluster(voters), voters[0]
    cluster.collect_deals([1])
    voter.apply_step(voter.load_device().end_cast())
    voter.cast_ballot(0)
    cluster.abort_cluster()
    assert (voter.result, voter.join.header.exposure_count) == (None, 1)
    assert voter.deliver_frame(create_unchecked_roster(voters)) is None
    assert not voter.deliver_frame(frames.DepositRequest(is_exclusive=True)).public.is_exclusive


def test_dissolve_uses_up_no_sum(ledger):
    cluster = ScriptedCluster(start_voters(ledger, range(10)))
    cluster.collect_deals()
    cluster.abort_cluster(cluster.collect_dissolves())
    voter = cluster.members[1]
    assert voter.result is None
    assert (voter.join.header.attempt, voter.join.header.exposure_count) == (1, 0)


def test_restart_and_dissolve_keep_the_wait_of_the_cast(ledger):
    cluster = ScriptedCluster(start_voters(ledger, range(12)))
    voter = cluster.members[1]
    cluster.collect_deals()
    voter.wall_time_s += 100
    voter.cast_ballot(None)
    assert voter.traffic[-1].earlier_wait_ms == 100_000
    voter.wall_time_s += 50
    cluster.abort_cluster(cluster.collect_dissolves())
    assert (voter.traffic[-1].earlier_wait_ms, voter.traffic[-1].seated_ms) == (150_000, 0)
    voter.wall_time_s += 3600
    voter.cast_ballot(None)
    assert voter.traffic[-1].earlier_wait_ms == 0


def test_hello_states_the_time_since_the_deal(ledger):
    cluster = ScriptedCluster(start_voters(ledger, range(12)))
    voter, device = cluster.members[1], cluster.members[1].load_device()
    voter.wall_time_s += 130
    device.handle_frame(encode(cluster.roster))
    voter.wall_time_s += 2
    hello = frames.decode_device_frame(device.build_hello(0))
    assert (hello.earlier_wait_ms, hello.seated_ms) == (132_000, 2000)


def test_reissued_and_added_members_are_counted(ledger):
    granted = [LocalVoter(ledger, 20), LocalVoter(ledger, ledger.manifest.roll_size)]
    for voter, kind in zip(granted, (AmendmentKind.REISSUE, AmendmentKind.ADD), strict=True):
        grant_code(voter, kind)
        voter.cast_ballot(1)
    cluster = ScriptedCluster([*start_voters(ledger, range(8)), *granted])
    grant, other_grant = cluster.roster.grants
    for grants in [(grant,), (grant, replace(other_grant, signature=grant.signature))]:
        with pytest.raises(VerificationError):
            cluster.members[1].deliver_frame(replace(cluster.roster, grants=grants))
    cluster.assemble_subtotal()
    cluster.commit_subtotal()
    assert {deliver_receipt(voter) for voter in granted} == {Outcome.RECEIPT}


def test_reissued_code_abandons_the_stored_seat_and_counts_its_sum(cluster):
    voter = cluster.members[1]
    grant_code(voter, AmendmentKind.REISSUE)
    voter.cast_ballot(0)
    assert (voter.traffic[-1].cluster_id, voter.join.header.exposure_count) == (None, 1)


@pytest.mark.parametrize("member_count", range(10, 51))
def test_quorums_need_four_accomplices_and_survive_a_quarter(ledger, member_count):
    threshold = limits.compute_threshold(member_count)
    assert 2 * threshold - member_count in (4, 5)
    assert threshold + limits.compute_dissolve_quorum(member_count) - member_count == 4
    spare_count = limits.compute_confirmation_quorum(member_count) - threshold
    assert spare_count < member_count / 4 <= spare_count + 1 <= member_count - threshold


def test_receiver_of_an_invalid_share_complains_and_does_not_release(ledger):
    class InvalidDealer(Device):
        def _split_ballot(self, exchange, remainder):
            commitments, shares = super()._split_ballot(exchange, remainder)
            return commitments, [[1, 1], *shares[1:]]

    dealer = LocalVoter(ledger, 11, InvalidDealer)
    dealer.cast_ballot(0)
    cluster = ScriptedCluster([*start_voters(ledger, range(11)), dealer])
    cluster.collect_deals()
    cluster.certify_set(cluster.members, receivers=range(2, 13))
    proposal = cluster.build_proposal(cluster.members, 1)
    assert cluster.members[1].deliver_frame(proposal) == frames.Complaint(cluster.cluster_id)
    assert not isinstance(cluster.members[1].deliver_frame(cluster.certificate), frames.Release)


@pytest.mark.parametrize(("choice", "message"), [(2, "0 to 1"), (-1, "0 to 1"), (None, "resume")])
def test_invalid_choice_is_an_input_error(ledger, choice, message):
    with pytest.raises(InputError, match=message):
        LocalVoter(ledger, 0).cast_ballot(choice)


@pytest.mark.parametrize(
    ("change", "message"), [({"version": 4}, "version 4"), ({"voter_index": 1}, "another")]
)
def test_incompatible_state_is_an_input_error(ledger, change, message):
    [voter] = start_voters(ledger, [0])
    voter.state = encode(msgspec.msgpack.decode(voter.state) | change)
    with pytest.raises(InputError, match=message):
        voter.load_device()
