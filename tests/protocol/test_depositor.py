"""When a device deposits, what it may do afterwards, and what it tells the member."""

import pytest
from msgspec.structs import replace

from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.cast_clock import RECENT_RECEIPT_S
from ruvera.protocol.deposit import compute_deposit_digest, verify_deposit
from ruvera.protocol.depositor import SMALL_ROLL_SIZE
from ruvera.protocol.device_state import decode_device_state
from ruvera.protocol.outcome import Outcome
from ruvera.serialization import encode
from tests.support.clusters import (
    LocalVoter,
    ScriptedCluster,
    assert_frame_refused,
    create_certificate,
    create_fallback_request,
    create_open_ledger,
    create_receipt,
    create_unchecked_roster,
    create_welcome,
    sign_reserve,
    start_voters,
)
from tests.support.deposit_ballots import create_test_deposit, record_test_deposits


def create_ledger():
    return create_open_ledger(7, SMALL_ROLL_SIZE + 1, fault_limit=1, trustee_count=4)


EXCLUSIVE = frames.DepositRequest(True)


@pytest.fixture
def ledger():
    return create_ledger()


@pytest.fixture
def cluster(ledger):
    return ScriptedCluster(start_voters(ledger, range(10)))


@pytest.fixture
def voter(cluster):
    return cluster.members[1]


def deliver_from(device, gateway_name, frame):
    device.gateway_name = gateway_name
    return device.handle_frame(encode(frame))


def deposit_and_prove(voter, request=EXCLUSIVE):
    """Return a device that has just verified the proof of its deposit, and its step."""
    device = voter.load_device()
    deposit = voter.apply_step(device.handle_frame(encode(request)))
    proof = frames.Deposited(record_test_deposits(voter.ledger, deposit))
    step = device.handle_frame(encode(proof))
    voter.apply_step(step)
    return device, step


def get_deposit_kind(voter):
    return frames.decode_device_frame(voter.load_device().build_hello(0)).deposit_kind


@pytest.mark.parametrize(("roll_size", "is_exclusive"), [(21, True), (22, False)])
def test_member_of_a_small_roll_ignores_a_request_for_a_fallback(roll_size, is_exclusive):
    (voter,) = start_voters(create_open_ledger(7, roll_size, fault_limit=1, trustee_count=4), [0])
    request = create_fallback_request(voter)
    assert voter.deliver_frame(request).public.is_exclusive == is_exclusive


def test_deposit_is_valid_and_only_repeated_unchanged_across_restarts(ledger, voter):
    assert get_deposit_kind(voter) is None
    deposit = voter.deliver_frame(create_fallback_request(voter))
    voter_key = ledger.election.roll.get_public_key(0)
    verify_deposit(ledger.manifest, ledger.state.election_key, deposit, voter_key)
    assert (deposit.public.join, deposit.public.is_exclusive) == (voter.join, False)
    assert get_deposit_kind(voter) is frames.DepositKind.FALLBACK
    voter.cast_ballot(0)
    assert voter.deliver_frame(create_fallback_request(voter)) == deposit


def test_upgrade_changes_only_the_kind_and_prevents_a_deal(ledger, cluster, voter):
    first = voter.deliver_frame(create_fallback_request(voter)).public
    deposit = voter.deliver_frame(EXCLUSIVE)
    voter_key, second = ledger.election.roll.get_public_key(0), deposit.public
    verify_deposit(ledger.manifest, ledger.state.election_key, deposit, voter_key)
    assert second.is_exclusive
    assert replace(second, is_exclusive=False, signature=first.signature) == first
    forged = replace(deposit, public=replace(second, signature=first.signature))
    with pytest.raises(VerificationError):
        verify_deposit(ledger.manifest, ledger.state.election_key, forged, voter_key)
    assert voter.deliver_frame(cluster.roster) is None
    assert (
        voter.deliver_frame(EXCLUSIVE)
        == voter.deliver_frame(create_fallback_request(voter))
        == deposit
    )


def test_proof_of_an_upgrade_names_no_earlier_ballot(voter):
    voter.deliver_frame(create_fallback_request(voter))
    device, _ = deposit_and_prove(voter)
    assert device.deposit_proof.is_sole_ballot


def test_device_that_has_dealt_keeps_its_fallback(cluster, voter):
    deposit = voter.deliver_frame(create_fallback_request(voter))
    cluster.collect_deals()
    assert voter.deliver_frame(EXCLUSIVE) == deposit
    cluster.abort_cluster()
    assert voter.deliver_frame(EXCLUSIVE) == deposit


