"""The production mirror on the simulated clock, network and disk."""

import asyncio
from contextlib import contextmanager
from random import Random

from ruvera.api.mirror_messages import LEDGER_POLL_TIMEOUT_S
from ruvera.errors import VerificationError
from ruvera.trustee.http_network import DEMAND_TIMEOUT_S
from ruvera.trustee.mirror import Mirror
from tests.simulation.harness.event_loop import VirtualEventLoop
from tests.simulation.harness.world import Host, SimulatedRuntime, SimulatedStorage


class SimulatedMirrorNetwork:
    """Implements MirrorNetwork with direct calls, as the routes make them, after a delay."""

    def __init__(self, world, manifest):
        self.unreachable_servers = set()
        # By server index: `rewrite(method_name, response)` returns what that server sends instead.
        self.rewrites = {}
        self._world = world
        self._manifest = manifest

    async def fetch_slice(self, server, start):
        node = await self._connect(server, requires_readiness=True)
        replica, end_s = node.context.replica, self._world.now_s + LEDGER_POLL_TIMEOUT_S
        while replica.committed_size == start and self._world.now_s < end_s:
            await asyncio.sleep(0.05)
        return await self._respond(node, "fetch_slice", replica.mirror_transfer.build_slice(start))

    async def fetch_evidence(self, server, ledger_indexes):
        node = await self._connect(server, requires_readiness=True)
        items = node.mirror_service.read_evidence(ledger_indexes)
        return await self._respond(node, "fetch_evidence", items)

    async def fetch_demand(self, server, token):
        node = await self._connect(server)
        return await self._respond(node, "fetch_demand", node.mirror_service.handle_contact(token))

    async def send_upload(self, server, upload):
        node = await self._connect(server)
        try:
            demand = node.mirror_service.handle_upload(upload)
        except VerificationError as error:
            raise ConnectionError(str(error)) from error
        return await self._respond(node, "send_upload", demand)

    async def report_checkpoint(self, checkpoint):
        statuses = []
        for server in self._manifest.servers:
            results = asyncio.Queue()
            try:
                node = await self._connect(server, requires_readiness=True)
                node.lifecycle.rollback_reporter.report_checkpoint(checkpoint, results.put_nowait)
                statuses.append(await asyncio.wait_for(results.get(), DEMAND_TIMEOUT_S))
            except OSError:
                continue
            if statuses[-1] and statuses.count(statuses[-1]) > self._manifest.fault_limit:
                return statuses[-1]
        raise ConnectionError("too few servers agree")

    async def _connect(self, server, requires_readiness=False):
        host = self._world.hosts[self._manifest.servers.index(server)]
        await self._wait_for_delivery()
        if host.index in self.unreachable_servers or (host.runtime and not host.is_running):
            await asyncio.sleep(DEMAND_TIMEOUT_S)
            raise TimeoutError
        replica = host.program and host.program.context.replica
        if not replica or replica.is_replaying or (requires_readiness and not replica.is_ready):
            raise ConnectionRefusedError
        return host.program

    async def _respond(self, node, method_name, response):
        if self._world.hosts[node.context.runtime.server_index].program is not node:
            raise ConnectionResetError
        await self._wait_for_delivery()
        rewrite = self.rewrites.get(node.context.runtime.server_index)
        return rewrite(method_name, response) if rewrite else response

    async def _wait_for_delivery(self):
        await asyncio.sleep(self._world.conditions.remote_delay_s * (1 + self._world.rng.random()))


class SimulatedMirror:
    """A machine that runs a mirror until the context exits. It is its own MirrorListener."""

    def __init__(self, world, manifest):
        self.host = Host(world, index=-1, region=0)
        self.network = SimulatedMirrorNetwork(world, manifest)
        self.mirror = None
        self.entry_times_s = {}  # by ledger index, since the last load
        self._world, self._manifest = world, manifest
        self._loop = VirtualEventLoop(world)

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_exception):
        self.crash()
        self._loop.close()

    def start(self):
        host = self.host
        host.runtime = SimulatedRuntime(host)
        host.storage = SimulatedStorage(host.runtime, host.disk)
        rng = Random(self._world.rng.getrandbits(64))
        self._task = self._loop.create_task(self._create_service(host.storage, rng).run_forever())
        self._task.add_done_callback(lambda task: task.cancelled() or task.result())

    def _create_service(self, storage, rng):
        self.mirror = Mirror(self._manifest, storage, self.network, rng, [self])
        return self.mirror

    def crash(self):
        """Stop at once, and lose the unsynced writes."""
        self.host.crash()
        self._task.cancel()

    def handle_load(self, ledger):
        self._next_index, self.entry_times_s = ledger.state.size, {}

    def handle_entry(self, index, _entry, _verdict):
        assert index >= self._next_index
        self._next_index, self.entry_times_s[index] = index + 1, self._world.now_s

    def wait_until_current(self, timeout_s=30, requires_evidence=True):
        """Run until the copy has a live server's present commit and evidence, and is known."""
        replicas = [program.context.replica for program in self._world.list_programs()]
        checkpoint = max((r.checkpoint for r in replicas if r.is_live), key=lambda c: c.size)

        def is_current():
            if not self.mirror.is_loaded:
                return False
            log, status = self.mirror.ledger.log, self.mirror.get_status()
            return (
                self._next_index >= checkpoint.size
                and log.has_prefix(checkpoint.size, checkpoint.root)
                and not (requires_evidence and status.missing_evidence_count)
                and status.reachable_server_count
            )

        self._world.run_until(is_current, timeout_s)


@contextmanager
def check_mirror(election):
    """Run a mirror that crashes and loses its disk. It must end on the servers' branch."""
    world, rng = election.world, Random(election.rng.getrandbits(64))

    def restart_mirror():
        if rng.random() < 0.2:
            mirror.host.wipe_disk()
        mirror.start()
        world.schedule(rng.expovariate(1 / 60), crash_mirror)

    def crash_mirror():
        if not is_finished:
            mirror.crash()
            world.schedule(rng.expovariate(1 / 5), restart_mirror)

    with SimulatedMirror(world, election.manifest) as mirror:
        is_finished = False
        world.schedule(rng.expovariate(1 / 20), crash_mirror)
        yield
        is_finished = True
        election.wait_until(
            lambda: (
                mirror.host.runtime
                and any(node.context.replica.is_live for node in election.list_honest_nodes())
            ),
            120,
            "running mirror and live ledger",
        )
        mirror.wait_until_current(120, requires_evidence=False)
        assert not mirror.mirror.get_status().is_stopped
