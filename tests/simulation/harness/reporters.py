"""Holders of checkpoints, who report at any time, and the check that no report is false."""

from contextlib import suppress
from random import Random

from msgspec.structs import astuple, replace

from ruvera.election.entries import RollbackReported, decode_entry, encode_entry
from ruvera.errors import VerificationError
from tests.simulation.harness.violations import ViolationError
from tests.support.ledgers import sign_statement

TICK_INTERVAL_S = 0.25


class Reporters:
    """They keep every certificate of any server, also those that only prepare entries.

    Honest reporters present the latest, and stale ones any. Malicious ones forge a field, and have
    a server submit their report without the checks of its API.
    """

    def __init__(self, election, seed):
        self.is_active = True
        # The ledger may accept one report with each of these, which a rollback has dropped.
        self.lost_digests = set()
        self._election, self._rng = election, Random(f"reporters/{seed}")
        self._checkpoints = {}
        self._accepted_reports = set()
        election.world.schedule(TICK_INTERVAL_S, self._handle_tick)

    def _handle_tick(self):
        election, rng = self._election, self._rng
        election.world.schedule(TICK_INTERVAL_S, self._handle_tick)
        nodes = election.list_honest_nodes()
        for node in nodes:
            self._check_reports(node)
            certificate = node.context.replica._context.safety.lock.certificate
            self._checkpoints.update(dict.fromkeys(filter(None, [certificate])))
        nodes = [node for node in nodes if node.context.replica.is_ready]
        if not (self.is_active and nodes and self._checkpoints):
            return
        checkpoints = list(self._checkpoints)
        latest, stale = checkpoints[-1], rng.choice(checkpoints)
        forged = self._forge_checkpoint(rng.choice([latest, stale]))
        for checkpoint in (latest, stale, forged):
            with suppress(VerificationError):
                reporter = rng.choice(nodes).lifecycle.rollback_reporter
                reporter.report_checkpoint(checkpoint, lambda _: None)
        entry = RollbackReported(*astuple(rng.choice([latest, stale, forged])))
        rng.choice(nodes).context.replica.submit(encode_entry(entry))

    def _forge_checkpoint(self, checkpoint):
        """The last variant stands for a leader whose round was prepared, and then replaced."""
        rng, configuration = self._rng, self._election.configuration
        longer = replace(checkpoint, size=checkpoint.size + 10_000)
        return rng.choice(
            [
                longer,
                replace(checkpoint, root=rng.randbytes(32)),
                replace(longer, recovery_digest=rng.randbytes(32)),
                sign_statement(configuration, longer, range(configuration.manifest.quorum - 1)),
                sign_statement(configuration, replace(checkpoint, next_root=rng.randbytes(32))),
            ]
        )

    def _check_reports(self, node):
        for index, _ in node.context.state.rollbacks:
            [(payload, _)] = node.context.replica.read_entries(index, 1)
            if (index, payload) not in self._accepted_reports:
                digest = decode_entry(payload).recovery_digest
                if digest not in self.lost_digests:
                    raise ViolationError("rollback", f"entry {index} halts a healthy election")
                self.lost_digests.remove(digest)
                self._accepted_reports.add((index, payload))