def test_fallback_of_an_earlier_join_is_not_upgraded(cluster, voter):
    deposit = voter.deliver_frame(create_fallback_request(voter))
    cluster.collect_deals()
    cluster.abort_cluster(cluster.collect_dissolves())
    assert voter.deliver_frame(EXCLUSIVE) == deposit


@pytest.mark.parametrize("roll_size", [SMALL_ROLL_SIZE, 60])
def test_roster_without_a_reserve_does_not_force_a_fallback(roll_size):
    ledger = create_open_ledger(7, roll_size, fault_limit=1, trustee_count=4)
    voters = start_voters(ledger, range(10))
    roster = replace(create_unchecked_roster(voters), reserve_proof=b"")
    assert_frame_refused(voters[0], roster, "reserve is not proven")
    assert voters[0].deliver_frame(EXCLUSIVE).public.is_exclusive


def test_request_for_a_fallback_without_a_proof_yields_an_exclusive_deposit(voter):
    assert voter.deliver_frame(frames.DepositRequest(False)).public.is_exclusive


@pytest.mark.parametrize("signers", [[0], [0, 0]])
def test_reserve_proof_needs_more_than_f_distinct_servers(ledger, cluster, voter, signers):
    for frame in [
        frames.ReserveCertified(sign_reserve(ledger.election, [], signers)),
        create_welcome(ledger, reserve_certificate=sign_reserve(ledger.election, [], signers)),
        replace(
            cluster.roster,
            reserve_proof=sign_reserve(ledger.election, cluster.deals.headers, signers),
        ),
    ]:
        assert_frame_refused(voter, frame, "reserve is not proven")
    assert voter.deliver_frame(EXCLUSIVE).public.is_exclusive


def test_reserve_proof_of_earlier_joins_is_refused(ledger, cluster, voter):
    """K294: a gateway could replay the proof after its reserve had ended."""
    earlier_cluster = ScriptedCluster(start_voters(ledger, range(10, 20)))
    headers = [replace(voter.join.header, signing_key=bytes(32)), *cluster.deals.headers[1:]]
    for frame in [
        frames.ReserveCertified(earlier_cluster.roster.reserve_proof),
        replace(cluster.roster, reserve_proof=create_certificate(ledger.election).certificate),
        replace(cluster.roster, reserve_proof=sign_reserve(ledger.election, headers)),
        replace(cluster.roster, reserve_proof=earlier_cluster.roster.reserve_proof),
    ]:
        assert_frame_refused(voter, frame, "reserve is not proven")
    assert voter.deliver_frame(EXCLUSIVE).public.is_exclusive


def test_seated_device_needs_no_proof_for_its_fallback(cluster, voter):
    cluster.collect_deals()
    assert not voter.deliver_frame(frames.DepositRequest(False)).public.is_exclusive


def test_exclusive_device_never_deals_even_in_a_later_cast(cluster, voter):
    assert voter.deliver_frame(EXCLUSIVE).public.is_exclusive
    assert voter.deliver_frame(cluster.roster) is None
    voter.apply_step(voter.load_device().end_cast())
    voter.cast_ballot(1)
    assert get_deposit_kind(voter) is frames.DepositKind.EXCLUSIVE
    assert voter.deliver_frame(create_unchecked_roster(list(cluster.members.values()))) is None


def test_deal_after_a_fallback_has_other_coefficients(cluster, voter):
    commitment = voter.deliver_frame(create_fallback_request(voter)).public.commitments
    assert commitment not in voter.deliver_frame(cluster.roster).commitments


def test_seated_device_makes_a_fallback_from_a_new_join_and_keeps_its_seat(cluster, voter):
    cluster.collect_deals()
    public = voter.deliver_frame(EXCLUSIVE).public
    assert not public.is_exclusive
    assert public.join.ballot.sealed_pad != voter.join.ballot.sealed_pad
    assert len(voter.load_device().commitment_digests) == 2
    cluster.certify_set(cluster.members)
    assert isinstance(voter.deliver_frame(cluster.certificate), frames.Release)


def test_exposed_device_joins_no_roster_and_makes_only_fallbacks(cluster, voter):
    cluster.collect_deals()
    cluster.abort_cluster()
    assert voter.deliver_frame(create_unchecked_roster(list(cluster.members.values()))) is None
    assert not voter.deliver_frame(EXCLUSIVE).public.is_exclusive


def test_dissolve_clears_the_exposure(cluster, voter):
    cluster.collect_deals()
    cluster.abort_cluster(cluster.collect_dissolves())
    assert voter.deliver_frame(EXCLUSIVE).public.is_exclusive


