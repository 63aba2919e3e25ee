"""A member and a server send well-formed requests with valid identifiers of the wrong kind.

The simulated runtime lets any exception of a timer or a job's callback fail the test.
RUVERA_IDENTIFIER_SEEDS=100-200 runs other seeds.
"""

import logging
import os
from collections import defaultdict, deque
from random import Random

import pytest
from msgspec import structs

from ruvera.consensus.messages import Submit
from ruvera.election import entries
from ruvera.node.gateway.reserve_certifier import ReserveCertifier
from ruvera.node.reserve_prover import ReserveProver
from ruvera.protocol import frames
from ruvera.serialization import Record
from tests.simulation.harness.election import ROLL_SIZE, SimulatedElection
from tests.simulation.harness.gateways import RawDevice
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.scenarios import add_voters, reserve_voters
from tests.support.ledgers import add_signature

FIRST_SEED, END_SEED = map(int, os.environ.get("RUVERA_IDENTIFIER_SEEDS", "0-2").split("-"))
SENDER = 4
MEMBERS = range(400, 420)
# A repetition after these delays finds the caches that the first request has filled.
REPETITION_DELAYS_S = (0, 0.05, 3)


class ElectionWithSender(SimulatedElection):
    malicious_servers = frozenset([SENDER])


def count_set(election):
    """Run until a set is counted, and return its ID."""
    election.start_trustees()
    # Without a proof of the reserve, a device deposits exclusively.
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ReserveProver, "_may_sign", lambda *_: False)
        patch.setattr(ReserveCertifier, "get_certificate", lambda _: b"")
        for voter in range(300, 312):
            election.add_devices(1, voter_index=voter, rtt_ms=10)
        election.world.run_for(5)
    election.wait_until(election.list_set_voters, 200, "a counted set")
    election.world.run_for(15)  # The servers encode its segment.
    set_ids = [
        item.subtotal.cluster_id for item in list_entries(election, entries.SubtotalCommitted)
    ]
    return next(filter(election.get_state().deposits.is_set, set_ids))


def send_hello(election, voter, gateway, cluster_id):
    hello = election.create_hello(voter, gateway=gateway)
    return RawDevice(election, gateway, structs.replace(hello, cluster_id=cluster_id))


class IdentifierSender:
    """Repeats the observed messages and frames, with values that it draws from the ledger."""

    def __init__(self, election, seed):
        self.sent_types = set()
        self._election = election
        self._rng = Random(seed)
        self._samples = defaultdict(lambda: deque(maxlen=5))
        self._identifiers = []
        election.world.message_filters.append(lambda *item: self._record_sample(item[-1]))
        election.frame_observers.append(lambda _socket, frame: self._record_sample(frame))

    def read_identifiers(self):
        """Keep one group for each kind, so that the rare kinds are drawn as often."""
        election, state = self._election, self._election.get_state()
        subtotals = [item.subtotal for item in list_entries(election, entries.SubtotalCommitted)]
        groups = [
            [item.cluster_id for item in subtotals if state.deposits.is_set(item.cluster_id)],
            [item.cluster_id for item in subtotals],
            [item.draft_digest for item in subtotals],
            [item.cluster_id for item in list_entries(election, entries.ClusterAborted)],
            list(state.open_clusters),
            list(state.deposits.open_sets),
        ]
        self._identifiers = [group for group in groups if group]

    def send_message(self):
        message = self._draw_sample(lambda item: item.__module__.startswith("ruvera.node"))
        self._send_repeatedly(self._replace_values(message))

    def send_entry(self):
        entry_type = self._rng.choice(
            [entries.ClusterOpened, entries.ClusterAborted, entries.SubtotalCommitted]
        )
        entry = self._replace_values(self._rng.choice(list_entries(self._election, entry_type)))
        if isinstance(entry, entries.ClusterOpened):
            entry = structs.replace(entry, coordinator=SENDER)
            entry = add_signature(self._election.configuration, entry, SENDER)
        self._send_repeatedly(Submit(entries.encode_entry(entry)))

    def send_frames(self):
        voter, gateway = self._rng.choice(MEMBERS), self._rng.randrange(SENDER)
        cluster_id = self._draw_identifier()
        reply = self._draw_sample(lambda item: issubclass(item, frames.ClusterReply))
        reply = structs.replace(reply, cluster_id=cluster_id)
        self.sent_types.add(type(reply))

        def connect_device():
            send_hello(self._election, voter, gateway, cluster_id).send_frame(reply)

        for delay_s in REPETITION_DELAYS_S:
            self._election.world.schedule(delay_s, connect_device)

    def _record_sample(self, message):
        self._samples[type(message)].append(message)
        return True

    def _draw_sample(self, is_eligible):
        message_type = self._rng.choice([item for item in self._samples if is_eligible(item)])
        return self._rng.choice(self._samples[message_type])

    def _draw_identifier(self):
        return self._rng.choice(self._rng.choice(self._identifiers))

    def _replace_values(self, record):
        changes = {}
        for name, value in structs.asdict(record).items():
            if isinstance(value, Record):
                changes[name] = self._replace_values(value)
            elif name in ("cluster_id", "set_id", "draft_digest", "digest", "root", "nonce"):
                changes[name] = self._draw_identifier()
            elif name in ("voter_index", "first_ordinal", "index"):
                changes[name] = self._rng.choice([0, 1, 300, ROLL_SIZE - 1, ROLL_SIZE])
        kept_changes = {name: changes[name] for name in changes if self._rng.random() < 0.7}
        return structs.replace(record, **kept_changes)

    def _send_repeatedly(self, message):
        self.sent_types.add(type(message))
        runtime = self._election.world.hosts[SENDER].runtime
        for delay_s in REPETITION_DELAYS_S:
            runtime.schedule(delay_s, runtime.broadcast, range(SENDER), message)


def test_hello_that_names_a_counted_set_stops_no_server(election):
    set_id = count_set(election)
    for _ in range(2):
        devices = [send_hello(election, MEMBERS[0], server, set_id) for server in range(5)]
        election.world.run_for(8)
    received = [frame for device in devices for frame in device.received]
    assert received
    assert not any(isinstance(frame, frames.Excluded) for frame in received)
    assert not any("malformed" in error for error in election.world.rejected_messages)


@pytest.mark.parametrize("seed", range(FIRST_SEED, END_SEED))
def test_identifiers_from_the_ledger_raise_in_no_deferred_callback(seed, caplog):
    with ElectionWithSender(seed, 5, grace_s=30) as election:
        sender = IdentifierSender(election, seed)
        election.wait_until_open()
        reserve_voters(election, range(200, 212))
        election.wait_for_devices(add_voters(election, 20))
        count_set(election)
        for _ in range(3):
            devices = add_voters(election, 20, spread_s=3)
            for _ in range(40):
                sender.read_identifiers()
                for _ in range(5):
                    sender.send_message()
                sender.send_entry()
                sender.send_frames()
                election.world.run_for(0.2)
        election.world.run_for(30)
        assert len(sender.sent_types) >= 20
        assert all(device.has_receipt or device.deposit_s for device in devices)
    assert [item.message for item in caplog.records if item.levelno >= logging.ERROR] == []
