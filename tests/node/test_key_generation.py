import pytest
from msgspec.structs import replace

from ruvera.consensus.messages import Submit
from ruvera.crypto.group import (
    ORDER,
    decode_points,
    decode_scalars,
    encode_points,
    encode_scalars,
    multiply_base,
)
from ruvera.crypto.threshold import combine_dealings, create_dealing, prove_key_share
from ruvera.election.entries import KeyDealt, KeyShareConfirmed, compute_key_context, decode_entry
from ruvera.ledger.state import Phase
from ruvera.node.lifecycle import key_generation
from ruvera.node.lifecycle.key_share_repair import (
    KeyShareReply,
    KeyShareRequest,
    create_accusations,
)
from ruvera.runtime import call_periodically
from tests.node.lifecycle_deployment import LifecycleDeployment
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder, corrupt_key_share


@pytest.mark.parametrize("server_count", [1, 2, 3, 4, 5, 25])
def test_every_server_reports_the_same_result(server_count):
    deployment = LifecycleDeployment(server_count, close_s=10)
    deployment.wait_for_phase(Phase.OPEN)
    deployment.count_ballots(range(10), yes_count=3)
    deployment.count_ballots(range(10, 25), yes_count=15)
    deployment.wait_for_phase(Phase.DECRYPTED)
    assert deployment.get_distinct_counts() == {(7, 18)}
    assert (
        len(deployment.list_entries(KeyDealt)) == deployment.election.manifest.decryption_threshold
    )


@pytest.mark.parametrize("server_count", [3, 4, 8, 12])
def test_election_opens_without_the_largest_region(server_count):
    deployment = LifecycleDeployment(server_count, close_s=1000)
    deployment.wait_until_ready()
    assert not deployment.wait_for_leader().state.confirmed_servers
    for host in deployment.hosts[::4]:
        host.crash()
    deployment.wait_for_phase(Phase.OPEN)
    deployment.hosts[0].start()
    deployment.wait_for_phase(Phase.OPEN)
    state = deployment.wait_for_leader().state
    deployment.world.run_until(lambda: 0 in state.confirmed_servers, timeout_s=5)


@pytest.mark.parametrize("does_return", [True, False])
def test_opening_waits_for_every_server_until_a_minute_before_the_opening_time(does_return):
    deployment = LifecycleDeployment(5, open_s=120, close_s=1000)
    deployment.wait_until_ready()
    deployment.hosts[4].crash()
    deployment.list_hosts_from_leader()[0].clock_offset_s = 500
    deployment.run_until_time(30 if does_return else 59)
    assert "4 of 5 servers" in deployment.wait_for_leader().key_generation.describe_blocker()
    if does_return:
        deployment.hosts[4].start()
    deployment.wait_for_phase(Phase.OPEN, timeout_s=5)


def test_blocker_names_no_absent_server_once_all_have_confirmed():
    deployment = LifecycleDeployment(3, close_s=1000)
    deployment.wait_until_ready()
    leader = deployment.wait_for_leader()
    deployment.world.run_until(lambda: len(leader.state.confirmed_servers) == 3, timeout_s=30)
    assert "all servers have confirmed" in leader.key_generation.describe_blocker()


def test_bare_quorum_does_not_open_and_names_the_blocker():
    deployment = LifecycleDeployment(9, close_s=1000)
    deployment.wait_until_ready()
    for host in deployment.hosts[:3]:
        host.crash()
    deployment.world.run_for(20)
    blocker = deployment.wait_for_leader().key_generation.describe_blocker()
    assert "6 of the 7 required servers" in blocker
    for host in deployment.hosts[:1]:
        host.start()
    deployment.wait_for_phase(Phase.OPEN)
    assert deployment.wait_for_leader().key_generation.describe_blocker() is None


def test_dealers_of_invalid_shares_are_replaced(monkeypatch):
    deployment = LifecycleDeployment(5, close_s=1000)
    digest = deployment.election.manifest.digest
    faulty_contexts = [compute_key_context(digest, dealer) for dealer in (0, 1)]

    def create_faulty_dealing(context, *arguments):
        dealing = create_dealing(context, *arguments)
        return corrupt_key_share(dealing, 4) if context in faulty_contexts else dealing

    monkeypatch.setattr(key_generation, "create_dealing", create_faulty_dealing)
    deployment.wait_for_phase(Phase.OPEN)
    for server in deployment.world.list_programs():
        assert sorted(server.state.dealings) == [2, 3, 4]
        assert server.key_generation.get_key_share() is not None