def test_close_does_not_clear_the_exposure(ledger, cluster, voter):
    cluster.collect_deals()
    ledger.end_grace()
    refusal = frames.Refused(frames.RefusalReason.CLOSED, ledger.prove_entry(len(ledger.log) - 1))
    device = voter.load_device()
    deliver_from(device, "first", refusal)
    voter.apply_step(deliver_from(device, "second", refusal))
    assert voter.result.reason == "closed"
    voter.cast_ballot(0)  # A recovery has dropped the end of the grace.
    assert not voter.deliver_frame(EXCLUSIVE).public.is_exclusive


def test_damaged_state_makes_only_fallbacks(ledger):
    voter = LocalVoter(ledger, 0)
    voter.state = b"damaged"
    voter.cast_ballot(0)
    assert not voter.deliver_frame(EXCLUSIVE).public.is_exclusive


def test_another_choice_shares_nothing_with_the_first_deposit(voter):
    first = voter.deliver_frame(EXCLUSIVE).public
    voter.cast_ballot(1)
    device, _ = deposit_and_prove(voter)
    second = decode_device_state(voter.state).deposit.public
    assert first.join.ballot.sealed_pad != second.join.ballot.sealed_pad
    assert first.ephemeral_key != second.ephemeral_key
    assert first.commitments != second.commitments
    assert "An earlier ballot with this code may count instead" in device.deposit_proof.message


def test_proof_is_no_receipt(voter):
    voter.wall_time_s += 2
    device, step = deposit_and_prove(voter)
    assert step.result is None
    assert device.deposit_proof.cast_duration_s == 2
    assert device.deposit_proof.message.startswith("Your ballot is deposited, and you may leave.")
    result = device.end_cast().result
    assert (result.outcome, result.reason, result.receipt) == (
        Outcome.VOTE_AGAIN,
        "deposited",
        None,
    )


def test_unproven_deposit_ends_without_a_claim(voter):
    voter.deliver_frame(EXCLUSIVE)
    assert voter.load_device().end_cast().result.reason == "no_receipt"


def test_exclusive_proof_erases_the_choice_and_the_deposit_stays_repeatable(voter):
    deposit_and_prove(voter)
    state = decode_device_state(voter.state)
    assert state.encrypted_choice == state.attempt.encrypted_secrets == b""
    voter.apply_step(voter.load_device().replace_join())
    voter.cast_ballot(None)
    assert voter.deliver_frame(create_fallback_request(voter)) == state.deposit


@pytest.mark.parametrize("frame_name", ["deposited", "welcome"])
def test_proof_of_an_earlier_deposit_erases_the_new_choice(ledger, voter, frame_name):
    entry = record_test_deposits(ledger, voter.deliver_frame(EXCLUSIVE))
    voter.cast_ballot(1)
    is_welcome = frame_name == "welcome"
    frame = create_welcome(ledger, deposit_entry=entry) if is_welcome else frames.Deposited(entry)
    device = voter.load_device()
    for name in ("first", "second"):
        assert decode_device_state(voter.state).encrypted_choice
        voter.apply_step(deliver_from(device, name, frame))
    state = decode_device_state(voter.state)
    assert "cannot be replaced: it counts instead" in device.deposit_proof.message
    assert state.encrypted_choice == state.attempt.encrypted_secrets == b""
    # A recovery drops the earlier deposit, and the new choice can still be counted.
    deposit = voter.deliver_frame(EXCLUSIVE)
    voter_key = ledger.election.roll.get_public_key(0)
    verify_deposit(ledger.manifest, ledger.state.election_key, deposit, voter_key)
    assert deposit.public.join == state.attempt.join and deposit.public.is_exclusive


def test_fallback_proof_keeps_what_a_seat_needs(cluster, voter):
    deposit_and_prove(voter, create_fallback_request(voter))
    assert isinstance(voter.deliver_frame(cluster.roster), frames.Deal)


@pytest.mark.parametrize("cause", ["delay", "restart", "another device"])
def test_proof_that_a_recovery_may_have_dropped_needs_an_honest_server(ledger, voter, cause):
    device = voter.load_device()
    deposit = voter.apply_step(device.handle_frame(encode(EXCLUSIVE)))
    if cause == "delay":
        voter.wall_time_s += RECENT_RECEIPT_S
    elif cause == "restart":
        device = voter.load_device()
    else:
        deposit = create_test_deposit(ledger.election, ledger.state.election_key, 0)
    proof = frames.Deposited(record_test_deposits(ledger, deposit))
    for _ in range(2):
        assert deliver_from(device, "first", proof).needs_agreement
    assert device.deposit_proof is None
    assert deliver_from(device, "second", proof).retry_after_s is None
    assert device.deposit_proof.is_sole_ballot == (cause != "another device")


