import pytest
from msgspec.structs import replace

from ruvera.crypto.group import ORDER, decode_points, encode_points, multiply_base
from ruvera.crypto.threshold import combine_dealings, create_dealing, prove_key_share
from ruvera.election.entries import KeyDealt, KeyShareConfirmed, compute_key_context, decode_entry
from ruvera.ledger.state import Phase
from ruvera.node.lifecycle import key_generation
from tests.node.ceremony import Ceremony
from tests.support.ledgers import LedgerBuilder, corrupt_key_share


@pytest.mark.parametrize("server_count", [1, 2, 3, 4, 5, 25])
def test_every_server_reports_the_same_result(server_count):
    ceremony = Ceremony(server_count, close_s=10)
    ceremony.wait_for_phase(Phase.OPEN)
    ceremony.count_ballots(range(10), yes_count=3)
    ceremony.count_ballots(range(10, 25), yes_count=15)
    ceremony.wait_for_phase(Phase.DECRYPTED)
    assert ceremony.get_distinct_counts() == {(7, 18)}
    assert len(ceremony.list_entries(KeyDealt)) == ceremony.election.manifest.majority


@pytest.mark.parametrize("server_count", [3, 4, 8, 12])
def test_election_opens_without_the_largest_region(server_count):
    ceremony = Ceremony(server_count, close_s=1000)
    ceremony.wait_until_ready()
    assert not ceremony.wait_for_leader().state.confirmed_servers
    for host in ceremony.hosts[::4]:
        host.crash()
    ceremony.wait_for_phase(Phase.OPEN)
    ceremony.hosts[0].start()
    ceremony.wait_for_phase(Phase.OPEN)
    state = ceremony.wait_for_leader().state
    ceremony.world.run_until(lambda: 0 in state.confirmed_servers, timeout_s=5)


@pytest.mark.parametrize("does_return", [True, False])
def test_opening_waits_for_every_server_until_a_minute_before_the_opening_time(does_return):
    ceremony = Ceremony(5, open_s=120, close_s=1000)
    ceremony.wait_until_ready()
    ceremony.hosts[4].crash()
    ceremony.list_hosts_from_leader()[0].clock_offset_s = 500
    ceremony.run_until_time(30 if does_return else 59)
    assert "4 of 5 servers" in ceremony.wait_for_leader().key_generation.describe_blocker()
    if does_return:
        ceremony.hosts[4].start()
    ceremony.wait_for_phase(Phase.OPEN, timeout_s=5)


def test_bare_quorum_does_not_open_and_names_the_blocker():
    ceremony = Ceremony(9, close_s=1000)
    ceremony.wait_until_ready()
    for host in ceremony.hosts[:3]:
        host.crash()
    ceremony.world.run_for(20)
    blocker = ceremony.wait_for_leader().key_generation.describe_blocker()
    assert "6 of the 7 required servers" in blocker
    for host in ceremony.hosts[:1]:
        host.start()
    ceremony.wait_for_phase(Phase.OPEN)
    assert ceremony.wait_for_leader().key_generation.describe_blocker() is None


def test_dealers_of_invalid_shares_are_replaced(monkeypatch):
    ceremony = Ceremony(5, close_s=1000)
    digest = ceremony.election.manifest.digest
    faulty_contexts = [compute_key_context(digest, dealer) for dealer in (0, 1)]

    def create_faulty_dealing(context, *arguments):
        dealing = create_dealing(context, *arguments)
        return corrupt_key_share(dealing, 4) if context in faulty_contexts else dealing

    monkeypatch.setattr(key_generation, "create_dealing", create_faulty_dealing)
    ceremony.wait_for_phase(Phase.OPEN)
    for server in ceremony.world.list_programs():
        assert sorted(server.state.dealings) == [2, 3, 4]
        assert server.key_generation.get_key_share() is not None


def create_forging_dealing(ledger, dealer, victim, forged_share):
    """Return the last dealing, after which `forged_share` matches the key of `victim`."""
    dealing = ledger.create_dealing(dealer)
    joint_key = combine_dealings((*ledger.state.dealings.values(), dealing))
    offset = multiply_base(forged_share) - joint_key.get_verification_key(victim)
    commitments = decode_points(dealing.commitments, ledger.manifest.majority)
    commitments[1] += offset * pow(victim + 1, -1, ORDER)
    return replace(dealing, commitments=encode_points(commitments))