def create_forging_dealing(ledger, dealer, victim, forged_share):
    """Return the last dealing, after which `forged_share` matches the key of `victim`."""
    dealing = ledger.create_dealing(dealer)
    joint_key = combine_dealings((*ledger.state.dealings.values(), dealing))
    offset = multiply_base(forged_share) - joint_key.get_verification_key(victim)
    commitments = decode_points(dealing.commitments, ledger.manifest.decryption_threshold)
    commitments[1] += offset * pow(victim + 1, -1, ORDER)
    return replace(dealing, commitments=encode_points(commitments))


def test_server_accuses_a_dealer_that_forged_its_confirmation(monkeypatch):
    deployment, dealer, victim = LifecycleDeployment(5, close_s=1000), 2, 3
    for host in deployment.hosts:
        monkeypatch.setattr(host.program.key_generation, "_submit_dealing", lambda: None)
        if host.index != victim:
            monkeypatch.setattr(host.program.key_generation, "_submit_response", lambda: None)
    ledger = LedgerBuilder(deployment.election)
    for index in range(dealer):
        ledger.append_dealing(index)
    ledger.append_dealing(dealer, create_forging_dealing(ledger, dealer, victim, forged_share=7))
    proof = prove_key_share(ledger.get_proof_context(victim), 7, ledger.rng)
    assert ledger.append_entry(KeyShareConfirmed(victim, proof)).is_accepted
    deployment.commit_entries(*(decode_entry(payload) for payload, _ in ledger.log))
    deployment.world.run_for(5)
    assert deployment.wait_for_leader().state.disqualified_dealers == {dealer}
    monkeypatch.undo()
    deployment.wait_for_phase(Phase.OPEN)


def open_without_last_server(deployment, monkeypatch, offsets_by_dealer):
    """Open while the last server is down. Each dealer adds its offsets to the receivers' shares."""
    manifest = deployment.election.manifest
    offsets = {
        compute_key_context(manifest.digest, i): item for i, item in offsets_by_dealer.items()
    }

    def create_faulty_dealing(context, *arguments):
        dealing = create_dealing(context, *arguments)
        shares = decode_scalars(dealing.encrypted_shares, manifest.server_count)
        shares = [share + offsets.get(context, {}).get(i, 0) for i, share in enumerate(shares)]
        return replace(dealing, encrypted_shares=encode_scalars(shares))

    monkeypatch.setattr(key_generation, "create_dealing", create_faulty_dealing)
    deployment.wait_until_ready()
    victim = deployment.hosts[-1]
    victim.crash()
    deployment.wait_for_phase(Phase.OPEN)
    assert offsets_by_dealer.keys() <= deployment.wait_for_leader().state.dealings.keys()
    victim.start()
    deployment.wait_for_phase(Phase.OPEN)
    deployment.world.run_for(10)
    return victim


@pytest.mark.parametrize(
    ("server_count", "offsets_by_dealer"),
    [(5, {0: {4: 1}}), (9, {0: dict.fromkeys(range(9), 1), 1: dict.fromkeys(range(8), -1)})],
    ids=["one_dealer", "errors_cancel_for_the_others"],
)
def test_server_that_was_down_until_the_opening_has_a_valid_key_share(
    monkeypatch, server_count, offsets_by_dealer
):
    deployment = LifecycleDeployment(server_count, close_s=1000)
    victim = open_without_last_server(deployment, monkeypatch, offsets_by_dealer)
    assert victim.index in deployment.wait_for_leader().state.confirmed_servers


def test_repaired_key_share_survives_a_restart_and_decrypts(monkeypatch):
    deployment = LifecycleDeployment(5, close_s=60)
    victim = open_without_last_server(deployment, monkeypatch, {0: {4: 1}})
    deployment.count_ballots(range(10), yes_count=4)
    deployment.world.message_filters.append(lambda _s, _r, item: type(item) is not KeyShareReply)
    victim.crash()
    victim.start()
    for host in deployment.hosts[:2]:
        host.program.key_generation.get_key_share = lambda: None
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=120)
    assert deployment.get_distinct_counts() == {(6, 4)}


def test_only_an_accuser_gets_shares_and_only_those_of_a_proved_dealer(monkeypatch):
    deployment, replies = LifecycleDeployment(5, close_s=1000), []
    victim = open_without_last_server(deployment, monkeypatch, {0: {4: 1}})
    [accusation] = create_accusations(victim.program.context)

    def record_reply(_sender, _receiver, message):
        if isinstance(message, KeyShareReply):
            replies.append(message)
        return True

    deployment.world.message_filters.append(record_reply)
    for sender, accusations, expected_count in [
        (4, (), 0),
        (4, (replace(accusation, dealer=1),), 0),
        (4, (replace(accusation, dealer=4),), 0),
        (4, (accusation, replace(accusation, dealer=1)), 0),
        (3, (accusation,), 0),
        (3, (replace(accusation, accuser=3),), 0),
        (4, (accusation,), 1),
    ]:
        deployment.hosts[sender].runtime.send(2, KeyShareRequest(accusations))
        deployment.world.run_for(2)
        assert len(replies) == expected_count