LOBBY_HEARTBEAT = frames.Waiting(1000, False, frames.WaitReason.LOBBY)


@pytest.mark.parametrize("answer", ["welcome", "request", "heartbeat", "refusal"])
def test_proof_is_withdrawn_once_a_gateway_lacks_the_deposit(ledger, voter, answer):
    device, _ = deposit_and_prove(voter)
    ledger.end_grace()
    frame = {
        "welcome": create_welcome(ledger),
        "request": EXCLUSIVE,
        "heartbeat": LOBBY_HEARTBEAT,
        "refusal": frames.Refused(
            frames.RefusalReason.CLOSED, ledger.prove_entry(len(ledger.log) - 1)
        ),
    }[answer]
    device.build_hello(0)
    deliver_from(device, "second", frame)
    assert device.deposit_proof is None
    assert device.end_cast().result.reason == "no_receipt"


def test_withdrawn_proof_returns_only_with_an_honest_server(ledger, voter):
    device = voter.load_device()
    deposit = voter.apply_step(device.handle_frame(encode(EXCLUSIVE)))
    proof = frames.Deposited(record_test_deposits(ledger, deposit))
    deliver_from(device, "first", proof)
    for _ in range(2):
        assert voter.apply_step(deliver_from(device, "third", EXCLUSIVE)) == deposit
        assert deliver_from(device, "first", proof).needs_agreement
        deliver_from(device, "second", proof)
        assert device.deposit_proof.is_sole_ballot


def test_proof_survives_a_queue_and_the_heartbeats_after_its_repetition(ledger, voter):
    device = voter.load_device()
    device.handle_frame(encode(create_certificate(ledger.election)))
    deposit = voter.apply_step(device.handle_frame(encode(frames.DepositRequest(False))))
    proof = frames.Deposited(record_test_deposits(ledger, deposit))
    device.handle_frame(encode(proof))
    device.build_hello(0)
    for frame in replace(LOBBY_HEARTBEAT, reason=frames.WaitReason.QUEUED), proof, LOBBY_HEARTBEAT:
        deliver_from(device, "second", frame)
        assert device.deposit_proof is not None


@pytest.mark.parametrize("is_own_seat", [True, False])
def test_seat_of_another_device_may_count_instead(ledger, cluster, voter, is_own_seat):
    cluster.collect_deals()
    ledger.open_cluster(range(10), cluster.cluster_id if is_own_seat else None)
    assert deposit_and_prove(voter)[0].deposit_proof.is_sole_ballot == is_own_seat


def test_entry_that_does_not_record_the_voter_is_no_proof(ledger, voter):
    deposit = voter.deliver_frame(EXCLUSIVE)
    other = create_test_deposit(ledger.election, ledger.state.election_key, 11)
    with pytest.raises(VerificationError, match="no deposit of voter 0"):
        voter.deliver_frame(frames.Deposited(record_test_deposits(ledger, other)))
    ledger.count_ballots(range(10))
    with pytest.raises(VerificationError, match=r"skipped .* counted"):
        voter.deliver_frame(frames.Deposited(record_test_deposits(ledger, deposit)))


def test_depositor_is_refused_only_once_the_election_is_closed(ledger, voter):
    voter.deliver_frame(EXCLUSIVE)
    device = voter.load_device()
    with pytest.raises(VerificationError, match="after the deposit"):
        deliver_from(device, "first", frames.Refused(frames.RefusalReason.INVALID_BALLOT))
    ledger.end_grace()
    refusal = frames.Refused(frames.RefusalReason.CLOSED, ledger.prove_entry(len(ledger.log) - 1))
    assert [deliver_from(device, name, refusal).result for name in "abcd"] == [None] * 4
    ledger.close_election()
    refusal = replace(refusal, entry=ledger.prove_entry(len(ledger.log) - 1))
    assert deliver_from(device, "first", refusal).result is None
    assert deliver_from(device, "second", refusal).result.reason == "closed"


def test_new_device_learns_of_the_deposit_after_the_grace(ledger, voter):
    entry = record_test_deposits(ledger, voter.deliver_frame(EXCLUSIVE))
    ledger.end_grace()
    grace_entry = ledger.prove_entry(len(ledger.log) - 1)
    welcome = create_welcome(ledger, deposit_entry=entry, grace_entry=grace_entry)
    device = LocalVoter(ledger, 0).load_device()
    assert deliver_from(device, "first", welcome).needs_agreement
    device.gateway_name = "second"
    device.handle_look_up(encode(welcome))
    assert deliver_from(device, "first", welcome).result is None
    assert device.status.refusal is None
    assert not device.deposit_proof.is_sole_ballot


