"""The production trustee on the simulated clock, network and disk."""

from pathlib import Path
from tempfile import TemporaryDirectory

from ruvera.election.roll import ROLL_FILE
from ruvera.errors import VerificationError
from ruvera.trustee.key_holder import KeyEnvironment
from ruvera.trustee.key_record import KeyRecord
from ruvera.trustee.keys import find_trustee_index
from ruvera.trustee.trustee import Trustee
from tests.simulation.harness.mirrors import SimulatedMirror, SimulatedMirrorNetwork
from tests.support.trustee_key import create_inline_runner


class SimulatedTrusteeNetwork(SimulatedMirrorNetwork):
    """Implements TrusteeNetwork. `rewrite_entry(payload)` makes the trustee lie; None drops it."""

    def __init__(self, world, manifest, trustee_index):
        super().__init__(world, manifest)
        self.rewrite_entry = lambda payload: payload
        self._trustee_index = trustee_index

    async def fetch_deposits(self, server, digests):
        node = await self._connect(server, requires_readiness=True)
        items = node.trustee_service.read_deposits(tuple(digests))
        return await self._respond(node, "fetch_deposits", items)

    async def submit_entry(self, server, payload):
        node = await self._connect(server, requires_readiness=True)
        if (payload := self.rewrite_entry(payload)) is None:
            raise ConnectionResetError
        reply = node.trustee_service.submit_entry(self._trustee_index, payload)
        return await self._respond(node, "submit_entry", reply)

    async def exchange_missing_deposits(self, server, deposits):
        node = await self._connect(server, requires_readiness=True)
        try:
            digests = node.trustee_service.exchange_missing_deposits(tuple(deposits))
        except VerificationError as error:
            raise ConnectionError(str(error)) from error
        return await self._respond(node, "exchange_missing_deposits", digests)


class SimulatedKeyRecordFile:
    """The key record of a holder who has proved the backup, and confirms the first turnout."""

    def __init__(self, get_trustee):
        self._get_trustee = get_trustee
        self._confirmed_root = None

    def read_record(self):
        return KeyRecord(is_backup_proved=True, confirmed_root=self._confirmed_root)

    def read_durable_root(self):
        if self._confirmed_root is None and (
            turnout := self._get_trustee().get_status().key.turnout
        ):
            self._confirmed_root = turnout.closing_root
        return self._confirmed_root


class SimulatedTrustee(SimulatedMirror):
    """A machine that runs a trustee until the context exits. Its keys survive a wiped disk."""

    def __init__(self, world, manifest, roll, identity):
        super().__init__(world, manifest)
        self.index = find_trustee_index(manifest, identity)
        self.network = SimulatedTrusteeNetwork(world, manifest, self.index)
        self.trustee = None
        self._roll, self._identity = roll, identity
        self._key_environment = None
        if manifest.has_trustee_key:
            self._directory = TemporaryDirectory()  # Deleted together with this object.
            path = Path(self._directory.name)
            roll.write(path / ROLL_FILE)
            record_file = SimulatedKeyRecordFile(lambda: self.trustee)
            runner = create_inline_runner(manifest, path, path)
            self._key_environment = KeyEnvironment(record_file, runner, self.host.get_wall_time_s)

    def _create_service(self, storage, rng):
        self.trustee = Trustee(
            self._manifest,
            self._roll,
            self._identity,
            storage,
            self.network,
            rng,
            self._key_environment,
        )
        self.mirror = self.trustee.mirror
        self.mirror._listeners.append(self)
        return self.trustee
