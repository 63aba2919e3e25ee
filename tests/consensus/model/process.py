"""An honest process: the production `Safety`, and all that the model assumes of its callers.

1. Every vote and certificate that reaches `Safety` has valid signatures.
2. The term, the lock, both flags and the log are durable before a vote or a signature leaves.
3. A restart reloads these, draws a new nonce, and commits what the lock's certificate commits.
4. A process never truncates what it has committed.
5. An offered commit is stored, and `lacks_proved_commit` holds until the process has committed it.

The real callers refuse more than this, so the model's leaders are stronger than real ones.
"""

from typing import NamedTuple

from ruvera.consensus.messages import Lock
from tests.consensus.model.log import EMPTY_LOG, Log


class Disk(NamedTuple):
    term: int
    lock: Lock
    has_data: bool
    has_recovery_consent: bool
    log: Log
    may_discard_commits: bool = False
    is_initialized_late: bool = False
    offered_log: str = EMPTY_LOG


def copy_object(item):
    """Return a shallow copy, in a fifth of the time of `copy.copy`."""
    clone = object.__new__(type(item))
    clone.__dict__.update(item.__dict__)
    return clone


class Process:
    def __init__(self, rules, manifest, name, disk, required_prefix=None):
        server, nonce = name.split(".")
        self.name, self.server, self.log, self.synced_disk = name, int(server), disk.log, disk
        self.committed_log = EMPTY_LOG
        # Whether no other process of this server has run since this one started.
        self.is_exclusive = True
        self.safety = rules.Safety(
            manifest,
            self.server,
            nonce.encode(),
            term=disk.term,
            lock=disk.lock,
            has_data=disk.has_data,
            has_recovery_consent=disk.has_recovery_consent,
            required_prefix=required_prefix,
            may_discard_commits=disk.may_discard_commits,
            is_initialized_late=disk.is_initialized_late,
        )
        self.record_offer(disk.offered_log)
        if disk.lock.certificate is not None and disk.lock.certificate.size:
            self.adopt_certificate(disk.lock.certificate)

    def clone(self):
        process = copy_object(self)
        process.safety = copy_object(self.safety)
        return process

    def get_disk(self):
        """Return the disk with all writes, synced or not."""
        safety = self.safety
        return Disk(
            safety.term,
            safety.lock,
            safety.has_data,
            safety.has_recovery_consent,
            self.log,
            safety.may_discard_commits,
            safety.is_initialized_late,
            self.offered_log,
        )

    def record_offer(self, text):
        self.offered_log = text
        self.safety.lacks_proved_commit = not self.committed_log.startswith(text)

    def merge_log(self, log):
        if self.log.text.startswith(log.text):
            return True
        if not log.text.startswith(self.committed_log):
            return False
        self.log = log
        return True

    def adopt_certificate(self, certificate):
        self.safety.adopt_certificate(certificate, self.log)
        if self.safety.checkpoint is not None:
            self.committed_log = self.log.get_prefix(self.safety.checkpoint.size)
            self.record_offer(self.offered_log)