def get_named_digests(device):
    return frames.decode_device_frame(device.build_hello(0)).deposit_digests


def record_foreign_deposit(ledger, age_ms):
    """Return the digest of a deposit of voter 0 from another device, and the frame of its proof."""
    deposit = create_test_deposit(ledger.election, ledger.state.election_key, 0)
    digest = compute_deposit_digest(ledger.manifest.digest, deposit.public)
    return digest, frames.Deposited(record_test_deposits(ledger, deposit), age_ms)


@pytest.mark.parametrize(
    ("wall_time_s", "timer_s", "is_named"),
    [(9, 9, True), (11, 11, False), (11, 1, False), (-3600, 11, False)],
    ids=["later cast", "earlier cast", "sleep", "clock set back"],
)
def test_cast_names_only_a_deposit_that_is_older(ledger, voter, wall_time_s, timer_s, is_named):
    digest, proof = record_foreign_deposit(ledger, age_ms=10_000)
    device = voter.load_device()
    device.timer_clock = lambda: 0.0
    device.cast(1)
    voter.wall_time_s += wall_time_s
    device.timer_clock = lambda: timer_s
    voter.apply_step(device.handle_frame(encode(proof)))
    assert get_named_digests(voter.load_device()) == ((digest,) if is_named else ())


def test_resumed_cast_names_no_further_deposit(ledger, voter):
    _, proof = record_foreign_deposit(ledger, age_ms=60_000)
    device = voter.load_device()
    device.cast(None)
    device.handle_frame(encode(proof))
    assert get_named_digests(device) == ()


def test_cast_names_no_deposit_that_a_gateway_lacked_after_its_start(ledger, voter):
    """A sleep during which the clock is set back leaves no trace in either clock."""
    _, proof = record_foreign_deposit(ledger, age_ms=60_000)
    device = voter.load_device()
    device.cast(1)
    device.build_hello(0)
    for frame in LOBBY_HEARTBEAT, proof:
        device.handle_frame(encode(frame))
    assert get_named_digests(device) == ()


def create_listing_request(ledger, deposit):
    digest = compute_deposit_digest(ledger.manifest.digest, deposit.public)
    return replace(EXCLUSIVE, listed_deposit=frames.ListedDeposit(digest, 0))


@pytest.mark.parametrize("has_timed_out", [False, True])
@pytest.mark.parametrize("choice", [0, 1])
def test_proven_deposit_is_sent_again_only_while_the_ledger_lists_it(
    ledger, voter, choice, has_timed_out
):
    """K709: the next cast erased it."""
    device, _ = deposit_and_prove(voter)
    deposit = decode_device_state(voter.state).deposit
    if has_timed_out:
        voter.apply_step(device.end_cast())
    voter.cast_ballot(choice)
    assert voter.deliver_frame(create_listing_request(ledger, deposit)) == deposit
    assert voter.deliver_frame(EXCLUSIVE).public.join == voter.join != deposit.public.join
    voter.cast_ballot(1 - choice)
    assert voter.deliver_frame(create_listing_request(ledger, deposit)) == deposit


def test_proven_deposit_replaces_an_unrecorded_earlier_one(ledger, voter):
    voter.deliver_frame(EXCLUSIVE)
    voter.cast_ballot(1)
    deposit_and_prove(voter)
    deposit = decode_device_state(voter.state).deposit
    voter.cast_ballot(0)
    assert voter.deliver_frame(create_listing_request(ledger, deposit)) == deposit


@pytest.mark.parametrize("is_casting", [False, True])
@pytest.mark.parametrize("ending", ["receipt", "close"])
def test_deposits_are_erased_once_no_set_can_count_them(ledger, voter, ending, is_casting):
    voter.deliver_frame(create_fallback_request(voter))
    voter.cast_ballot(1)
    voter.deliver_frame(create_fallback_request(voter))
    device = voter.load_device()
    if not is_casting:
        voter.apply_step(device.end_cast())
    assert decode_device_state(voter.state).earlier_deposit is not None
    if ending == "receipt":
        ledger.count_ballots(range(10))
        frame = frames.Counted(create_receipt(ledger, 0))
    else:
        ledger.end_grace()
        ledger.close_election()
        frame = frames.Refused(frames.RefusalReason.CLOSED, ledger.prove_entry(len(ledger.log) - 1))
    for name in "first", "second":
        voter.apply_step(deliver_from(device, name, frame))
    state = decode_device_state(voter.state)
    assert (state.deposit, state.earlier_deposit) == (None, None)
