"""An immutable `LogView`. A log is a string such as "/T1/*/x/2.1<0/", which is its own root.

T3 is the TermStarted of term 3, and R3 its Recovered. 2.1<0 is the Rejoined with which process 1
of server 2 replaces process 0, and * is the Rejoined of every server's process 0. Any other entry
is a submission.
"""

from functools import lru_cache
from itertools import accumulate

from ruvera.consensus.messages import Lock
from ruvera.crypto.merkle import EMPTY_ROOT
from ruvera.election.checkpoint import QuorumKind

EMPTY_LOG = "/"
FIRST_NONCE = "0"


def get_root(text):
    return EMPTY_ROOT if text == EMPTY_LOG else text


def get_text(root):
    return root if isinstance(root, str) else EMPTY_LOG


def get_size(text):
    return text.count("/") - 1


def encode_rejoin(process_name, previous_nonce):
    return f"{process_name}<{previous_nonce.decode()}"


class Log:
    def __init__(self, rules, server_count, text):
        self.text, self.entries = text, text.split("/")[1:-1]
        self.size = len(self.entries)
        self._offsets = list(accumulate((len(entry) + 1 for entry in self.entries), initial=1))
        self._terms = [0]
        # By server: the index and the nonce of each valid Rejoined.
        self._rejoins = {}
        for index, entry in enumerate(self.entries):
            self._terms.append(max(self._terms[-1], int(entry[1:]) if entry[0] == "T" else 0))
            for server, nonce, previous_nonce in _decode_rejoins(entry, server_count):
                rejoins = self._rejoins.setdefault(server, [])
                if rules.is_valid_rejoin([item for _, item in rejoins], nonce, previous_nonce):
                    rejoins.append((index, nonce))

    def get_prefix(self, size):
        return self.text[: self._offsets[min(size, self.size)]]

    def get_end(self):
        return Lock(self._terms[-1], self.size, get_root(self.text), None)

    def has_prefix(self, size, root):
        return size <= self.size and get_root(self.get_prefix(size)) == root

    def contradicts_lock(self, lock, size, root):
        prefix = self.get_prefix(min(size, lock.size))
        return self.has_prefix(size, root) and not get_text(lock.root).startswith(prefix)

    def get_nonce(self, server, size):
        for index, nonce in reversed(self._rejoins.get(server, ())):
            if index < size:
                return nonce
        return b""

    def get_recovery_digest(self, size):
        return "/".join(entry for entry in self.entries[:size] if entry[0] == "R").encode()

    def is_superseded(self, server, nonce):
        return any(item == nonce for _, item in self._rejoins.get(server, [])[:-1])

    def begins_view(self, view, size):
        index, is_recovery = view.base.size, view.kind is QuorumKind.RECOVERY
        if min(size, self.size) < index + 1 + is_recovery or self._terms[index + 1] != view.term:
            return False
        return not is_recovery or self.entries[index + 1] == f"R{view.term}"


parse_log = lru_cache(maxsize=4096)(Log)


def _decode_rejoins(entry, server_count):
    if entry == "*":
        return [(server, FIRST_NONCE.encode(), b"") for server in range(server_count)]
    if "<" not in entry:
        return []
    process_name, previous_nonce = entry.split("<")
    server, nonce = process_name.split(".")
    return [(int(server), nonce.encode(), previous_nonce.encode())]