def test_repair_ignores_a_wrong_value(monkeypatch):
    deployment = LifecycleDeployment(5, close_s=1000)
    runtime = deployment.hosts[0].runtime
    call_periodically(runtime, 0.001, lambda: runtime.send(4, KeyShareReply(bytes(32), None)))
    victim = open_without_last_server(deployment, monkeypatch, {0: {4: 1}})
    assert victim.index in deployment.wait_for_leader().state.confirmed_servers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K33: the last dealer sees the key")
def test_last_dealer_cannot_choose_a_bit_of_the_election_key():
    last_bits = set()
    for seed in range(16):
        ledger = LedgerBuilder(create_test_election(5, 10))
        ledger.rng.seed(seed)
        for dealer in range(2):
            ledger.append_dealing(dealer)
        while True:
            dealing = ledger.create_dealing(2)
            key = combine_dealings((*ledger.state.dealings.values(), dealing)).public_key
            if key.encode()[-1] % 2 == 0:
                break
        ledger.append_dealing(2, dealing)
        last_bits.add(ledger.state.get_joint_key().public_key.encode()[-1] % 2)
    assert last_bits == {0, 1}


@pytest.mark.parametrize(
    "is_attacked",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=TimeoutError, reason="K33: a leader may merely be slow"
            ),
        ),
    ],
)
def test_leader_cannot_delay_the_election_key(is_attacked):
    deployment = LifecycleDeployment(5, close_s=1000)
    leader = deployment.wait_for_leader().context.runtime.server_index
    if is_attacked:
        deployment.world.message_filters.append(
            lambda _sender, receiver, message: receiver != leader or type(message) is not Submit
        )
    deployment.wait_for_phase(Phase.OPEN, timeout_s=10)


def test_wiped_servers_recover_their_shares_from_the_log():
    deployment = LifecycleDeployment(5, close_s=30)
    deployment.wait_for_phase(Phase.OPEN)
    deployment.count_ballots(range(10), yes_count=4)
    for host in deployment.hosts[:3]:
        host.wipe_disk()
        host.start()
        deployment.world.run_until(lambda host=host: host.program.replica.is_live, 20)
    assert deployment.wait_for_leader().state.phase is Phase.OPEN
    deployment.hosts[4].crash()
    deployment.hosts[3].program.key_generation.get_key_share = lambda: None
    deployment.wait_for_phase(Phase.DECRYPTED)
    assert deployment.get_distinct_counts() == {(6, 4)}


def inject_random_fault(deployment):
    """Crash, wipe, pause or isolate the leader or a random server, then let it recover."""
    rng, world = deployment.rng, deployment.world
    world.run_for(rng.uniform(0, 0.5))
    leader_index = deployment.wait_for_leader().context.runtime.server_index
    host = rng.choice([deployment.hosts[leader_index], rng.choice(deployment.hosts)])
    faults = [host.crash, host.wipe_disk, host.pause, lambda: world.isolate_servers([host.index])]
    rng.choice(faults)()
    world.run_for(rng.uniform(0, 3))
    host.resume()
    host.start()
    world.heal_partitions()
    deployment.wait_until_ready()


@pytest.mark.parametrize("seed", range(12))
def test_result_is_exact_under_faults_during_key_generation_and_close(seed):
    deployment = LifecycleDeployment([3, 4, 5, 9][seed % 4], seed, close_s=40)
    world = deployment.world
    for host in deployment.hosts:
        host.clock_offset_s = deployment.rng.uniform(-1, 1)
    deployment.wait_until_ready()
    world.conditions.loss_probability = 0.05
    for _ in range(2):
        inject_random_fault(deployment)
    deployment.wait_for_phase(Phase.OPEN)
    # The test submits its own entries once, so they need a reliable network.
    world.conditions.loss_probability = 0
    deployment.run_until_time(35)
    deployment.count_ballots(range(12), yes_count=5)
    world.conditions.loss_probability = 0.05
    deployment.run_until_time(deployment.rng.uniform(42, 45))
    for _ in range(2):
        inject_random_fault(deployment)
    deployment.wait_for_phase(Phase.DECRYPTED)
    assert deployment.get_distinct_counts() == {(7, 5)}
