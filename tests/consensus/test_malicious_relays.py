"""Relays that keep their groups' acknowledgements arriving cannot cut those groups off."""

import pytest

from ruvera.consensus.liveness import MAX_LAG_S, SILENCE_TIMEOUT_S
from ruvera.consensus.messages import AcknowledgementBatch, Append, RelayRequest
from ruvera.runtime import call_periodically
from tests.support.replicas import start_cluster

SAMPLE_INTERVAL_S = 0.5
USUAL_COMMIT_S = 0.16


def delay_rounds(runtime, context, relay, max_delay_s=1.1 * MAX_LAG_S):
    """Raise the delay so gradually that the group's acknowledgements never pause."""
    forward_request, delay_s, previous_s = relay.forward_request, 0.0, 0.0

    def forward_late(request):
        nonlocal delay_s, previous_s
        interval_s, previous_s = runtime.get_monotonic_s() - previous_s, runtime.get_monotonic_s()
        is_still_relay = interval_s < SILENCE_TIMEOUT_S
        delay_s = min(delay_s + 0.8 * interval_s, max_delay_s) if is_still_relay else 0.1
        runtime.call_later(delay_s, lambda: forward_request(request))

    relay.forward_request = forward_late


def replay_acknowledgements(runtime, context, relay):
    """Forward rounds until the group has acknowledged one, and then only repeat those replies."""
    forward_request, items = relay.forward_request, {}

    def send_items():
        runtime.send(context.term_owner, AcknowledgementBatch(context.term, tuple(items.values())))

    relay.add_acknowledgement = lambda sender, batch: items.update({sender: batch.items[0]})
    relay.forward_request = lambda request: None if items else forward_request(request)
    call_periodically(runtime, 0.1, lambda: send_items() if items else None)
    context.term_listeners.append(items.clear)


def acknowledge_directly(context):
    """Reply to the leader at once, so that it keeps this server as the relay."""
    acknowledge_append = context.acknowledge_append
    context.acknowledge_append = lambda _, append: acknowledge_append(context.term_owner, append)


def delay_rounds_steadily(runtime, context, relay):
    """Like `delay_rounds`, but stay below the lag at which the leader bypasses the relay."""
    delay_rounds(runtime, context, relay, max_delay_s=0.9 * MAX_LAG_S)


def drop_rounds(runtime, context, relay):
    relay.forward_request = lambda request: None


def start_cluster_with_malicious_relays(server_count, seed, start_attack):
    """Return a cluster in which one follower of each region runs `start_attack`."""
    cluster = start_cluster(server_count, seed)
    regions = {cluster.manifest.servers[index].region: index for index in cluster.list_followers()}
    for index in regions.values():
        context = cluster.get_context(index)
        acknowledge_directly(context)
        start_attack(context.runtime, context, cluster.get_replica(index)._relay)
    return cluster


@pytest.mark.parametrize("start_attack", [delay_rounds, replay_acknowledgements])
def test_one_malicious_relay_in_each_region_leaves_the_honest_servers_live(start_attack):
    cluster = start_cluster_with_malicious_relays(25, 0, start_attack)
    replicas, live_counts = cluster.list_replicas(), []
    for _ in range(80):
        replicas[0].submit(cluster.create_payload())
        cluster.world.run_for(SAMPLE_INTERVAL_S)
        live_counts.append(sum(replica.is_live for replica in replicas))
    assert sum(live_counts) >= 0.9 * len(replicas) * len(live_counts)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    "start_attack", [delay_rounds_steadily, replay_acknowledgements, drop_rounds]
)
def test_malicious_relays_delay_few_rounds_and_depose_no_leader(start_attack, seed):
    cluster = start_cluster_with_malicious_relays(60, seed, start_attack)
    term, start_s = cluster.get_replica(0).term, cluster.world.now_s
    for _ in range(100):
        cluster.commit_payloads(timeout_s=1)
    assert cluster.world.now_s - start_s < 100 * 2 * USUAL_COMMIT_S
    assert cluster.get_replica(0).term == term


def block_relayed_rounds(cluster, receivers):
    leader = cluster.find_leader()
    cluster.world.message_filters.append(
        lambda sender, receiver, item: (
            receiver not in receivers
            or not (
                isinstance(item, RelayRequest) or (isinstance(item, Append) and sender != leader)
            )
        )
    )


def test_silent_servers_sign_an_overdue_round():
    cluster = start_cluster(25)
    block_relayed_rounds(cluster, cluster.list_followers()[: 26 - cluster.manifest.quorum])
    term = cluster.get_replica(0).term
    for _ in range(5):
        cluster.commit_payloads(timeout_s=2)
    assert cluster.get_replica(0).term == term


def test_busier_half_does_not_relay_and_idle_liars_at_most_double_their_share():
    cluster = start_cluster(60)
    leader = cluster.find_leader()
    region = [index for index in cluster.list_followers() if index % 4 == (leader + 1) % 4]
    liars, busiest = region[:2], region[-5:]
    loads = {index: 0.5 + index / 200 for index in cluster.indexes} | dict.fromkeys(liars, 0.0)
    cluster.get_replica(leader).set_load_source(loads.__getitem__)
    requests = cluster.record_messages(RelayRequest)
    cluster.world.run_for(30)
    relays = [receiver for _, receiver, _ in requests if receiver in region]
    assert len(relays) > 100 and not set(relays).intersection(busiest)
    assert sum(map(relays.count, liars)) / len(relays) < 2.5 * len(liars) / len(region)