def test_server_accuses_a_dealer_that_forged_its_confirmation(monkeypatch):
    ceremony, dealer, victim = Ceremony(5, close_s=1000), 2, 3
    for host in ceremony.hosts:
        monkeypatch.setattr(host.program.key_generation, "_submit_dealing", lambda: None)
        if host.index != victim:
            monkeypatch.setattr(host.program.key_generation, "_submit_response", lambda: None)
    ledger = LedgerBuilder(ceremony.election)
    for index in range(dealer):
        ledger.append_dealing(index)
    ledger.append_dealing(dealer, create_forging_dealing(ledger, dealer, victim, forged_share=7))
    proof = prove_key_share(ledger.get_proof_context(victim), 7, ledger.rng)
    assert ledger.append_entry(KeyShareConfirmed(victim, proof)).is_accepted
    ceremony.commit_entries(*(decode_entry(payload) for payload, _ in ledger.log))
    ceremony.world.run_for(5)
    assert ceremony.wait_for_leader().state.disqualified_dealers == {dealer}
    monkeypatch.undo()
    ceremony.wait_for_phase(Phase.OPEN)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K33: only its receiver can verify a key share"
)
def test_server_that_was_down_until_the_opening_has_a_valid_key_share(monkeypatch):
    ceremony = Ceremony(5, close_s=1000)
    faulty_context = compute_key_context(ceremony.election.manifest.digest, 0)

    def create_faulty_dealing(context, *arguments):
        dealing = create_dealing(context, *arguments)
        return corrupt_key_share(dealing, 4) if context == faulty_context else dealing

    monkeypatch.setattr(key_generation, "create_dealing", create_faulty_dealing)
    ceremony.wait_until_ready()
    ceremony.hosts[4].crash()
    ceremony.wait_for_phase(Phase.OPEN)
    ceremony.hosts[4].start()
    ceremony.wait_for_phase(Phase.OPEN)
    assert ceremony.hosts[4].program.key_generation.get_key_share() is not None


def test_wiped_servers_recover_their_shares_from_the_log():
    ceremony = Ceremony(5, close_s=30)
    ceremony.wait_for_phase(Phase.OPEN)
    ceremony.count_ballots(range(10), yes_count=4)
    for host in ceremony.hosts[:3]:
        host.wipe_disk()
        host.start()
        ceremony.world.run_until(lambda host=host: host.program.replica.is_live, 20)
    assert ceremony.wait_for_leader().state.phase is Phase.OPEN
    ceremony.hosts[4].crash()
    ceremony.hosts[3].program.key_generation.get_key_share = lambda: None
    ceremony.wait_for_phase(Phase.DECRYPTED)
    assert ceremony.get_distinct_counts() == {(6, 4)}


def inject_random_fault(ceremony):
    """Crash, wipe, pause or isolate the leader or a random server, then let it recover."""
    rng, world = ceremony.rng, ceremony.world
    world.run_for(rng.uniform(0, 0.5))
    leader_index = ceremony.wait_for_leader().context.runtime.server_index
    host = rng.choice([ceremony.hosts[leader_index], rng.choice(ceremony.hosts)])
    faults = [host.crash, host.wipe_disk, host.pause, lambda: world.isolate_servers([host.index])]
    rng.choice(faults)()
    world.run_for(rng.uniform(0, 3))
    host.resume()
    host.start()
    world.heal_partitions()
    ceremony.wait_until_ready()


@pytest.mark.parametrize("seed", range(12))
def test_result_is_exact_under_faults_during_key_generation_and_close(seed):
    ceremony = Ceremony([3, 4, 5, 9][seed % 4], seed, close_s=40)
    world = ceremony.world
    for host in ceremony.hosts:
        host.clock_offset_s = ceremony.rng.uniform(-1, 1)
    ceremony.wait_until_ready()
    world.conditions.loss_probability = 0.05
    for _ in range(2):
        inject_random_fault(ceremony)
    ceremony.wait_for_phase(Phase.OPEN)
    # The test submits its own entries once, so they need a reliable network.
    world.conditions.loss_probability = 0
    ceremony.run_until_time(35)
    ceremony.count_ballots(range(12), yes_count=5)
    world.conditions.loss_probability = 0.05
    ceremony.run_until_time(ceremony.rng.uniform(42, 45))
    for _ in range(2):
        inject_random_fault(ceremony)
    ceremony.wait_for_phase(Phase.DECRYPTED)
    assert ceremony.get_distinct_counts() == {(7, 5)}
